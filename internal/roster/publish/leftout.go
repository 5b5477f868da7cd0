package publish

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Where nothing shows the order of two scrapes, a metric that falls between them is left out of the turn, and named. That lasts until a later
// value of its lane is published. If the series shows no more falls with the value than without, hiding it keeps no reset away, and it is shown.

// leavesOut is for an untyped series that does not fit, where no counter shows the order of its scrape. If it falls, the turn is published
// without its metric, or its histogram. Any other doubt may pass, so that turn is withheld and shelved.
func (r *round) leavesOut(series candidate) bool {
	if !r.goesBy(format.DoubtsCostOneSeries) || !series.falls() {
		return false
	}
	if metric := stem(r.source.Metric(series.column)); !slices.Contains(r.unordered, metric) {
		r.unordered = append(r.unordered, metric)
	}
	return true
}

func (r *round) isUnordered(i int32) bool {
	return r.unordered != nil && slices.Contains(r.unordered, stem(r.source.Metric(i)))
}

// doubtLeftOut follows a turn that is given. If it lacks some series, the next must be held against the last owner's too.
func (r *round) doubtLeftOut(c turn) {
	if r.unordered == nil {
		return
	}
	r.flush()
	r.terms[r.placeOf(c.t)].unproven = true
	for _, i := range r.target.columns {
		if own := r.standingOf(c.lane, i); r.isUnordered(i) && own.First <= c.t && c.t <= own.Last {
			r.doubted = append(r.doubted, push{t: c.t, arrived: r.now(), column: i, lane: c.lane, fills: true})
			r.changed = true
		}
	}
}

// settleLeftOut reports whether a value that was left out has been shown, or named for good.
func (s *Splice) settleLeftOut(p push) (over bool) {
	expired := s.now() > p.arrived+apart
	if s.source.Stored(p.column).To <= p.t && !expired {
		return false
	}
	r := reader{Splice: s, column: p.column}
	near := r.published(around(p.t, apart))
	sample, sent := sampleAt(s.Sent(p.lane, p.column, around(p.t, 0)), p.t)
	if _, taken := sampleAt(near, p.t); taken || !sent {
		s.changed = true
		return true
	}
	_, next := neighbours(near, p.t)
	isOwn := next.T != batch.Forever && r.publisher(next.T) == s.name(p.lane)
	if !isOwn && s.standingOf(p.lane, p.column).Last < next.T && !expired {
		return false
	}
	interval := cmp.Or(s.targetOf(p.column).intervalOf(p.lane), guessedInterval)
	isHarmless := isOwn && sample.isValue() && !addsFall(near, sample)
	if isHarmless && r.hasRoom(p.lane, p.t, interval) && !r.givesWay(p.lane, sample) {
		r.put(p.lane, sample, next.T)
		s.source.Publish([]Point{{p.column, sample}})
		if before, _ := neighbours(valuesOf(near), p.t); before.isValue() && isFall(before, sample) { // No sender has seen that fall.
			s.source.Name(p.column, around(p.t, 0), absence.Unordered)
		}
	} else {
		s.source.Name(p.column, batch.Span{From: p.t - 1, To: p.t + interval - 1}, absence.Plain)
	}
	s.changed = true
	return true
}

// addsFall reports whether rate would see one more reset among some samples if a value were among them.
func addsFall(samples []Sample, s Sample) bool {
	return len(Falls(with(samples, s))) > len(Falls(samples))
}
