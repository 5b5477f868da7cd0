package publish

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// An imported value is judged by its series' saved samples alone, and so alike on the disks and in a bucket.

// ComparedReach is how far around an imported value a Comparison looks.
const ComparedReach = 2 * slowestClock

// A Fit is what an imported value is to the samples that are saved.
type Fit uint8

// The fits. A value is shown if it has one of the first two.
const (
	Vacant    Fit = iota // nobody has its scrape
	CutShort             // nor here, but a saved stale marker hides it before its interval is over
	Adjoins              // a saved value is within half an interval, and so of the same scrape
	Doubles              // it lies between two saved values that lack none
	Unordered            // it would fake a reset
)

// A Comparison holds what an import has of one series against what is saved of it.
type Comparison struct {
	interval int64 // the target's, or 0
	metric   string
	declared model.MetricType
	own      []Sample // values, like the next
	values   []Sample
	saved    []Sample
}

// Compare takes samples that are in order. The series' type may be empty.
func Compare(metric string, declared model.MetricType, imported, saved []Sample) Comparison {
	return Comparison{metric: metric, declared: declared, own: valuesOf(imported), values: valuesOf(saved), saved: saved}
}

// At gives the interval to go by where the samples are too few to show one.
func (c Comparison) At(interval int64) Comparison {
	c.interval = interval
	return c
}

// Fit judges one of the import's values, whose very time no saved value has.
func (c Comparison) Fit(s Sample) Fit {
	before, after := neighbours(c.values, s.T)
	interval := shorter(c.Interval(s.T), usualGap(c.values, s.T))
	// A saved value that the import has too is of its own Prometheus. Its other scrapes are others, however near.
	followsOther, precedesOther := before.isValue() && !c.has(before), after.isValue() && !c.has(after)
	isBetween := before.isValue() && after.isValue() && c.lacksNone(before, after)
	switch {
	case isBetween && (followsOther || precedesOther):
		return Doubles
	case followsOther && s.T < before.T+leastGap(interval), precedesOther && after.T < s.T+leastGapBefore(interval):
		return Adjoins
	case c.FakesReset(s):
		return Unordered
	}
	if _, marker := neighbours(c.saved, s.T); marker.IsMarker() && marker.T < absence.ShortOf(s.T, c.Interval(s.T)) {
		return CutShort
	}
	return Vacant
}

// Interval is the import's around a time.
func (c Comparison) Interval(t int64) int64 {
	return cmp.Or(usualGap(c.own, t), usualGap(c.values, t), c.interval, guessedInterval)
}

// has reports whether the import has a sample at a saved one's time.
func (c Comparison) has(saved Sample) bool {
	_, found := placeOf(c.own, saved.T)
	return found
}

func (c Comparison) lacksNone(before, after Sample) bool {
	interval := c.Interval(before.T)
	usual := max(usualGap(c.values, before.T), interval)
	isOneStep := len(within(c.saved, batch.Span{From: before.T, To: after.T})) == 1
	return isOneStep && after.T-before.T <= min(widestGap(usual), max(widestGap(interval), engine.Lookback.Milliseconds()))
}

