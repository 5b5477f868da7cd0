// Package fill merges the shards' blocks into the value of one of a query's placeholders.
package fill

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/query/forms"
	"vouch/internal/query/results"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/block"
)

// A Value is that of a placeholder.
type Value struct {
	Name        string
	Steps       int // that have been merged
	Series      promql.Matrix
	Lows, Highs promql.Matrix   // of a sketch
	Bounds      []results.Bound // likewise, by step, and not yet with relative errors
	// HistogramBytes is the part of what has been charged for it that its histograms take.
	HistogramBytes int64

	bytes int64 // of the rest
}

const (
	pointBytes  = 16
	seriesBytes = 96       // beside its labels and points
	uncharged   = 64 << 10 // at most, within a step
	groupBytes  = 160      // in the merger, beside what a state has of histograms and sketches
)

// An Exchange changes some groups' states after they are merged, as a rule's reading does.
type Exchange interface {
	Groups(yield func(key string) bool)
	// Apply reports whether it could.
	Apply(step int, stateOf func(key string) *summary.State) bool
}

// A Job fills one placeholder.
type Job struct {
	Placeholder *plan.Placeholder
	Grid        engine.Grid
	Responses   []slabs.ReadResponse // for it and its siblings
	Lists       *forms.Lists         // of the query
	Exchange    Exchange             // or nil
	Merger      *block.Merger
	// If the summaries cannot give the value, these are told why.
	Evidence *certificate.Evidence
	Part     *certificate.Part
}

// ErrCheck means that the evidence now holds a reason not to use summaries.
var ErrCheck = errors.New("a check failed")

// Run merges step by step, and charges the context's meter.
func (j *Job) Run(ctx *meter.Context) (Value, error) {
	h := j.Placeholder
	part := j.Part
	g := j.Grid
	f, m, n := Value{Name: h.Name}, j.Merger, g.Len()
	if forms.IsSketch(h) {
		f.Bounds = make([]results.Bound, n)
	}
	if !j.addBlocks() {
		return f, ErrCheck
	}
	if j.Exchange != nil {
		for key := range j.Exchange.Groups {
			m.Group(key)
		}
	}
	series := make([]int32, m.Len()) // for each of the merger's groups once it has a point: its position, plus one
	var charged int64
	charge := func(work int) error {
		more := f.bytes + f.HistogramBytes - charged
		charged += more
		return cmp.Or(ctx.Err(), ctx.Meter.Charge(ctx, meter.Cost{Bytes: more, Work: int64(work)}))
	}
	f.bytes = groupBytes * int64(m.Len())
	for step := range n {
		if err := charge(m.Len()); err != nil {
			return f, err
		}
		states, err := m.Step(step)
		part.Failed = err != nil
		if part.Failed {
			return f, ErrCheck
		}
		if j.Exchange != nil && !j.Exchange.Apply(step, func(key string) *summary.State { return &states[m.Group(key)] }) {
			j.Evidence.Inexact = "the summaries cannot do without the missing producers"
			return f, ErrCheck
		}
		losing := losers(h, states)
		for i := range states {
			state := &states[i]
			part.Unnamed = h.Op == 0 && state.Count() > 1
			if part.Unnamed {
				return f, ErrCheck
			}
			if state.Empty() || losing(state) {
				continue
			}
			if series[i] == 0 {
				l, ok := cells.LabelsOf(m.Key(i))
				part.Unnamed = !ok
				if !ok {
					return f, ErrCheck
				}
				f.addSeries(l)
				series[i] = int32(len(f.Series))
			}
			if !f.addPoint(h, int(series[i]-1), moment{g.At(step), step, n}, state) {
				j.Evidence.Inexact = "a group has samples that the engine treats specially, such as histograms among floats"
				return f, ErrCheck
			}
			if f.Bounds != nil {
				f.Bounds[step].Include(h, state)
			}
			if f.bytes+f.HistogramBytes-charged > uncharged {
				if err := charge(0); err != nil {
					return f, err
				}
			}
		}
		f.Steps++
	}
	if err := charge(0); err != nil {
		return f, err
	}
	ctx.Meter.Refund(groupBytes * int64(len(series)))
	for _, m := range []promql.Matrix{f.Series, f.Lows, f.Highs} { // Every server must list them alike.
		slices.SortFunc(m, func(x, y promql.Series) int { return labels.Compare(x.Metric, y.Metric) })
	}
	return f, nil
}

