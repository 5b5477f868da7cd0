package query

import (
	"errors"
	"slices"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/refusal"
)

// A client waits for late summaries on its own goroutine. A rule must not, since thousands share a few workers, and those
// of one late region would hold up all the others. So it sleeps in a Vigil until its step is there. If that is late all the same, its attempt ends at once.

// An arrival is how far the shards were when some steps were asked for. Revisions after that need not be in their answer,
// however often they are asked for again. While a backlog comes in, there always are some.
type arrival struct {
	step      int64 // the first
	positions []uint64
	late      bool // its summaries were too stale to mend, or should have been there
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
		positions = append(positions, v.cutOf(s, i, step))
	}
	return positions
}

// cutOf prefers the position at which the step was computed, even if that is just before Arrive looked. At any other, a backlog would have to be mended.
func (v *Vigil) cutOf(s shard.Reader, index int, step int64) uint64 {
	stepped := s.Stepped()
	isNewest := step <= stepped.Through && stepped.Through < step+plan.BaseStep.Milliseconds()
	// Other views' steps follow within moments, and then the newest position is no longer that of this one.
	sparesMends := isNewest && stepped.First < stepped.Position && isDrainingSince(s, stepped.First)
	if sparesMends && s.Roster().Await(v.scopes[index], stepped.First, step, v.staleness) {
		return stepped.First
	} else if stepped.Position >= v.arrived[index] {
		return stepped.Position
	} else if isNewest && s.Roster().LastRevision() > stepped.Position && s.Roster().Await(v.scopes[index], stepped.Position, step, v.staleness) {
		return stepped.Position
	}
	return v.arrived[index]
}

// isDrainingSince reports whether many returning hosts are yet to have their round, and some backlog has come after a position.
func isDrainingSince(s shard.Reader, position uint64) bool {
	r := s.Roster()
	return r.LastRevision() > position && r.ServedFor(s.Served(), r.Time(), r.ManyReturning()) != 0
}

// AwaitsWriters reports whether the query is to wait for Computed. It is not if it reads no views, or if
// they are so few that a writer computes one as soon as it is asked for.
func (w *Watch) AwaitsWriters() bool {
	q, p := w.Query(), w.engine.cfg.Plan()
	return len(p.Entries) >= manyViews && (q.rules != nil || q.IsIn(p, certificate.NoError))
}

// CutAt has the requests for a step leave out the revisions after some positions, which may be nil, unless an earlier one has chosen its own.
func (w *Watch) CutAt(step int64, positions []uint64) {
	if positions != nil && (w.arrival.step != step || !w.arrival.late) {
		w.arrival = arrival{step: step, positions: positions}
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
	if a.req.isWatched() && a.wait.arrived == nil && a.req.Watch.arrival.step == a.req.Grid.Start {
		a.wait.arrived = a.req.Watch.arrival.positions
	}
	if a.givesUpAtOnce() {
		a.wait.left = 0
	}
}

// leavesEarlyCut reports whether a rule's step is incomplete at the cut that its watch chose, which is only a hint. It then takes the newest.
func (a *attempt) leavesEarlyCut() bool {
	if !a.req.isWatched() || a.wait.arrived == nil || a.evidence.Watermark >= a.req.Grid.Start {
		return false
	}
	a.wait.arrived = nil
	a.req.Watch.arrival = arrival{}
	return true
}

var errTooEarly = refusal.New(refusal.Stale, "the step is not complete yet, and will be tried again")

// isTooEarly reports whether a rule's step is incomplete after all. An answer for an earlier time would be of no use to it,
// and while a backlog comes in, that time has most to be mended.
func (a *attempt) isTooEarly() bool {
	return a.req.isWatched() && a.req.Grid.Step == 0 && a.evidence.Watermark < a.req.Grid.Start
}

// noteArrival comes after an attempt.
func (a *attempt) noteArrival(err error) {
	if !a.req.isWatched() {
		return
	}
	was, step := &a.req.Watch.arrival, a.req.Grid.Start
	if len(a.shards) == 0 || slices.Contains(a.shards, shard.Omitted) {
		*was = arrival{}
		return
	}
	if was.step != step || a.evidence.Watermark < step {
		*was = arrival{step: step, positions: a.positions()}
	}
	late, _ := errors.AsType[lateError](err)
	was.late = late.delay >= slabs.Late
}
