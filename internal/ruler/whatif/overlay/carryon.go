package overlay

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

const (
	// trendSamples is how many of a series' samples before a gap say how it would have gone on.
	trendSamples = 5
	// trendWithin is how much older than the last of them they may be, and how much older than the gap that one may be.
	trendWithin = 10 * 60_000
	// joinWithin is how soon after a gap the sample must come that it is joined up with. Another gap may lie between.
	joinWithin = 15 * 60_000
)

// A made-up sample depends only on the gaps that it lies in, and on the saved values within those bounds of them. A query
// that reads the sample's time knows those gaps, and reads those values. What else it knows or reads makes no difference.

// carryOn returns a series' samples with its gaps filled, as far as a query reads them. It overwrites the buffer.
func (p *patch) carryOn(buffer, saved []promql.Sample, reads batch.Span) []promql.Sample {
	firstRead, _ := slices.BinarySearchFunc(saved, promql.Sample{T: reads.From}, byTime)
	all := buffer[:0]
	for _, s := range saved[firstRead:] {
		ofFailedScrape := isMarker(s) && p.lacks(s.T)
		if covers(reads, s.T) && !ofFailedScrape {
			all = append(all, s)
		}
	}
	for c := range p.courses(slices.DeleteFunc(saved, isMarker), reads) {
		all = p.appendTurns(all, c, reads)
	}
	return inOrder(all)
}

// courses yields one for each of a series' values that a gap follows, as far as a query reads them.
func (p *patch) courses(values []promql.Sample, reads batch.Span) iter.Seq[course] {
	return func(yield func(course) bool) {
		firstInGap, _ := slices.BinarySearchFunc(values, promql.Sample{T: p.firstGap()}, byTime)
		for i := max(0, firstInGap-1); i < len(values); i++ {
			last := values[i]
			next := promql.Sample{T: batch.Forever}
			if i+1 < len(values) {
				next = values[i+1]
			}
			isBetween := func(gap batch.Span) bool { return gap.From < next.T && last.T < gap.To }
			isRead := next.T > reads.From && slices.ContainsFunc(p.gaps, isBetween)
			if isRead && !yield(p.courseOf(values[:i+1], next)) {
				return
			}
		}
	}
}

func (p *patch) firstGap() int64 {
	return slices.MinFunc(p.gaps, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) }).From
}

// trendFrom returns the time of the oldest sample that can bear on carrying a series on, given all its samples
// since before its gaps. It is batch.Never if those cannot tell.
func (p *patch) trendFrom(recent []promql.Sample, reads batch.Span) int64 {
	if slices.ContainsFunc(recent, isMarker) {
		recent = slices.DeleteFunc(slices.Clone(recent), isMarker)
	}
	if len(recent) == 0 || recent[0].T > p.firstGap() {
		return batch.Never
	}
	from := batch.Forever
	for c := range p.courses(recent, reads) {
		if c.looksFar {
			from = min(from, c.last.T-trendWithin)
		}
	}
	return from
}

// appendTurns appends a sample for each of a course's turns that is in a gap, and a marker where it no longer counts as missing.
func (p *patch) appendTurns(all []promql.Sample, c course, reads batch.Span) []promql.Sample {
	end := min(reads.To, c.next.T-c.every/2)
	fill := func(t int64) bool {
		until := p.missingUntil(t, c.last.T)
		if until >= t {
			all = append(all, c.at(t, until))
		}
		return until >= t
	}
	first := c.last.T + c.every
	for _, gap := range p.gaps { // By jitter, a gap may begin a little after the first turn.
		justAfter := first <= gap.From && gap.From < min(end, first+c.every/2)
		hasBoth := func(other batch.Span) bool { return covers(other, first) && covers(other, gap.From+1) }
		if justAfter && !slices.ContainsFunc(p.gaps, hasBoth) {
			fill(gap.From + 1)
		}
	}
	wasMissing := false
	for t := first + max(0, reads.From-first)/c.every*c.every; t <= end; t += c.every {
		missing := fill(t)
		if wasMissing && !missing {
			all = append(all, marker(t))
		}
		wasMissing = missing
	}
	return all
}

// missingUntil returns the end of the gaps that a time is in, of those that a value is recent enough to be carried into.
func (p *patch) missingUntil(t, value int64) int64 {
	until := batch.Never
	for _, gap := range p.gaps {
		if covers(gap, t) && value > gap.From-trendWithin {
			until = max(until, gap.To)
		}
	}
	return until
}

// A course is how a series would have gone on from one saved value towards the next.
type course struct {
	last, next promql.Sample
	every      int64
	from, to   promql.Sample   // whose slope it keeps
	repeats    []promql.Sample // instead, if it has none
	stepwise   bool            // it makes the rise between those two all at once, and as often
	joins      bool            // it can have gone straight to the next
	looksFar   bool            // the last trendSamples did not settle it
}

