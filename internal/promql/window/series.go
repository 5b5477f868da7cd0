package window

import (
	"math"
	"sort"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/summary"
)

// Needs are what a function reads of an aggregate, besides its ends and its count.
type Needs uint8

const (
	Rising   Needs = 1 << iota // that it spans no reset
	Steps                      // Resets and Changes
	Extremes                   // Min and Max
	Sum
	Squares // as well as Sum
	Markers // that stale markers count as samples
)

// An Aggregate describes some consecutive samples of a series. What is not needed may be wrong.
type Aggregate struct {
	First, Last     promql.FPoint
	Min, Max        float64
	Count           int32
	Resets, Changes int32
}

// Append makes an aggregate cover the one that follows it too.
func (a *Aggregate) Append(b *Aggregate) {
	a.Resets += b.Resets
	a.Changes += b.Changes
	a.step(a.Last.F, b.First.F)
	a.Widen(b.Min, b.Max)
	a.Last, a.Count = b.Last, a.Count+b.Count
}

func (a *Aggregate) step(from, to float64) {
	if to < from {
		a.Resets++
	}
	if to != from && !(math.IsNaN(to) && math.IsNaN(from)) {
		a.Changes++
	}
}

// Widen keeps the first of equals, and a NaN only for want of a number, as Prometheus does.
func (a *Aggregate) Widen(least, greatest float64) {
	if least < a.Min || math.IsNaN(a.Min) {
		a.Min = least
	}
	if greatest > a.Max || math.IsNaN(a.Max) {
		a.Max = greatest
	}
}

// A Pane is the times from First to Last, both included.
type Pane struct{ First, Last int64 }

// Recurring names a window that will be asked for again, a little later, so that a store may keep something
// for it. The zero value is for one that will not.
type Recurring struct{ Width, Offset, Step int64 }

// A Series collects one series' aggregates in order of time. None of them reaches beyond its pane. It
// keeps its memory from one use to the next.
type Series struct {
	Needs      Needs
	FloatsOnly bool // a source may give up at the first histogram
	Recurring  Recurring
	Aggregates []Aggregate
	Sums       []summary.State // of each aggregate, if they are needed
	Ends       []Ends          // likewise, if they are of histograms

	// Payer, if not nil, is asked before more Ends are kept. If it refuses, the series is not usable.
	Payer interface {
		Affords(allBytes, largest int) bool
	}

	histograms, irregular bool
	endBytes, largestEnd  int // are counted only for a Payer

	all     []Pane
	panes   []Pane // those that are not yet past, less what is hidden
	spare   []Pane
	through int64
	added   int64 // the time of the last sample
	open    int64 // the last aggregate may grow up to this time
}

// Start begins to collect series for some panes, which are in order and which it does not change.
func (s *Series) Start(needs Needs, panes []Pane) {
	s.Needs = needs
	s.Recurring = Recurring{}
	s.all = panes
	s.Rewind()
}

// Rewind begins the next series.
func (s *Series) Rewind() {
	s.Aggregates = s.Aggregates[:0]
	s.Sums = s.Sums[:0]
	s.panes = s.all
	clear(s.Ends)
	s.Ends = s.Ends[:0]
	s.histograms = false
	s.irregular = false
	s.endBytes, s.largestEnd = 0, 0
	s.through = math.MaxInt64 - 1
	s.added = math.MinInt64
	s.open = math.MinInt64
}

// Span bounds the panes.
func (s *Series) Span() Pane {
	if len(s.all) == 0 {
		return Pane{0, -1}
	}
	return Pane{s.all[0].First, s.all[len(s.all)-1].Last}
}

// Widest returns the longest pane.
func (s *Series) Widest() (widest Pane) {
	for _, p := range s.all {
		if p.Last-p.First > widest.Last-widest.First {
			widest = p
		}
	}
	return widest
}

// HasHistograms reports whether it has been given any.
func (s *Series) HasHistograms() bool { return s.histograms }

// Bytes is about the memory that the aggregates take.
func (s *Series) Bytes() int { return 64*cap(s.Aggregates) + 160*cap(s.Sums) + 2000*len(s.Ends) }

// Resume has the series take only the samples of a span from now on.
func (s *Series) Resume(span Pane) { s.added, s.through = max(s.added, span.First-1), span.Last }

// AddSeries adds what another series has collected, which must all lie in one pane.
func (s *Series) AddSeries(o *Series) {
	if len(o.Aggregates) > 0 {
		s.Pane(o.Aggregates[0].First.T)
	}
	s.irregular = s.irregular || !o.Usable()
	for i := 0; i < len(o.Aggregates) && !s.irregular; i++ {
		if o.histograms {
			s.AddHistograms(&o.Aggregates[i], o.Ends[i])
		} else {
			s.Add(&o.Aggregates[i])
		}
		if s.Needs&Sum != 0 {
			s.Total().Include(&o.Sums[i])
		}
	}
}

