package stream

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/collector/shardtest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func TestAnOutageOfMinutesCostsTheShardAFewBatchesAndNoRepair(t *testing.T) {
	for _, fault := range []shardtest.Fault{shardtest.Away, shardtest.ReplyLost, shardtest.Undecided} {
		withHost(t, func(h *host) {
			h.cluster.Declare(`sum(rate(parcels_total[5m]))`)
			h.run(time.Minute)
			h.cluster.SetFault(fault)
			h.run(10 * time.Minute)
			before := len(h.cluster.Admitted())
			h.cluster.SetFault(shardtest.None)
			h.run(12 * time.Second)
			came := len(h.cluster.Admitted()) - before
			h.run(6 * time.Second) // Who computed a batch's steps shows only with the next batch, and the backlog may have had no new step.
			if came > 7 || before > 25 || h.epochs() != 1 || h.cluster.Repaired() {
				h.Errorf("fault %d: %d batches came before its end and %d after; epoch %d; repaired: %v", fault, before, came, h.epochs(), h.cluster.Repaired())
			}
			h.expectState(rosterview.Live)
			h.stop()
			h.expectAllSaved()
			h.expectHonestSeals()
			h.expectHonestPartials()
			steps := map[int64]bool{}
			for _, a := range h.taken(batch.Sequenced) {
				for _, p := range a.Partials {
					steps[p.Step] = true
				}
			}
			if len(steps) < 40 {
				h.Errorf("fault %d: ten minutes came with partials for %d steps", fault, len(steps))
			}
		})
	}
}

func TestASpoolIsResentAsOneBatch(t *testing.T) {
	withHost(t, func(h *host) {
		h.cluster.SetFault(shardtest.Away)
		h.run(5 * time.Minute)
		h.stop()
		h.cluster.SetFault(shardtest.None)
		h.start()
		time.Sleep(time.Second)
		h.expectAllSaved()
		if resent := len(h.taken(batch.Resend)); resent != 1 {
			h.Errorf("it took %d", resent)
		}
	})
}

func TestALateSampleIsNotJoinedToThePartialsThatLackIt(t *testing.T) {
	withHost(t, func(h *host) {
		h.cluster.Declare(`sum(sum_over_time(parcels_total[5m]))`)
		h.run(time.Minute)
		h.cluster.SetFault(shardtest.Away)
		h.run(time.Minute)
		late := time.Now().Add(-20 * time.Second).UnixMilli()
		h.commit(h.set.Hold([]string{h.name}), Sample{Labels: labels.FromStrings("__name__", "parcels_total", "instance", h.name, "late", "yes"), T: late, F: 1})
		h.run(time.Minute)
		h.cluster.SetFault(shardtest.None)
		h.run(12 * time.Second)
		h.stop()
		h.expectAllSaved()
		for _, a := range h.taken(batch.Sequenced) {
			if series, _ := a.Samples.SeriesList.Decode(); len(series) == 3 && a.Partials[0].Step < late+10_000 {
				h.Errorf("the sample came with a partial for %d ms after it", a.Partials[0].Step-late)
			}
		}
	})
}
