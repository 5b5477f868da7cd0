package roster_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
)

func TestADraftsSectionsMayBeMadeSideBySide(t *testing.T) {
	r := roster.New("instance")
	for _, at := range []int64{rostertest.Start, rostertest.Start + 30_000, rostertest.Start + 15_000} {
		r.Begin(r.Position()+1, rostertest.Start+30_000)
		for host := range 600 {
			rostertest.PushDescribed(r, at, labels.FromStrings("__name__", "m", "instance", fmt.Sprint("h", host), "pod", fmt.Sprint(host%7)))
		}
		r.Publish()
	}
	want, sections := r.Checkpoint(), 0
	draft := r.DraftCheckpoint(func(jobs []func()) {
		sections = len(jobs)
		var all sync.WaitGroup
		all.Go(func() { r.AppendLate(nil, 0) })
		for _, job := range slices.Backward(jobs) {
			all.Go(job)
		}
		all.Wait()
	})
	r.Begin(r.Position()+1, rostertest.Start+45_000)
	rostertest.PushDescribed(r, rostertest.Start+45_000, labels.FromStrings("__name__", "n", "instance", "h0"))
	r.Publish()
	if got := draft.AppendTo(nil); sections < 3 || !bytes.Equal(got, want) {
		t.Errorf("%d sections give %d bytes, which differ from the %d that they give one by one", sections, len(got), len(want))
	}
}