// Hide leaves out of this series the samples after a time, and those in some spans, which are in order.
func (s *Series) Hide(through int64, spans []Pane) {
	s.through = min(s.through, through)
	if len(spans) == 0 {
		return
	}
	s.spare = s.spare[:0]
	for _, p := range s.all {
		for ; len(spans) > 0 && spans[0].First <= p.Last; spans = spans[1:] {
			if spans[0].First > p.First {
				s.spare = append(s.spare, Pane{p.First, spans[0].First - 1})
			}
			p.First = max(p.First, spans[0].Last+1)
			if p.First > p.Last {
				break
			}
		}
		if p.First <= p.Last {
			s.spare = append(s.spare, p)
		}
	}
	s.panes = s.spare
}

// Pane returns what is left of the first pane that ends at or after a time, if there is one. What is
// added next must lie in it. Times must not go back, and one that has been added is not wanted again.
func (s *Series) Pane(t int64) (_ Pane, ok bool) {
	if len(s.panes) > 0 && s.panes[0].Last < t {
		s.skip(t)
	}
	if len(s.panes) == 0 {
		return Pane{}, false
	}
	p := Pane{max(s.panes[0].First, s.added+1), min(s.panes[0].Last, s.through)}
	return p, max(t, s.panes[0].First) <= s.through
}

func (s *Series) skip(t int64) {
	s.panes = s.panes[1:]
	if len(s.panes) > 0 && s.panes[0].Last < t {
		s.panes = s.panes[sort.Search(len(s.panes), func(i int) bool { return s.panes[i].Last >= t }):]
	}
}

// Add takes an aggregate that has what is needed. The caller then adds its samples to Total, if need be.
func (s *Series) Add(a *Aggregate) {
	s.added = a.Last.T
	if n := len(s.Aggregates); a.First.T <= s.open && !s.histograms && !(s.Needs&Rising != 0 && a.First.F < s.Aggregates[n-1].Last.F) {
		s.Aggregates[n-1].Append(a)
		return
	}
	s.begin(a)
}

func (s *Series) begin(a *Aggregate) {
	s.Aggregates = append(s.Aggregates, *a)
	s.open = s.panes[0].Last
	if s.Needs&Sum != 0 {
		if len(s.Sums) == cap(s.Sums) {
			s.Sums = append(s.Sums, summary.State{})
		}
		s.Sums = s.Sums[:len(s.Aggregates)]
		s.Total().Reset(s.Needs.kind())
	}
}

func (n Needs) kind() summary.Kind {
	if n&Squares != 0 {
		return summary.Moments
	}
	return summary.Sum
}

// Total is the exact sum of the last aggregate.
func (s *Series) Total() *summary.State { return &s.Sums[len(s.Sums)-1] }

// AddPoints takes the wanted ones of some samples, which are in order.
func (s *Series) AddPoints(points []promql.FPoint) {
	for len(points) > 0 {
		p, ok := s.Pane(points[0].T)
		if !ok {
			return
		}
		if points[0].T < p.First {
			points = points[sort.Search(len(points), func(i int) bool { return points[i].T >= p.First }):]
		} else if s.skips(points[0].F) {
			points = points[1:]
		} else {
			points = points[s.addRun(points, p.Last):]
		}
	}
}

func (s *Series) skips(f float64) bool { return value.IsStaleNaN(f) && s.Needs&Markers == 0 }

// addRun adds as many points as go into one aggregate, and counts them.
func (s *Series) addRun(points []promql.FPoint, through int64) int {
	rising := s.Needs&Rising != 0
	a := aggregateOfNumbers(points, through, rising)
	for _, p := range points[a.Count:] {
		if p.T > through || s.skips(p.F) || rising && p.F < a.Last.F {
			break
		}
		a.Append(&Aggregate{First: p, Last: p, Min: p.F, Max: p.F, Count: 1})
	}
	s.Add(&a)
	if s.Needs&Sum != 0 {
		s.Total().AddPoints(points[:a.Count])
	}
	return int(a.Count)
}

// aggregateOfNumbers covers the first point, and goes on until it meets a NaN or, if they must be rising, a fall.
func aggregateOfNumbers(points []promql.FPoint, through int64, rising bool) Aggregate {
	last := points[0].F
	least := last
	greatest := last
	var rises, falls int32
	n := 1
	for ; n < len(points) && points[n].T <= through; n++ {
		f := points[n].F
		if f > last {
			rises++
			if f > greatest {
				greatest = f
			}
		} else if f < last && !rising {
			falls++
			if f < least {
				least = f
			}
		} else if f != last {
			break
		}
		last = f
	}
	return Aggregate{First: points[0], Last: points[n-1], Min: least, Max: greatest, Count: int32(n), Resets: falls, Changes: rises + falls}
}
