package window

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
)

// Ends are the first and last histograms of an aggregate, whose floats are then their counts. All its
// histograms have one layout, and are all gauges or all counters. Nobody changes them.
type Ends struct{ First, Last *histogram.FloatHistogram }

// AddHistogramPoints takes the wanted ones of some samples, which are in order.
func (s *Series) AddHistogramPoints(points []promql.HPoint) {
	for _, p := range points {
		pane, ok := s.Pane(p.T)
		if !ok {
			return
		} else if p.T < pane.First || s.skips(p.H.Sum) {
			continue
		}
		h := unhinted(p.H)
		end := promql.FPoint{T: p.T, F: p.H.Count}
		s.AddHistograms(&Aggregate{First: end, Last: end, Count: 1}, Ends{h, h})
		if s.Needs&Sum != 0 {
			s.Total().AddHistogram(h)
		}
	}
}

// unhinted drops a counter's hint, which speaks of whichever sample came before it at the time.
func unhinted(h *histogram.FloatHistogram) *histogram.FloatHistogram {
	if h.CounterResetHint == histogram.UnknownCounterReset || isGauge(h) {
		return h
	}
	return hinted(h, histogram.UnknownCounterReset)
}

func hinted(h *histogram.FloatHistogram, hint histogram.CounterResetHint) *histogram.FloatHistogram {
	h = new(*h)
	h.CounterResetHint = hint
	return h
}

func isGauge(h *histogram.FloatHistogram) bool { return h.CounterResetHint == histogram.GaugeType }

// AddHistograms is Add of histograms.
func (s *Series) AddHistograms(a *Aggregate, ends Ends) {
	n := len(s.Ends)
	s.added = a.Last.T
	s.histograms = true
	if n == 0 || n != len(s.Aggregates) || a.First.T > s.open || !s.follows(s.Ends[n-1].Last, ends.First) {
		if !s.affords(ends) {
			s.irregular, ends = true, s.lastEndsOr(ends)
		}
		s.Ends = append(s.Ends, ends)
		s.begin(a)
		return
	}
	last := &s.Aggregates[n-1]
	if s.Needs&Steps != 0 {
		last.stepHistogram(s.Ends[n-1].Last, ends.First)
	}
	last.Last, last.Count, last.Resets, last.Changes = a.Last, last.Count+a.Count, last.Resets+a.Resets, last.Changes+a.Changes
	s.Ends[n-1].Last = ends.Last
}

func (s *Series) affords(ends Ends) bool {
	if s.Payer == nil {
		return true
	}
	size := max(ends.First.Size(), ends.Last.Size())
	s.endBytes, s.largestEnd = s.endBytes+2*size, max(s.largestEnd, size)
	return s.Payer.Affords(s.endBytes, s.largestEnd)
}

// lastEndsOr stands in for ends that are not to be kept, since the source goes on to the end of its series.
func (s *Series) lastEndsOr(ends Ends) Ends {
	if n := len(s.Ends); n > 0 {
		return s.Ends[n-1]
	}
	return ends
}

// follows reports whether two neighbours may be in one aggregate.
func (s *Series) follows(a, b *histogram.FloatHistogram) bool {
	return a.Schema == b.Schema && a.ZeroThreshold == b.ZeroThreshold && isGauge(a) == isGauge(b) &&
		histogram.CustomBucketBoundsMatch(a.CustomValues, b.CustomValues) && (s.Needs&Rising == 0 || !isGauge(b) && !b.DetectReset(a))
}

func (a *Aggregate) stepHistogram(from, to *histogram.FloatHistogram) {
	if to.DetectReset(from) {
		a.Resets++
	}
	if !to.Equals(from) {
		a.Changes++
	}
}

// Usable is false of a series that has to be evaluated from its samples: it has histograms, and either
// floats too, or something that Prometheus would annotate, or it is wanted with its stale markers.
func (s *Series) Usable() bool {
	return !s.irregular && (!s.histograms || len(s.Ends) == len(s.Aggregates) && s.Needs&Markers == 0)
}

// SeeksResetsOfGauges reports whether it has compared the buckets of gauge histograms to find their resets.
func (s *Series) SeeksResetsOfGauges() bool {
	return s.Needs&(Rising|Steps) != 0 && slices.ContainsFunc(s.Ends, func(e Ends) bool { return isGauge(e.First) })
}

func (c *Call) histogramSum(mean bool) *histogram.FloatHistogram {
	finish := c.sum.HistogramSum
	if mean {
		finish = c.sum.HistogramAvg
	}
	h, plain := finish()
	c.irregular = c.irregular || !plain
	return h
}

// OfHistograms is OfSamples of histograms. It returns nil where Prometheus's own function has to decide.
func (f *Function) OfHistograms(points []promql.HPoint) *histogram.FloatHistogram {
	c := calls.Get().(*Call)
	defer calls.Put(c)
	c.sum.Reset(f.Needs.kind())
	for _, p := range points {
		c.sum.AddHistogram(unhinted(p.H))
	}
	return f.histogram(c)
}

// histogramIncrease gives Prometheus's function just the samples that it would do anything with: the
// window's ends, and both sides of each reset or change of layout. They are dated so that it does not extrapolate.
func (c *Call) histogramIncrease(counter bool, per float64) *histogram.FloatHistogram {
	if c.inside.Count < 2 {
		return nil
	}
	oldest := c.oldest()
	points := append(c.points[:0], promql.HPoint{T: c.end - c.width, H: c.Ends[c.from].First})
	kept := oldest.T
	keepLast := func(i int) {
		h := c.Ends[i].Last
		if c.Aggregates[i].Last.T != kept {
			if !isGauge(h) {
				h = hinted(h, histogram.NotCounterReset)
			}
			points = append(points, promql.HPoint{T: c.end, H: h})
		}
	}
	for _, i := range c.breaks(func(i int) bool { return !c.follows(c.Ends[i-1].Last, c.Ends[i].First) }) {
		keepLast(i - 1)
		points = append(points, promql.HPoint{T: c.end, H: c.Ends[i].First})
		kept = c.Aggregates[i].First.T
	}
	keepLast(c.to - 1)
	c.points = points
	h := c.Rise(points, counter, c.end)
	if h == nil {
		return nil
	} else if !counter {
		oldest.F = -1
	}
	return h.Mul(Extrapolation(oldest, c.newest().T, int(c.inside.Count), h.Count, c.end-c.width, c.end, per))
}
