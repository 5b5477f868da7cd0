package roster

import (
	"slices"

	"vouch/internal/wire/batch"
)

// A pushed marker that no up speaks for is an ending, since many senders have no up. But one may yet turn up: a new
// target's is in a queue that has stalled, or a gateway's word comes late. While the marker is its series' newest
// sample, reopen sees to that. Once the series has resumed, the time between is kept here, where it names nobody.
// So are the series that a collector may have forgotten; see forgotten.go.

// unexplainedLife is about how long a Prometheus server keeps what it could not send.
const unexplainedLife = 2 * 3600_000

// keepUnexplained takes the time from a marker that was read as an ending until its series' next sample.
func (r *Roster) keepUnexplained(in *Intake, i int32, e absenceSpan) {
	p, t, marked := in.Producer, r.targetsOf(in), e.From+1
	if in.batch.Kind != batch.Push || in.batch.Imported || slices.ContainsFunc(t.of(i), func(j int32) bool {
		up := &p.series[j]
		return up.first <= marked && marked <= up.last && p.isFrom(up, &p.series[i], marked)
	}) {
		return
	}
	p.unexplained.add(e, i)
}

// explain names those of the times whose markers, in a span, have turned out to be those of a failure.
// Times that have been merged no longer say when their markers were, so any failure in them will do.
func (r *Roster) explain(in *Intake, span batch.Span) {
	p := in.Producer
	work := 2 * len(p.series) // One sample must not cost a pass for each.
	for _, a := range p.unexplained {
		if a.Cause != Failing || !a.mayHaveMarkerIn(span) {
			continue
		}
		for i := range slices.Clone(a.series).all {
			t := r.targetsOf(in)
			if work--; work >= 0 && !a.merged && !t.mayHaveFailed(i, a.From+1) {
				continue
			}
			r.noted.add(absenceSpan{Cause: Failing, Span: a.Span, merged: a.merged}, i)
			t.resumed(a.From+1, a.To+1, r.clock)
			a.series.remove(i)
			in.filled = true
		}
	}
}

// shrink notes what one series' late samples leave of an absence, if any of them is in it. A marker that ends the series in the
// middle of a gap closes that. Unless it is known when the series is back, that may be in a later batch, so the rest is kept here too.
func (r *Roster) shrink(p *Producer, e absenceSpan, late []Sample) (touched bool) {
	last := late[len(late)-1]
	if r.mended() && last.final && last.resumes == 0 && last.stated == 0 && e.Cause == Gap && e.interval > 0 && e.From-e.interval/2 < last.T {
		p.unexplained.add(absenceSpan{Cause: Gap, Span: batch.Span{From: last.T, To: e.To}, interval: e.interval}, last.Series)
	}
	return r.noted.addRest(e, late)
}

// proveSplit is for an OTLP sender that turns out to split its exports over requests. It may have begun to do so with one
// of which a request was lost. So the time for which exports have left out series that are just back is kept here too, as Delayed.
func (r *Roster) proveSplit(in *Intake) {
	p := in.Producer
	in.stream.splits = true
	p.unexplained = slices.DeleteFunc(p.unexplained, func(a *Absence) bool {
		if a.Cause != Delayed || a.To+3*a.interval < p.through {
			return false
		}
		for i := range a.series.all {
			if p.series[i].stream == in.number {
				r.noted.add(absenceSpan{Cause: Gap, Span: a.Span, interval: a.interval}, i)
				in.filled = true
			}
		}
		return true
	})
}

// resumeGaps names the rest of such a gap again once its series has a value in it.
func (r *Roster) resumeGaps(in *Intake) {
	for _, a := range in.Producer.unexplained {
		if a.Cause != Gap {
			continue
		}
		for samples := range bySeries(in.Samples) {
			i := samples[0].Series
			back := slices.IndexFunc(samples, func(s Sample) bool { return a.From < s.T && s.T <= a.To && !s.isMarker() })
			if back < 0 || !a.series.has(i) {
				continue
			}
			if last := samples[len(samples)-1]; !last.final || last.T > a.To { // Or it has ended once more.
				a.series.remove(i)
			}
			rest := a.absenceSpan
			rest.From, in.filled = samples[back].T-1, true
			r.noted.addRest(rest, samples[back:])
		}
	}
}

func (r *Roster) expireUnexplained(p *Producer) {
	clock := r.clock
	p.unexplained = slices.DeleteFunc(p.unexplained, func(a *Absence) bool {
		if a.Cause == Gap && len(a.series) > 0 && a.To+r.limits.Late.Milliseconds() >= clock { // A backlog is taken for that long.
			return false
		}
		return len(a.series) == 0 || a.To+unexplainedLife < min(clock, p.through) || a.Cause == Delayed && a.To+3*a.interval < p.through
	})
}
