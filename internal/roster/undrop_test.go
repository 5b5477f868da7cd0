package roster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
)

func TestADropAndItsUndoingNameNoPair(t *testing.T) {
	for _, phase := range []int{2, 5, 8} {
		for _, from := range []int{101, 104, 107, 109} {
			for _, until := range []int{141, 144, 149} {
				s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
				s.do("push 10..240/10 by=a : up x y")
				s.do(fmt.Sprintf("push %d..240/10 by=b : up x y", 10+phase))
				s.runUntil(from)
				s.rig.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Kind: quota.Drop, Selector: "x"}})
				s.runUntil(until)
				s.rig.Limits.Quotas = quota.Encode(quota.Basis{}, nil)
				s.runUntil(230)
				got := s.do("named 60..220 : x") + "; " + s.do(fmt.Sprintf("ask 231 at=%d : x", from+2)) + "; " + s.do("ask 232 at=200 : x")
				if want := "never; 231: empty, clean; 232: x=200, clean"; got != want {
					t.Errorf("b is %d s after a, and x is dropped from %d to %d: %s", phase, from, until, got)
				}
				s.rig.Close()
			}
		}
	}
}

func TestOnlyAnImportIsToldWhatADropHasDiscarded(t *testing.T) {
	for imported, want := range map[bool]int{false: 0, true: 2} {
		rig := querytest.New(t, 1, querytest.Epoch)
		rig.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Kind: quota.Drop, Selector: "x"}})
		rig.Advance(5 * time.Second)
		b := &batch.Batch{Producer: "a", Kind: batch.Push, Imported: imported}
		for _, s := range querytest.Series(t, rig.Now()-2000, time.Second, "x{instance='a'} 1 2\ny{instance='a'} 1 2") {
			b.Samples.Add(s.Metric, s.Floats, nil)
		}
		if v := rig.Send(b); v.Outcome != batch.Saved || v.Refused != want || strings.Contains(v.Detail, "dropped") != imported {
			t.Errorf("imported=%t: the verdict is %+v", imported, v)
		}
	}
}