// addBlocks gives the merger the responses. If it reports false, the evidence says why.
func (j *Job) addBlocks() (ok bool) {
	h := j.Placeholder
	part := j.Part
	lists := j.Lists
	var regroup func(key string) (string, bool)
	if h.Apart != nil { // The groups were kept apart by some labels, so that the query's lists can pick among them.
		regroup = func(key string) (string, bool) {
			l, named := cells.LabelsOf(key)
			part.Unnamed = part.Unnamed || !named
			return cells.Key(h.Regroup.Group(l)), lists.Picks(l, h.Apart)
		}
	}
	j.Merger.Reset(h.Part.Merge.Kind, j.Grid)
	for i := range j.Responses {
		for _, b := range j.Responses[i].Blocks {
			part.Failed = part.Failed || j.Merger.Add(b, regroup) != nil
		}
	}
	return !part.Failed && !part.Unnamed
}

// losers returns a test for the series that topk or bottomk is sure to pass over at this step, so
// that a thousand hosts need not be named and sorted to show five.
func losers(h *plan.Placeholder, states []summary.State) func(*summary.State) bool {
	score := func(s *summary.State) float64 {
		v, hist := s.Value()
		if hist != nil {
			return math.NaN()
		} else if h.Lowest {
			return -v
		}
		return v
	}
	var best []float64 // ascending, from the runner-up
	for i := 0; h.Best > 0 && i < len(states); i++ {
		if v := score(&states[i]); !math.IsNaN(v) && (len(best) <= h.Best || v > best[0]) {
			at, _ := slices.BinarySearch(best, v)
			best = slices.Insert(best, at, v)
			best = best[max(0, len(best)-h.Best-1):]
		}
	}
	// Who wins a tie for the last place depends on all that the engine has met, losers included.
	if len(best) <= h.Best || best[0] == best[1] {
		return func(*summary.State) bool { return false }
	}
	return func(s *summary.State) bool { return score(s) <= best[0] }
}

// A moment is the step in hand.
type moment struct {
	t           int64
	step, steps int
}

// add appends a point, and counts the memory that this takes. A series that is there from the first step mostly stays to the last.
// One that comes later may live for minutes in a graph of hours, so its room grows with it.
func add[P promql.FPoint | promql.HPoint](f *Value, points []P, p P, at moment) []P {
	if had := len(points); had == cap(points) {
		more := max(8, had)
		if at.step == 0 {
			more = 256
		}
		points = append(make([]P, 0, had+min(more, at.steps-at.step)), points...)
		f.bytes += pointBytes * int64(cap(points)-had)
	}
	return append(points, p)
}

func (f *Value) addSeries(l labels.Labels) {
	f.Series = append(f.Series, promql.Series{Metric: l})
	f.bytes += seriesBytes + int64(l.ByteSize())
	if f.Bounds != nil {
		f.Lows, f.Highs = append(f.Lows, promql.Series{Metric: l}), append(f.Highs, promql.Series{Metric: l})
	}
}

func (f *Value) addEnds(series int, at moment, lo, hi float64) {
	f.Lows[series].Floats = add(f, f.Lows[series].Floats, promql.FPoint{T: at.t, F: lo}, at)
	f.Highs[series].Floats = add(f, f.Highs[series].Floats, promql.FPoint{T: at.t, F: hi}, at)
}

// addPoint finishes a group's aggregation. It reports false where the engine would warn, or
// would give a result that depends on the order of series.
func (f *Value) addPoint(h *plan.Placeholder, series int, at moment, s *summary.State) bool {
	var v float64
	var hist *histogram.FloatHistogram
	ok := s.Floats() == s.Count()
	switch {
	case h.Op == 0:
		v, hist = s.Value()
		ok = true
	case h.Part.Merge.Kind == summary.Distinct:
		var lo, hi float64
		v, lo, hi = s.Distinct()
		f.addEnds(series, at, lo, hi)
	case h.Op == parser.COUNT || h.Op == parser.GROUP:
		v = engine.Finish(h.Op, s)
		ok = true
	case !ok && (h.Op == parser.SUM || h.Op == parser.AVG):
		hist, ok = finishHistogram(h, s)
	case !ok:
	case h.Op == parser.STDVAR || h.Op == parser.STDDEV:
		v, ok = s.Variance()
		if h.Op == parser.STDDEV { // It is not ok if no floats could have these moments.
			v = math.Sqrt(v)
		}
	case h.Op == parser.QUANTILE:
		var lo, hi float64
		v, lo, hi = s.Quantile(h.Rank)
		f.addEnds(series, at, lo, hi)
	default:
		v = engine.Finish(h.Op, s)
	}
	out := &f.Series[series]
	if hist != nil {
		out.Histograms = add(f, out.Histograms, promql.HPoint{T: at.t, H: hist}, at)
		f.HistogramBytes += int64(hist.Size())
	} else {
		out.Floats = add(f, out.Floats, promql.FPoint{T: at.t, F: v}, at)
	}
	return ok
}

func finishHistogram(h *plan.Placeholder, s *summary.State) (_ *histogram.FloatHistogram, ok bool) {
	if h.Op == parser.AVG {
		return s.HistogramAvg()
	}
	return s.HistogramSum()
}
