package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// No rival gets a time of which an answer may have been clean. The lanes cannot tell which times those are: they say what is
// missing now, and have often said otherwise before. So each target remembers what every verdict has named since the seal passed it.

// mostFree bounds the spans that a target remembers. An older one can no longer be filled, and stays named.
const mostFree = 2 * mostTerms

// freeTimes are the times of a target that no clean answer has covered, besides those beyond its seal.
type freeTimes struct {
	// A failed scrape names the target's own series, while its up is a clean answer. So the two are kept apart.
	exposed, reports Spans
}

// Named follows each new verdict, and comes before the seal moves. lists are all that answers name from now on.
// An absent producer is named in every answer, whatever those say.
func (s *Splice) Named(absent bool, lists ...[]*absence.Absence) {
	for _, t := range s.targets {
		unsealed := batch.Span{From: min(t.sealed, s.now()), To: batch.Forever}
		t.free.exposed, t.free.reports = t.free.exposed.With(unsealed), t.free.reports.With(unsealed)
		t.unanswered = max(t.free.exposed[len(t.free.exposed)-1].From, t.free.reports[len(t.free.reports)-1].From)
		if !absent {
			t.free.exposed = s.stillNamed(t, t.free.exposed, true, lists)
			t.free.reports = s.stillNamed(t, t.free.reports, false, lists)
		}
	}
}

// stillNamed returns the parts of some times for which any of a target's own series is named, or else any of its reports.
func (s *Splice) stillNamed(t *target, times Spans, own bool, lists [][]*absence.Absence) (named Spans) {
	for _, list := range lists {
		for _, a := range list {
			isNamed := func(i int32) bool { return (s.columns[i].role == exposed) == own && a.Series.Has(i) }
			if parts := times.Within(namedBy(a)); parts != nil && slices.ContainsFunc(t.columns, isNamed) {
				named = named.WithAll(parts)
			}
		}
	}
	return named[max(len(named)-mostFree, 0):]
}

// namedBy returns the times that no answer about an absence's series covers without naming it.
func namedBy(a *absence.Absence) batch.Span {
	switch {
	case a.Cause == absence.Overdue && a.Open(): // A backlog may be for any time.
		return batch.Span{From: batch.Never, To: batch.Forever}
	case a.Cause == absence.Overdue, a.Cause == absence.Delayed: // A later step's window is clean without a series that has ended.
		return batch.Span{}
	}
	return a.Span
}

// isFree is the one place that keeps clean answers as they were: it reports whether a rival may have a turn.
func (r *round) isFree(o opening, c turn, short shortfall) bool {
	if o.prev.lane != nobody && !o.cut && r.ownerStands(o, c) { // Whatever else is named, those series may be clean.
		return false
	}
	isExposed := func(i int32) bool { return r.Splice.columns[i].role == exposed }
	hasOnlyReports := short >= failure || !slices.ContainsFunc(r.target.columns, isExposed) // So has a Pushgateway's target.
	return !slices.ContainsFunc(r.standIns(o, c), func(t *target) bool {
		if hasOnlyReports {
			return !r.changesNoAnswer(o, c, o.next.first, t.free.reports)
		}
		return !r.changesNoAnswer(o, c, o.next.first, t.free.exposed)
	})
}

// standIns returns the targets whose answers a turn may change. That is its own, once some lane has had that.
// Before, it is any older one of the same job and member that its lane scrapes, which may be the same under other labels.
func (r *round) standIns(o opening, c turn) []*target {
	if o.prev.lane != nobody {
		return []*target{r.target}
	}
	older := r.byKey[r.key][:slices.Index(r.byKey[r.key], r.target)]
	return slices.DeleteFunc(slices.Clone(older), func(t *target) bool { return t.contender(c.lane) == nil })
}

// changesNoAnswer reports whether all the steps for which a turn would stand, until the next sample, are among some times, or beyond the seal.
// An import may change an answer. So may a sender that begins a target which nobody has, as it would if it were alone.
func (r *round) changesNoAnswer(o opening, c turn, next int64, free Spans) bool {
	until := min(absence.ShortOf(c.t, r.paceOf(o.prev.lane, c.lane)), next-1, r.answered())
	if until < c.t || free.Covers(batch.Span{From: c.t - 1, To: until}) || r.source.Sender(c.lane).Imports {
		return true
	}
	return o.next == noneAfter && r.viewOf(o.prev.lane).at(c.t) == removal && r.viewOf(c.lane).at(o.prev.last) == removal
}

// ownerStands reports whether answers may have shown some of the owner's series for a turn's time, without naming them.
func (r *round) ownerStands(o opening, c turn) bool {
	isAbsent := !o.prev.closed && r.contender(o.prev.lane) != nil && r.witnessOf(r.contender(o.prev.lane)).Lacking
	if o.prev.isNamedAt(c.t) || o.next == noneAfter && (c.t > r.answered() || isAbsent) {
		return false
	}
	_, isHole := r.viewOf(o.prev.lane).holeAt(c.t)
	return !isHole
}

// markerTime returns the time at which to publish a stale marker for one at which a lane shows none of a target's own series.
// Replicas evaluate a rule in the same millisecond, and a backlog cannot replace a marker without ending every cut. So that goes just before.
func (s *Splice) markerTime(t *target, lane Lane, at int64, all *claims) int64 {
	isInStep := func(rival contender) bool {
		return rival.lane != lane && rival.newest < at && rival.turnAfter(at-1) == at
	}
	if t == nil || !slices.ContainsFunc(t.contenders, isInStep) {
		return at
	}
	isFree := at-1 > min(t.sealed, s.now()) || t.free.exposed.Has(at-1)
	if isFree && !all.viewOf(s, t, lane).shown.Has(at) {
		return at - 1
	}
	return at
}

func (r *round) isFreeAt(t int64, free Spans) bool { return t > r.answered() || free.Has(t) }

// answered is how far answers may have been clean.
func (r *round) answered() int64 { return min(r.sealed, r.now()) }
