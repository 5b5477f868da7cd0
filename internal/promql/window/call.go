package window

import (
	"math"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/summary"
)

// A Function is one that aggregates are enough for.
type Function struct {
	Needs     Needs
	value     func(*Call) (_ float64, ok bool)
	histogram func(*Call) *histogram.FloatHistogram // of histograms, unless that is value too
}

func none(*Call) *histogram.FloatHistogram { return nil }

func increase(needs Needs, perSecond bool) *Function {
	per := func(c *Call) float64 {
		if perSecond {
			return seconds(c.width)
		}
		return 1
	}
	return &Function{needs, func(c *Call) (float64, bool) { return c.increase(needs == Rising, per(c)) },
		func(c *Call) *histogram.FloatHistogram { return c.histogramIncrease(needs == Rising, per(c)) }}
}

// Functions has them by name. The one with no name is an instant selector, whose window is the lookback.
var Functions = map[string]*Function{
	"": {Markers, func(c *Call) (float64, bool) { return c.newest().F, !value.IsStaleNaN(c.newest().F) }, none},

	"rate":     increase(Rising, true),
	"increase": increase(Rising, false),
	"delta":    increase(0, false),
	"resets":   {Steps, func(c *Call) (float64, bool) { return float64(c.inside.Resets), true }, nil},
	"changes":  {Steps, func(c *Call) (float64, bool) { return float64(c.inside.Changes), true }, nil},

	"count_over_time":   {0, func(c *Call) (float64, bool) { return float64(c.inside.Count), true }, nil},
	"present_over_time": {0, func(*Call) (float64, bool) { return 1, true }, nil},
	"first_over_time": {0, func(c *Call) (float64, bool) { return c.oldest().F, true },
		func(c *Call) *histogram.FloatHistogram { return c.Ends[c.from].First.Copy() }},
	"last_over_time": {0, func(c *Call) (float64, bool) { return c.newest().F, true },
		func(c *Call) *histogram.FloatHistogram { return c.Ends[c.to-1].Last.Copy() }},
	"min_over_time": {Extremes, func(c *Call) (float64, bool) { return -c.greatest(true), true }, none},
	"max_over_time": {Extremes, func(c *Call) (float64, bool) { return c.greatest(false), true }, none},
	"sum_over_time": {Sum, func(c *Call) (float64, bool) { return c.sum.Sum(), true },
		func(c *Call) *histogram.FloatHistogram { return c.histogramSum(false) }},
	"avg_over_time": {Sum, func(c *Call) (float64, bool) { return c.sum.Avg(), true },
		func(c *Call) *histogram.FloatHistogram { return c.histogramSum(true) }},
	"stdvar_over_time": {Sum | Squares, func(c *Call) (float64, bool) { return c.sum.Variance() }, none},
	"stddev_over_time": {Sum | Squares, func(c *Call) (float64, bool) {
		variance, ok := c.sum.Variance()
		return math.Sqrt(variance), ok
	}, none},
}

// OfSamples returns the value of a function that needs a Sum, over floats that are not stale markers.
func (f *Function) OfSamples(points []promql.FPoint) float64 {
	c := calls.Get().(*Call)
	defer calls.Put(c)
	c.sum.Reset(f.Needs.kind())
	c.sum.AddPoints(points)
	v, _ := f.value(c)
	return v
}

var calls = sync.Pool{New: func() any { return new(Call) }}

// A Call is a function over the windows (end-width, end] for evenly spaced ends. Its Series is filled
// and then slid over, for one series after another. It keeps its memory from one use to the next.
type Call struct {
	Series
	// Rise is Prometheus's increase or delta of histograms, over the window with an end. Only they need it.
	Rise func(points []promql.HPoint, counter bool, end int64) *histogram.FloatHistogram

	function                 *Function
	first, last, step, width int64 // the first two are ends

	end      int64 // of the present window
	from, to int   // the aggregates in it
	inside   Aggregate
	sum      summary.State
	marked   []int // the aggregates after a reset, or that may yet be the extreme
	unmarked int   // how many of those have left the window
	seen     int   // how many aggregates have been considered for that
	points   []promql.HPoint
}

// Start begins a call. step is 0 if there is one window.
func (c *Call) Start(f *Function, first, last, step, width int64) {
	step = max(step, 1)
	last -= (last - first) % step
	c.function = f
	c.first = first
	c.last = last
	c.step = step
	c.width = width
	panes := c.all[:0]
	for opens, closes, edge := first-width, first, first-width; closes <= last; {
		next := closes
		if opens <= last-width {
			next = min(opens, closes)
		}
		if next > edge && opens != closes-width { // Some window has opened and not yet closed.
			panes = append(panes, Pane{edge + 1, next})
		}
		edge = next
		if opens == next && opens <= last-width {
			opens += step
		}
		if closes == next {
			closes += step
		}
	}
	c.Series.Start(f.Needs, panes)
}

// Recur says that the call, whose windows end an offset before its steps, will be made for later steps too.
func (c *Call) Recur(offset int64) { c.Recurring = Recurring{c.width, offset, c.step} }

