package roster_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
)

func TestASeriesThatHasEndedIsNotNamedInAPairsLaterGap(t *testing.T) {
	for _, isDropped := range []bool{true, false} {
		for _, phase := range []int{2, 5, 8} {
			s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
			for replica, late := range []int{0, phase} {
				push := func(from, to int, samples string) {
					s.do(fmt.Sprintf("push %d..%d/10 by=%c : %s", from+late, to+late, 'a'+replica, samples))
				}
				if isDropped {
					push(10, 200, "up x y")
					push(260, 400, "up x y")
				} else {
					push(10, 100, "up x y")
					push(110, 110, "up x=stale y")
					push(120, 200, "up y")
					push(260, 400, "up y")
				}
			}
			s.runUntil(109)
			if isDropped {
				s.rig.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Kind: quota.Drop, Selector: "x"}})
			}
			s.runUntil(390)
			if ended, other := s.do("named 60..380 : x"), s.do("named 60..380 : y"); ended != "never" || other == "never" {
				t.Errorf("b is %d s after a, and the drop is %v: x is named %s, and y %s", phase, isDropped, ended, other)
			}
			s.rig.Close()
		}
	}
}
