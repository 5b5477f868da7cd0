package query

import (
	"errors"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/storage/shard"
)

// A client waits for late summaries on its own goroutine. A rule must not, since thousands share a few workers, and those
// of one late region would hold up all the others. So its attempt ends at once, and its watch remembers what it waits for.

// An arrival is how far the shards were when a step was asked for. Revisions after that need not be repaired before it is answered,
// however often it is asked again. While a backlog comes in, there always are some.
type arrival struct {
	step      int64
	positions []uint64
	late      bool // its summaries were
}

// isWatchedStep reports whether the request is for the first reading of a rule's next step.
func (r *Request) isWatchedStep() bool { return r.Watch != nil && r.Grid.Step == 0 && r.Cut == "" }

// givesUpAtOnce reports whether the attempt leaves the waiting to its watch.
func (a *attempt) givesUpAtOnce() bool {
	return a.req.isWatchedStep() && a.req.Source == certificate.Summary
}

// resumeWait comes before an attempt.
func (a *attempt) resumeWait() {
	if a.req.isWatchedStep() && a.wait.arrived == nil && a.req.Watch.arrival.step == a.req.Grid.End {
		a.wait.arrived = a.req.Watch.arrival.positions
	}
	if a.givesUpAtOnce() {
		a.wait.left = 0
	}
}

// noteArrival comes after it.
func (a *attempt) noteArrival(err error) {
	if !a.req.isWatchedStep() {
		return
	}
	w, step, late := a.req.Watch, a.req.Grid.End, errors.Is(err, errLate)
	switch {
	case len(a.shards) == 0 || slices.Contains(a.shards, shard.Omitted):
		w.arrival = arrival{}
	case late || w.arrival.step != step || a.evidence.Watermark < step:
		w.arrival = arrival{step, a.positions(), late}
	}
}

// Repaired reports whether it is worth asking for a step again, if its summaries were late.
func (w *Watch) Repaired(shards []shard.Reader, step int64) bool {
	if !w.arrival.late || w.arrival.step != step {
		return true
	}
	scopes := w.query().awaitedScopes(len(shards))
	for i, position := range w.arrival.positions {
		s := shards[i]
		if served := s.Served(); served < position && s.Roster().FirstAdded(scopes[i], served) <= step {
			return false
		}
	}
	return true
}
