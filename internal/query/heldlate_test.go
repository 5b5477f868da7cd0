package query_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
)

func TestViewersWhoHaveWaitedBehindARawReadGoToHeldViews(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := querytest.New(t, 1, epoch)
		r.Push(querytest.Series(t, epoch-600_000, 5*time.Second, `x_total{instance="a"} 0+1x120`)...)
		r.Advance(time.Second)
		r.HoldViews()
		sources := make(chan certificate.Source, 3)
		view := func(end int64) {
			g := engine.Grid{Start: end - 200_000, End: end, Step: 5000}
			a, err := r.Ask(`sum(rate(x_total[1m]))`, g, func(req *query.Request) { req.Encode = []byte{} })
			if err != nil {
				t.Error(err)
			}
			sources <- a.Certificate.Source
		}
		view(epoch - 70_000)
		var slots []*exact.Slot
		for range r.Budget.Usage().Slots {
			slot, err := r.Budget.Acquire(t.Context(), exact.Person, false, 0)
			if err != nil {
				t.Fatal(err)
			}
			slots = append(slots, slot)
		}
		for _, end := range []int64{epoch - 65_000, epoch - 60_000} {
			go view(end)
			synctest.Wait()
		}
		r.Advance(3 * time.Second)
		for _, slot := range slots {
			slot.Release()
		}
		got := []certificate.Source{<-sources, <-sources, <-sources}
		slices.Sort(got)
		if !slices.Equal(got, []certificate.Source{certificate.Exact, certificate.Exact, certificate.Summary}) {
			t.Errorf("the viewers' answers are from %v", got)
		}
	})
}
