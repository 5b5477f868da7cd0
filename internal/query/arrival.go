package query

import (
	"errors"
	"slices"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
)

// A client waits for late summaries on its own goroutine. A rule must not, since thousands share a few workers, and those
// of one late region would hold up all the others. So its attempt ends at once, and its watch remembers what it waits for.

// An arrival is how far the shards were when some steps were asked for. Revisions after that need not be repaired before they are answered,
// however often they are asked for again. While a backlog comes in, there always are some.
type arrival struct {
	steps     engine.Grid
	positions []uint64
	late      bool        // its summaries were
	orders    *ruleOrders // nil unless it may order their repair
}

// ruleRoundWait is how long a rule leaves its repairs to the rounds.
const ruleRoundWait = time.Second

// ruleOrders are the repairs that a rule orders once the rounds take too long.
type ruleOrders struct {
	place   func(shard.Place) *shard.Repair
	due     time.Time
	byShard map[int]*shard.Repair
}

// await orders a shard's repair if that is due, and returns its position once it can be read. o may be nil.
func (o *ruleOrders) await(s shard.Reader, at shard.Place) (position uint64, repaired bool) {
	if o == nil {
		return 0, false
	}
	switch repair := o.byShard[at.Shard]; {
	case repair == nil && time.Now().After(o.due):
		o.byShard[at.Shard] = o.place(at)
	case repair == nil || !repair.HasEnded():
	case repair.Position == 0:
		delete(o.byShard, at.Shard)
		o.due = time.Now().Add(orderHolds)
	default:
		return repair.Position, s.Position() >= repair.LastRevision
	}
	return 0, false
}

// stepWait bounds a rule's sleep until its step is there. Asking also tells a shard of a step that it has missed.
const stepWait = 10 * time.Second

// Arrive is Complete, and notes where the shards were when that first held.
func (v *Vigil) Arrive(shards []shard.Reader, step int64) bool {
	if v.arrived == nil && v.Complete(shards, step) {
		v.arrived, v.since = PositionsOf(shards), time.Now()
	}
	return v.arrived != nil
}

// Computed follows Arrive. It returns the cut at which the shards' writers have computed the step, or nil if they are yet to.
func (v *Vigil) Computed(shards []shard.Reader, step int64) (positions []uint64) {
	lacksStep := func(i int) bool {
		return v.query.need.Includes(i, len(shards)) && !shards[i].Stepped().Has(step, v.arrived[i])
	}
	for i := range shards {
		if lacksStep(i) && time.Since(v.since) < stepWait {
			return nil
		}
	}
	for i, s := range shards {
		positions = append(positions, max(v.arrived[i], s.Stepped().Position))
	}
	return positions
}

// AwaitsWriters reports whether the query is to wait for Computed. It is not if it reads no views, or if
// they are so few that a writer computes one as soon as it is asked for.
func (w *Watch) AwaitsWriters() bool {
	q, p := w.Query(), w.engine.cfg.Plan()
	return len(p.Entries) >= manyViews && (q.rules != nil || q.IsIn(p, certificate.NoError))
}

// CutAt has the requests for a step leave out the revisions after some positions, which may be nil, unless an earlier one has chosen its own.
func (w *Watch) CutAt(step int64, positions []uint64) {
	if positions != nil && (w.arrival.steps.Start != step || !w.arrival.late) {
		w.arrival = arrival{steps: engine.Grid{Start: step, End: step}, positions: positions}
	}
}

// isWatched reports whether the request is for the first reading of a rule's next step, or of the next few.
func (r *Request) isWatched() bool { return r.Watch != nil && r.Class == exact.Alert && r.Cut == "" }

// givesUpAtOnce reports whether the attempt leaves the waiting to its watch.
func (a *question) givesUpAtOnce() bool {
	return a.req.isWatched() && a.req.Source == certificate.Summary
}

// resumeWait comes before an attempt.
func (a *attempt) resumeWait() {
	if a.req.isWatched() && a.wait.arrived == nil && a.req.Watch.arrival.steps.Start == a.req.Grid.Start {
		a.wait.arrived = a.req.Watch.arrival.positions
		if orders := a.req.Watch.arrival.orders; orders != nil && len(orders.byShard) > 0 {
			a.wait.repairedAt = time.Now()
		}
	}
	if a.givesUpAtOnce() {
		a.wait.left = 0
	}
}

// noteArrival comes after it.
func (a *attempt) noteArrival(err error) {
	if !a.req.isWatched() {
		return
	}
	w, step, late := a.req.Watch, a.req.Grid.Start, errors.Is(err, errLate)
	switch {
	case len(a.shards) == 0 || slices.Contains(a.shards, shard.Omitted):
		w.arrival = arrival{}
	case late || w.arrival.steps.Start != step || a.evidence.Watermark < step:
		w.arrival = arrival{steps: a.req.Grid, positions: a.positions(), late: late}
		if late && a.mayOrder() {
			order, views := a.cfg.Order, a.likelyViews()
			place := func(at shard.Place) *shard.Repair { return order(at, views) }
			w.arrival.orders = &ruleOrders{place, time.Now().Add(ruleRoundWait), map[int]*shard.Repair{}}
		}
	}
}

// Repaired reports whether it is worth asking for a step again, if its summaries were late.
func (w *Watch) Repaired(shards []shard.Reader, step int64) bool {
	if !w.arrival.late || w.arrival.steps.Start != step {
		return true
	}
	scopes := w.Query().awaitedScopes(len(shards))
	all := true
	for i, position := range w.arrival.positions {
		s := shards[i]
		if served := s.Served(); served >= position || s.Roster().FirstAdded(scopes[i], served) > w.arrival.steps.End {
			continue
		}
		if at, repaired := w.arrival.orders.await(s, shard.Place{Shard: i, Position: position}); repaired {
			w.arrival.positions[i] = at
		} else {
			all = false
		}
	}
	return all
}
