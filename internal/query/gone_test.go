package query_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

func TestGoneProducersLeaveMemory(t *testing.T) {
	const producers, mayKeep = 3000, 256
	r := querytest.New(t, 1, epoch)
	comeAndGo := func(generation int) int64 {
		for i := range producers {
			r.Push(querytest.Series(t, r.Now(), 0, fmt.Sprintf(`x{instance="pod-%d-%d"} 1`, generation, i))...)
		}
		for range 3 {
			r.Advance(10 * time.Minute)
			r.Jump(r.Now() + 24*60*minute)
			r.Checkpoint()
		}
		return testkit.LiveHeap()
	}
	first := comeAndGo(1)
	var symptom error
	if each := (comeAndGo(2) - first) / producers; each > mayKeep {
		symptom = fmt.Errorf("each keeps %d bytes after three days", each)
	}
	runtime.KeepAlive(r)
	testkit.KnownIssue(t, "gone-producers-keep-memory", symptom)
}