// Slide appends a point for each window that has a value, dated by its end plus an offset. They are of no
// use unless the series is then Usable.
func (c *Call) Slide(dst []promql.FPoint, offset int64) (_ []promql.FPoint, histograms []promql.HPoint) {
	if !c.Usable() {
		return dst, nil
	}
	all := c.Aggregates
	c.from, c.to, c.inside, c.marked, c.unmarked, c.seen = 0, 0, Aggregate{}, c.marked[:0], 0, 0
	c.sum.Reset(c.Needs.kind())
	for c.end = c.first; c.end <= c.last && c.from < len(all); c.end += c.step {
		if c.from == c.to && all[c.to].Last.T > c.end {
			c.end += (all[c.to].Last.T - c.end - 1) / c.step * c.step
			continue
		}
		for ; c.to < len(all) && all[c.to].Last.T <= c.end; c.to++ {
			c.count(c.to, c.to, 1)
		}
		for ; c.from < c.to && all[c.from].First.T <= c.end-c.width; c.from++ {
			c.count(c.from, c.from+1, -1)
		}
		if c.from == c.to {
			continue
		}
		if !c.histograms || c.function.histogram == nil {
			if v, ok := c.function.value(c); ok {
				dst = append(dst, promql.FPoint{T: c.end + offset, F: v})
			}
		} else if h := c.function.histogram(c); h != nil {
			histograms = append(histograms, promql.HPoint{T: c.end + offset, H: h})
		}
	}
	return dst, histograms
}

// count adds an aggregate to the window's totals or takes it out, and likewise the step that leads to another.
func (c *Call) count(i, joint int, sign int32) {
	a := &c.Aggregates[i]
	c.inside.Count += sign * a.Count
	if c.Needs&Steps != 0 {
		steps := Aggregate{Resets: a.Resets, Changes: a.Changes}
		switch {
		case joint == c.from || sign < 0 && joint == c.to:
		case c.histograms:
			steps.stepHistogram(c.Ends[joint-1].Last, c.Ends[joint].First)
		default:
			steps.step(c.Aggregates[joint-1].Last.F, c.Aggregates[joint].First.F)
		}
		c.inside.Resets += sign * steps.Resets
		c.inside.Changes += sign * steps.Changes
	} else if c.Needs&Sum != 0 && sign > 0 {
		c.sum.Include(&c.Sums[i])
	} else if c.Needs&Sum != 0 {
		c.sum.Exclude(&c.Sums[i])
	}
}

func (c *Call) oldest() promql.FPoint { return c.Aggregates[c.from].First }
func (c *Call) newest() promql.FPoint { return c.Aggregates[c.to-1].Last }

// greatest returns the window's maximum, or its minimum negated. The candidates are a queue, in which
// each is no greater than those before it.
func (c *Call) greatest(negated bool) float64 {
	of := func(i int) float64 {
		if negated {
			return -c.Aggregates[i].Min
		}
		return c.Aggregates[i].Max
	}
	for ; c.seen < c.to; c.seen++ {
		for n := len(c.marked); n > c.unmarked && (of(c.seen) > of(c.marked[n-1]) || math.IsNaN(of(c.marked[n-1]))); n-- {
			c.marked = c.marked[:n-1]
		}
		c.marked = append(c.marked, c.seen)
	}
	for c.marked[c.unmarked] < c.from {
		c.unmarked++
	}
	return of(c.marked[c.unmarked])
}

// breaks returns the window's aggregates that do not follow on from the one before.
func (c *Call) breaks(at func(i int) bool) []int {
	for c.seen = max(c.seen, c.from+1); c.seen < c.to; c.seen++ {
		if at(c.seen) {
			c.marked = append(c.marked, c.seen)
		}
	}
	for c.unmarked < len(c.marked) && c.marked[c.unmarked] <= c.from {
		c.unmarked++
	}
	return c.marked[c.unmarked:]
}

func (c *Call) increase(counter bool, per float64) (_ float64, ok bool) {
	oldest := c.oldest()
	newest := c.newest()
	rise := newest.F - oldest.F
	if counter {
		for _, i := range c.breaks(func(i int) bool { return c.Aggregates[i].First.F < c.Aggregates[i-1].Last.F }) {
			rise += c.Aggregates[i-1].Last.F
		}
	} else {
		oldest.F = -1 // Nothing says where it would have been zero.
	}
	return rise * Extrapolation(oldest, newest.T, int(c.inside.Count), rise, c.end-c.width, c.end, per), c.inside.Count > 1
}

// Extrapolation is what Prometheus multiplies a counter's rise by, bit for bit, to give its increase
// divided by per. There are two or more samples in (from, to], from the oldest to the newest.
func Extrapolation(oldest promql.FPoint, newest int64, samples int, rise float64, from, to int64, per float64) float64 {
	seen := seconds(newest - oldest.T)
	usual := seen / float64(samples-1)
	unseen := func(ms int64) float64 {
		if gap := seconds(ms); gap < usual*1.1 {
			return gap
		}
		return usual / 2 // The series begins or ends within the window.
	}
	before := unseen(oldest.T - from)
	after := unseen(to - newest)
	if rise > 0 && oldest.F >= 0 {
		if sinceZero := seen * (oldest.F / rise); sinceZero < before {
			before = sinceZero
		}
	}
	return (seen + before + after) / seen / per
}

// FarFromZero reports whether Extrapolation gives what it would for no rise, which depends on the times alone.
// Three samples span more than is ever extrapolated. So a counter that was at least as high at the first as it has risen
// since cannot have been at zero in that time.
func FarFromZero(oldest, rise float64, samples int) bool { return samples >= 3 && oldest >= rise }

func seconds(ms int64) float64 { return float64(ms) / 1000 }
