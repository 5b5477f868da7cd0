package format7

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/wire/batch"
)

// The roster names the time that every lane lacks. This file names the rest of what is missing: the holes of a published series
// in which some lane has it. A hole is named whole, and one at the end stays open until a value is published, so that no sliver
// between two decisions can pass for complete.

// A fate is what has become of a lane's value.
type fate uint8

const (
	wasPublished fate = iota
	wasSupplied       // a rival has published its scrape
	wasWithheld
)

// nameHoles follows the decision on a value, and names the holes beside it.
func (r *round) nameHoles(q queued, interval int64, f fate) {
	interval = max(interval, r.intervalAt(q.lane, q.column, q.t))
	since, continued := r.previousValue(q, interval)
	continued = continued && !r.isRespelled(q, around(since, interval/2))
	if !continued {
		since = q.t
	}
	published := r.published(q.column, around(q.t, 3*interval))
	if s, taken := sampleAt(published, q.t); taken && s.IsMarker() { // The value has come too late.
		_, next := neighbours(published, q.t)
		r.withhold(q, q.t, min(next.T, q.t+interval))
	}
	last, _ := neighbours(published, since+1)
	if f == wasPublished && !continued {
		last, _ = neighbours(published, since)
	}
	for last.T <= q.t {
		_, next := neighbours(published, last.T)
		from := max(last.T, since)
		if isValue(last) {
			from = last.T + interval
		}
		seam := isValue(last) && isValue(next) && next.T < last.T+3*interval
		switch {
		case isValue(last) && next.T <= last.T+widestGap(interval):
		case f == wasWithheld && next.T > q.t && r.columns[q.column].last <= q.t:
			r.leaveOpen(q, batch.Span{From: from - 1, To: q.t + interval - 1}, interval)
		case f == wasWithheld:
			r.withhold(q, from, min(next.T, q.t+2*interval))
		case seam && (f == wasSupplied || r.publisher(q.column, last.T) != r.publisher(q.column, next.T)):
			r.withhold(q, from, next.T)
		case last.T == batch.Never && isValue(next) && next.T <= since+leastGap(interval): // A rival has supplied its first scrape.
		case !continued, isValue(last) && next.T > q.t && last.T > q.t-leastGap(interval):
		case f == wasSupplied && last.T < since: // The rest was for its last value to name.
			r.withhold(q, max(from, q.t), min(next.T, q.t+interval))
		default:
			r.withhold(q, from, min(next.T, q.t+interval))
		}
		last = next
	}
}

// previousValue returns the time of a lane's value one turn before a waiting one.
func (r *round) previousValue(q queued, interval int64) (t int64, found bool) {
	interval = cmp.Or(r.intervalAt(q.lane, q.column, q.t), interval)
	previous, _ := neighbours(r.sent(q.lane, q.column, around(q.t, widestGap(interval))), q.t)
	return previous.T, isValue(previous)
}

// withhold names a series from one time until before another.
func (r *round) withhold(q queued, from, until int64) {
	r.decideOn(q, Withhold, batch.Span{From: from - 1, To: until - 1})
}

func (r *round) decideOn(q queued, action Action, span batch.Span) {
	if span.From < span.To {
		r.out = append(r.out, Decision{Action: action, Column: q.column, Lane: q.lane, Span: span})
	}
}

// leaveOpen names the end of a published series, where a lane has it for a span at least.
func (r *round) leaveOpen(q queued, span batch.Span, interval int64) {
	open, was := r.open[q.column]
	if was && span.From <= open.To+interval && open.From <= span.To+interval {
		span = batch.Span{From: min(open.From, span.From), To: max(open.To, span.To)}
	} else if was {
		if open.From > span.From {
			open, span = span, open
		}
		r.decideOn(q, Withhold, open)
	}
	r.open[q.column] = span
	if !was || span.From != open.From {
		r.decideOn(q, LeaveOpen, span)
	}
}

// closeHoles follows the publication of a value between two others, of which either may be lacking.
func (r *round) closeHoles(q queued, before, after Sample, interval int64) {
	interval = max(interval, r.intervalAt(q.lane, q.column, q.t))
	shown := batch.Span{From: q.t - 1, To: min(after.T, q.t+interval) - 1}
	if isValue(before) && q.t <= before.T+widestGap(interval) {
		shown.From = before.T
	}
	if after.T <= q.t+widestGap(interval) {
		shown.To = after.T - 1
	}
	if open, was := r.open[q.column]; was && q.t >= r.columns[q.column].last {
		delete(r.open, q.column)
		r.decideOn(q, LeaveOpen, open)
		r.decideOn(q, Withhold, batch.Span{From: open.From, To: min(shown.From, open.To+interval)})
		if open.To > shown.To+leastGap(interval) {
			r.open[q.column] = batch.Span{From: shown.To, To: open.To}
		}
	}
	r.decideOn(q, Fill, shown)
}

// Unpublished yields, in order, the columns at whose ends a lane has values that are not published, and from when. The span
// is open while that lane goes on. It changes with a LeaveOpen, and when a lane ends or resumes such a series.
func (s *Splice) Unpublished(yield func(int32, batch.Span) bool) {
	for _, i := range slices.Sorted(maps.Keys(s.open)) {
		span := s.open[i]
		if s.goesOn(i, span) {
			span.To = batch.Forever
		}
		if !yield(i, span) {
			return
		}
	}
}

func (s *Splice) goesOn(i int32, open batch.Span) bool {
	return slices.ContainsFunc(s.columns[i].tracks, func(t track) bool { return t.last > open.From-guessedInterval && s.source.Standing(t.lane, i).Open })
}

// CloseEnded appends a Withhold for each span of Unpublished that is not open, which then has it no longer.
func (s *Splice) CloseEnded(out []Decision) []Decision {
	for i, span := range s.Unpublished {
		if span.To != batch.Forever {
			delete(s.open, i)
			out = append(out, Decision{Action: Withhold, Column: i, Span: span})
		}
	}
	return out
}
