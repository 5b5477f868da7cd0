package publish

import (
	"cmp"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A lane takes a series' only gap for its interval, until a second one shows more. If the target has shown a shorter step
// to any contender, that gap may as well be some scrapes that its sender has missed.

// shortestStep is the shortest that a contender's witness has lately taken, or 0.
func (s *Splice) shortestStep(t *target) (step int64) {
	for n := range t.contenders {
		witness := s.witnessOf(&t.contenders[n])
		step = shorter(step, shorter(witness.Interval, t.contenders[n].interval))
	}
	return step
}

// longestInterval is that of the slowest contender which has shown more than one gap, or else the shortest step, or else a guess.
func (s *Splice) longestInterval(t *target) int64 {
	interval := s.shortestStep(t)
	for n := range t.contenders {
		if c := &t.contenders[n]; s.witnessOf(c).Gaps[1] != 0 {
			interval = max(interval, c.interval)
		}
	}
	return cmp.Or(interval, guessedInterval)
}

// nameFirstGaps names the times in the terms of a new contender at which its values are overdue by the shortest step.
func (v *Verdict) nameFirstGaps(t *target, after int64, found *absence.Builder) {
	step := v.shortestStep(t)
	for place := max(t.placeOf(after), 0); step != 0 && place < len(t.terms); place++ {
		owner := t.contender(t.terms[place].lane)
		if owner == nil || !v.hasUp(owner) || v.witnessOf(owner).First+engine.Lookback.Milliseconds() < t.terms[place].last {
			continue
		}
		for _, series := range v.classesOf(t) {
			i := series[0]
			for _, span := range v.overdueBy(step, owner, i).Within(v.unrelieved(t, place, i, step)) {
				unnamed := v.claims.of(owner.lane).Cover(i)
				if t.terms[place].closed {
					unnamed = v.claims.of(owner.lane).Lives(i)
				}
				parts := unnamed.Within(span)
				series.name(found, parts, absence.Plain)
				t.muted = t.muted || parts != nil // Its next sample may put that right, though its lane has no news.
			}
		}
	}
}

// unrelieved returns a term's body and tail, less a closed tail that is one step from a series' value to the next term. A value stands for a whole interval.
func (v *Verdict) unrelieved(t *target, place int, i int32, step int64) batch.Span {
	m, span := t.terms[place], t.spanOf(place)
	isOneStep := m.closed && span.To <= m.last+step+wobble(step)
	if isOneStep && v.standingOf(m.lane, i).Last == m.last {
		span.To = m.last
	}
	return span
}

// overdueBy returns the times that a step leaves bare, if a contender has at most two samples of a series.
func (s *Splice) overdueBy(step int64, c *contender, i int32) Spans {
	own := s.standingOf(c.lane, i)
	if own.Gaps[1] != 0 || own.Dated || own.Last == batch.Never {
		return nil
	}
	skips := cmp.Or(own.Interval, s.witnessOf(c).Interval) > widestGap(step)
	switch {
	case skips && own.First < own.Last:
		return Spans{{From: absence.ShortOf(own.First, step), To: own.Last - 1}, {From: absence.ShortOf(own.Last, step), To: absence.Unbounded}}
	case skips:
		return Spans{{From: absence.ShortOf(own.Last, step), To: absence.Unbounded}}
	case own.Interval == 0: // No seal waits for its second sample, which may be in the last piece of a healthy scrape.
		return Spans{{From: own.Last + step*3/2, To: absence.Unbounded}}
	}
	return nil
}
