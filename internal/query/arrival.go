package query

import (
	"errors"
	"slices"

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
	late      bool // its summaries were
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
		w.arrival = arrival{a.req.Grid, a.positions(), late}
	}
}

// Repaired reports whether it is worth asking for a step again, if its summaries were late.
func (w *Watch) Repaired(shards []shard.Reader, step int64) bool {
	if !w.arrival.late || w.arrival.steps.Start != step {
		return true
	}
	scopes := w.query().awaitedScopes(len(shards))
	for i, position := range w.arrival.positions {
		s := shards[i]
		if served := s.Served(); served < position && s.Roster().FirstAdded(scopes[i], served) <= w.arrival.steps.End {
			return false
		}
	}
	return true
}