// usualGap is the median of the few gaps around a time, or 0 if there are not three.
func usualGap(values []Sample, t int64) int64 {
	const each = 3
	n, _ := placeOf(values, t)
	first := max(0, min(n-each, len(values)-2*each-1))
	near := values[first:min(len(values), first+2*each+1)]
	gaps := make([]int64, 0, 2*each)
	for k := 1; k < len(near); k++ {
		gaps = append(gaps, near[k].T-near[k-1].T)
	}
	if len(gaps) < 3 {
		return 0
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// FakesReset reports whether one of the import's values was read in another order than it and a saved neighbour are dated.
func (c Comparison) FakesReset(s Sample) bool {
	before, after := neighbours(c.values, s.T)
	follows := before.isValue() && !c.has(before) && s.T-before.T < slowestClock
	precedes := after.isValue() && !c.has(after) && after.T-s.T < slowestClock
	if !(follows || precedes) || len(c.own) == 0 {
		return false
	}
	// Only two scrapers' readings can be out of order, and only where one hands over to the other.
	first, last := c.own[0], c.own[len(c.own)-1]
	if follows && isOutOfOrder(c.values, before, c.own, s) {
		if isOthers := before.T > first.T || !c.mayGoOnTo(first, before); isOthers {
			return c.counts(s)
		}
	}
	if !precedes || !isOutOfOrder(c.own, s, c.values, after) {
		return false
	}
	isReached := after.T <= last.T+widestGap(c.Interval(s.T)) // Or the fall may be in a batch that has yet to come.
	isOthers := after.T < last.T || !c.mayGoOnTo(last, after)
	return isReached && isOthers && c.counts(s)
}

// mayGoOnTo reports whether a saved value beyond the import's first or last may be its own, of another batch. A Prometheus keeps
// its turn to the millisecond. A series that keeps none is dated by its target, and so alike for all scrapers.
func (c Comparison) mayGoOnTo(edge, saved Sample) bool {
	const aligned = 2 // Prometheus's tolerance
	interval := c.Interval(edge.T)
	if off := max(saved.T-edge.T, edge.T-saved.T) % interval; min(off, interval-off) <= aligned {
		return true
	}
	near, inStep := within(c.own, around(edge.T, gaugeSamples*interval)), 0
	for k := 1; k < len(near); k++ {
		if IsInStep(near[k].T-near[k-1].T, interval) {
			inStep++
		}
	}
	return 2*inStep < len(near)-1
}

// IsInStep reports whether a gap is the one between two scrapes of one scraper.
func IsInStep(gap, interval int64) bool {
	return max(gap-interval, interval-gap) <= absence.Jitter(interval)/4
}

// counts reports whether the series is a counter, or moves like one around a value.
func (c Comparison) counts(s Sample) bool {
	if kind := kindOf(c.metric, c.declared, s); kind != model.MetricTypeUnknown {
		return kind == model.MetricTypeCounter
	}
	ownFalls, ownRises := countSteps(within(c.own, around(s.T, slowestClock)), batch.Never)
	savedFalls, savedRises := countSteps(within(c.values, around(s.T, slowestClock)), batch.Never)
	return ownRises+savedRises > 0 && max(ownFalls, savedFalls) <= 1
}

// isOutOfOrder takes two senders' values of a counter, and the one of each where the first hands over to the second.
func isOutOfOrder(olds []Sample, old Sample, nexts []Sample, next Sample) bool {
	const doubt = guessedInterval
	fell := func(values []Sample, from, to int64) bool {
		return len(Falls(within(values, batch.Span{From: from, To: to}))) > 0
	}
	if !isFall(old, next) { // One reset must not show twice.
		return fell(olds, old.T-doubt, old.T) && !fell(nexts, old.T-2*doubt, next.T) && fell(nexts, next.T-1, old.T+doubt)
	} else if fell(nexts, old.T-doubt, next.T) || fell(olds, old.T-1, next.T+doubt) {
		return false
	}
	// A reading that is only late is one that the counter has lately had.
	earlier := within(olds, batch.Span{From: old.T - slowestClock, To: old.T})
	return earlier[0].T > old.T-doubt || slices.ContainsFunc(earlier, func(s Sample) bool { return !isFall(s, next) })
}

// IsOffTurn reports whether the saved values nearest to a time are not a whole number of intervals from it, as those of another scraper.
func (c Comparison) IsOffTurn(t int64) bool {
	before, after := neighbours(c.values, t)
	turns := contender{interval: c.Interval(t), phase: t}
	return slices.ContainsFunc([]Sample{before, after}, func(s Sample) bool { return s.isValue() && turns.isOffTurn(s.T) })
}

// ComparedWith returns the time whose saved samples bear on the imported ones of a span.
func ComparedWith(span batch.Span) batch.Span {
	return batch.Span{From: max(span.From, batch.Never) - ComparedReach, To: min(span.To, batch.Forever) + ComparedReach}
}

// AppendSamples appends those of one of a batch's series, by its place.
func AppendSamples(to []Sample, all *batch.Samples, place int) []Sample {
	for i, end := all.Bounds(place); i < end; i++ {
		to = append(to, Sample{T: all.Times[i], F: all.Floats[i]})
		if all.Histograms != nil {
			to[len(to)-1].H = all.Histograms[i]
		}
	}
	return to
}

// InOrder sorts samples, and keeps one of each time. It drops the histograms that are not valid.
func InOrder(samples []Sample) []Sample {
	samples = slices.DeleteFunc(samples, func(s Sample) bool { return s.H != nil && batch.CheckHistogram(s.H) != nil })
	slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.T, b.T) })
	return slices.CompactFunc(samples, func(a, b Sample) bool { return a.T == b.T })
}