// courseOf returns the course after the last of some values. A gauge that is not rising keeps a slope only if its change is
// asked for, since its last value says more about its level. One whose variation is asked for repeats its recent past.
func (p *patch) courseOf(values []promql.Sample, next promql.Sample) course {
	c := course{last: values[len(values)-1], next: next}
	oldest, _ := slices.BinarySearchFunc(values, promql.Sample{T: c.last.T - trendWithin}, byTime)
	recent := values[oldest:]
	sloped := p.sloped && !p.counter
	c.every, c.from, c.to = trendOf(recent[max(0, len(recent)-trendSamples):], p.counter)
	c.looksFar = len(recent) < trendSamples
	switch {
	case c.last.H != nil:
	case sloped && c.from.T == c.to.T:
		c.looksFar = true
		c.from, c.to = slopeOf(recent)
	case p.counter && c.from.F == c.to.F: // It may count something that happens every minute or two.
		c.looksFar = true
		if early, late := slopeOf(recent); early.F < late.F {
			c.from, c.to = early, late
		} else if early, late, rare := lastRareEvents(recent); rare {
			c.from, c.to, c.stepwise = early, late, true
		}
	}
	if p.serves {
		c.repeats = []promql.Sample{{F: 1}}
	} else if p.varies && !p.counter && c.from.T == c.to.T {
		c.looksFar = true
		c.repeats = recent
	}
	c.joins = next.T != batch.Forever && (rises(c.last, next) || sloped && rises(next, c.last))
	return c
}

// at returns the sample for a time in a gap.
func (c *course) at(t, gapEnds int64) promql.Sample {
	switch {
	case c.repeats != nil:
		turn := (t - c.last.T) / c.every
		again := c.repeats[int(turn-1)%len(c.repeats)]
		again.T = t
		return again
	case c.joins && c.next.T-joinWithin <= gapEnds:
		return along(c.last, &c.last, &c.next, t)
	case c.stepwise:
		events := (t - c.to.T) / (c.to.T - c.from.T)
		return promql.Sample{T: t, F: c.last.F + float64(events)*(c.to.F-c.from.F)}
	}
	return along(c.last, &c.from, &c.to, t)
}

// trendOf returns the interval of some samples, and two whose slope the series is taken to keep. They are the same if it stays as it is.
// A counter keeps the slope of its longest stretch without a reset. Any other series must have risen each time, as a timestamp does,
// since a gauge that had just gone up would soon be far beyond any value that it has had.
func trendOf(recent []promql.Sample, counter bool) (every int64, from, to promql.Sample) {
	every = engine.Lookback.Milliseconds()
	first, longest := 0, 0
	for i := 1; i < len(recent); i++ {
		every = min(every, max(recent[i].T-recent[i-1].T, 1000))
		if !rises(recent[i-1], recent[i]) || !counter && rises(recent[i], recent[i-1]) {
			first = i
		} else if i-first >= longest && (counter || i-first == trendSamples-1) {
			from, to, longest = recent[first], recent[i], i-first
		}
	}
	return every, from, to
}

// slopeOf returns two samples whose slope a gauge that has not just been rising is taken to keep. If it has not been falling steadily
// either, they are far apart, so that noise weighs little. A jump is no trend, so it gets the gentler slope of two halves of that time.
// One that has now been still for over twice its longest pause has stopped.
func slopeOf(all []promql.Sample) (from, to promql.Sample) {
	last := len(all) - 1
	first := last
	falling := true
	changes := 0
	var still, pause int64
	changed := all[last].T
	for ; first > 0 && !(falling && last-first == trendSamples-1); first-- {
		before := all[first-1]
		if before.H != nil || math.IsNaN(before.F) || math.IsInf(before.F, 0) || before.T < all[last].T-trendWithin {
			break
		}
		falling = falling && before.F > all[first].F
		if before.F != all[first].F {
			changes++
			if changes == 1 {
				still = changed - all[first].T
			} else {
				pause = max(pause, changed-all[first].T)
			}
			changed = all[first].T
		}
	}
	start := all[first]
	middle := all[(first+last)/2]
	end := all[last]
	switch early, late := middle.F-start.F, end.F-middle.F; {
	case changes < trendSamples-1 || early*late <= 0 || still > 2*pause:
		return end, end
	case falling:
		return start, end
	case math.Abs(early) < math.Abs(late):
		return start, middle
	default:
		return middle, end
	}
}

// lastRareEvents returns the last two rises of a counter that has too few for a slope, unless it has stopped since.
// A slope would not do: a window that has always had an event would have only a part of one.
func lastRareEvents(all []promql.Sample) (earlier, later promql.Sample, found bool) {
	events := 0
	for i := 1; i < len(all); i++ {
		if all[i].H != nil || !rises(all[i-1], all[i]) || math.IsInf(all[i].F, 0) {
			events = 0
		} else if all[i].F > all[i-1].F {
			earlier, later = later, all[i]
			events++
		}
	}
	still := all[len(all)-1].T - later.T
	return earlier, later, events >= 2 && events < trendSamples-1 && still <= 2*(later.T-earlier.T)
}

// rises reports whether a counter could have gone from one sample to the next.
func rises(a, b promql.Sample) bool {
	if a.H != nil && b.H != nil {
		return a.H.Count <= b.H.Count
	}
	return a.H == nil && b.H == nil && a.F <= b.F
}

// along moves a sample on to a time, at the slope between two others, or at none if those are the same.
func along(s promql.Sample, from, to *promql.Sample, t int64) promql.Sample {
	share := float64(t-s.T) / float64(cmp.Or(to.T-from.T, 1))
	s.T = t
	switch {
	case from.T == to.T:
	case (s.H == nil) != (to.H == nil): // It has just become a histogram, or ceased to be one.
	case s.H == nil && s.F >= 0 && to.F >= 0: // What drains stops when it is empty.
		s.F = max(0, s.F+(to.F-from.F)*share)
	case s.H == nil:
		s.F += (to.F - from.F) * share
	default:
		if growth, _, _, err := to.H.Copy().Sub(from.H); err == nil {
			if sum, _, _, err := s.H.Copy().Add(growth.Mul(share)); err == nil {
				sum.CounterResetHint = histogram.UnknownCounterReset
				s.H = sum
			}
		}
	}
	return s
}
