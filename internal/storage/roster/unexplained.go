package roster

import (
	"slices"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// A pushed marker that no up speaks for is an ending, since many senders have no up. But one may yet turn up: a new
// target's is in a queue that has stalled, or a gateway's word comes late. While the marker is its series' newest
// sample, reopen sees to that. Once the series has resumed, the time between is kept here, where it names nobody.
// So are the series that a collector may have forgotten; see forgotten.go.

// unexplainedLife is about how long a Prometheus server keeps what it could not send.
const unexplainedLife = 2 * 3600_000

// keepUnexplained takes the time from a marker that was read as an ending until its series' next sample.
func (r *Roster) keepUnexplained(in *Intake, i int32, e absence.Extent) {
	if in.batch.Kind == batch.Push && !in.batch.Imported && !r.targetsOf(in).speaksFor(i, e.Span) {
		in.Producer.unexplained.Add(e, i)
	}
}

// speaksFor reports whether a series' own up has come for the scrape that left a marker, and lacks nothing in the time after it.
func (t *targetIndex) speaksFor(i int32, after batch.Span) bool {
	own, marked := t.of(i), after.From+1
	return slices.ContainsFunc(own, func(j int32) bool {
		up := &t.series[j]
		return up.first <= marked && marked <= up.last && t.isFrom(up, &t.series[i], marked)
	}) && !t.lacks(own, after) && !t.wasAway(own, after)
}

// doubtMarkers is for pushed ups that have shown a hole, or a failure just after one. A marker in
// the hole may have been read before anybody knew of that.
func (r *Roster) doubtMarkers(in *Intake, failed batch.Span) {
	p, holes := in.Producer, batch.Span{From: batch.Forever, To: batch.Never}
	for n, a := range slices.Concat(r.noted, p.absences) {
		if isNew := n < len(r.noted); a.Cause == Gap && (isNew || failed.From <= a.To && a.To < failed.To) && a.Series.Meets(r.targetsOf(in).ups) {
			holes = batch.Span{From: min(holes.From, a.From), To: max(holes.To, a.To)}
		}
	}
	if holes.From >= holes.To {
		return
	}
	t, work := r.targetsOf(in), 2*len(p.series) // One sample must not cost a pass for each.
	doubtedUntil := func(i int32, marked int64) int64 {
		if marked <= holes.From || marked > holes.To {
			return batch.Never
		} else if work--; work < 0 {
			return holes.To + 1
		} else if outcome, until := t.scrapeAt(i, marked); outcome == scrapeUnknown {
			return until
		}
		return batch.Never
	}
	for i := range p.series {
		if s := &p.series[i]; s.status != ended || !s.has(stale) || s.has(isUp) {
			continue
		} else if until := doubtedUntil(int32(i), s.last); until == batch.Forever {
			p.setStatus(s, failing)
			in.reopened, in.filled = true, true
		} else {
			r.noted.Add(afterMarker(s.last, until), int32(i))
		}
	}
	for _, a := range p.unexplained {
		if a.Cause == Failing && !a.Merged && a.MayHaveMarkerIn(holes) {
			for i := range a.Series.All {
				r.noted.Add(afterMarker(a.From+1, min(a.To+1, doubtedUntil(i, a.From+1))), i)
			}
		}
	}
}

// explain names those of the times whose markers, in a span, have turned out to be those of a failure.
// Times that have been merged no longer say when their markers were, so any failure in them will do.
func (r *Roster) explain(in *Intake, span batch.Span) {
	p := in.Producer
	work := 2 * len(p.series) // One sample must not cost a pass for each.
	for _, a := range p.unexplained {
		if a.Cause != Failing || !a.MayHaveMarkerIn(span) {
			continue
		}
		for i := range slices.Clone(a.Series).All {
			t := r.targetsOf(in)
			if work--; work >= 0 && !a.Merged && !t.mayHaveFailed(i, a.From+1) {
				continue
			}
			r.noted.Add(absence.Extent{Cause: Failing, Span: a.Span, Merged: a.Merged}, i)
			t.resumed(a.From+1, a.To+1, r.clock)
			a.Series.Remove(i)
			in.filled = true
		}
	}
}

// proveSplit is for an OTLP sender that turns out to split its exports over requests. It may have begun to do so with one
// of which a request was lost. So the time for which exports have left out series that are just back is kept here too, as Delayed.
func (r *Roster) proveSplit(in *Intake) {
	p := in.Producer
	in.stream.splits = true
	p.unexplained = slices.DeleteFunc(p.unexplained, func(a *Absence) bool {
		if a.Cause != Delayed || a.To+3*a.Interval < p.through {
			return false
		}
		for i := range a.Series.All {
			if p.series[i].stream == in.number {
				r.noted.Add(absence.Extent{Cause: Gap, Span: a.Span, Interval: a.Interval}, i)
				in.filled = true
			}
		}
		return true
	})
}

func (r *Roster) expireUnexplained(p *Producer) {
	clock := r.clock
	p.unexplained = slices.DeleteFunc(p.unexplained, func(a *Absence) bool {
		return len(a.Series) == 0 || a.To+unexplainedLife < min(clock, p.through) || a.Cause == Delayed && a.To+3*a.Interval < p.through
	})
}
