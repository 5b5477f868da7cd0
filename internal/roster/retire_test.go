package roster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A sender is cut off from 53 s until its host has been retired. Its backlog then comes in two queues, of which one is 8 s later.
func TestARetiredHostIsNamedForAllItsSeriesOnceItsBacklogComes(t *testing.T) {
	s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
	s.rig.Limits.Down, s.rig.Limits.Retire = 15*time.Second, 25*time.Second
	s.do("push 5..50/5 : up samples=2 y_total x_total")
	for at, arrives := 55, 114; at <= 100; at, arrives = at+5, arrives+4 {
		s.do(fmt.Sprintf("push %d arrives=%d : up samples=2 y_total", at, arrives))
		s.do(fmt.Sprintf("push %d arrives=%d : x_total", at, arrives+8))
	}
	if got := s.do("ask 115..121 : x_total"); strings.Contains(got, "clean") {
		t.Error(got)
	}
}
