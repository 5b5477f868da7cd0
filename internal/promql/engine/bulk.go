package engine

import (
	"cmp"
	"context"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// A native histogram takes a hundred times the memory of a float, and nothing says beforehand which series have them. So they
// are weighed as the stock engine reads them, and the bound of cost.go is raised before it has made results of them.

// A bulk bounds the bytes of a node's histograms.
type bulk struct {
	series  float64 // that have any
	largest float64
	full    float64 // at a step at which every series has one
	mean    float64 // at a step, on average. Pods that come and go each have only some steps
	// Of a selector only:
	window, read float64 // the most that one series has in a window, and all its samples
}

// bareHistogram is the size of one whose buckets the query does not need.
var bareHistogram = float64(new(histogram.FloatHistogram).Size())

func (b bulk) times(factor float64) bulk {
	return bulk{b.series, b.largest * factor, b.full * factor, b.mean * factor, b.window * factor, b.read * factor}
}

func (b bulk) exceeds(o bulk) bool {
	return b.largest > o.largest || b.full > o.full || b.mean > o.mean || b.window > o.window || b.read > o.read
}

// withoutBuckets is for a selector under histogram_count and its like.
func (b bulk) withoutBuckets() bulk {
	if b.series == 0 {
		return b
	}
	return b.times(min(1, bareHistogram*b.series/b.full))
}

// everywhere is for results that may be repeated at steps at which their operand had none.
func (b bulk) everywhere() bulk {
	return bulk{series: b.series, largest: b.largest, full: b.full, mean: b.full}
}

// inSeries bounds so many results, each of which may have the buckets of several operands.
func (b bulk) inSeries(n float64) bulk {
	most := 2 * n * b.largest
	return bulk{series: min(b.series, n), largest: min(b.full, 2*b.largest), full: min(b.full, most), mean: min(b.mean, most)}
}

func (b bulk) plus(o bulk) bulk {
	return bulk{series: b.series + o.series, largest: max(b.largest, o.largest), full: b.full + o.full, mean: b.mean + o.mean}
}

// binaryBulk is that of an operator on two vectors, of which the first gives the results their labels.
func binaryBulk(b *parser.BinaryExpr, many, one shape) bulk {
	switch {
	case b.Op == parser.LOR || b.VectorMatching.FillValues.LHS != nil || b.VectorMatching.FillValues.RHS != nil:
		return many.bulk.plus(one.bulk).everywhere()
	case one.bulk.series == 0:
		return many.bulk
	case b.VectorMatching.Card != parser.CardOneToOne: // Each series may get a copy of the other side's.
		copies := many.series * one.bulk.largest
		one.bulk = bulk{series: many.series, largest: one.bulk.largest, full: copies, mean: copies}
	}
	if one.bulk.mean > many.bulk.mean {
		return one.bulk
	}
	return many.bulk
}

// givesOnlyFloats knows the functions that are usual on histograms. Taking any other to give histograms is the safe mistake.
func givesOnlyFloats(function string) bool {
	switch function {
	case "count_over_time", "present_over_time", "changes", "resets", "timestamp", "absent", "absent_over_time":
		return true
	}
	return strings.HasPrefix(function, "histogram_")
}

// A weighedSeries is one of a placeholder's that has histograms.
type weighedSeries struct {
	storage.Series
	bulk bulk
}

func weigh(s storage.Series, points []promql.HPoint, g Grid) weighedSeries {
	b := bulk{series: 1}
	for _, p := range points {
		size := float64(p.H.Size())
		b.largest, b.mean = max(b.largest, size), b.mean+size/float64(max(1, g.Len()))
	}
	b.full = b.largest
	return weighedSeries{s, b}
}

// A HistogramTeller is an iterator that knows whether its series has any. Those that have none are read without being weighed.
type HistogramTeller interface{ HasHistograms() bool }

// MayHaveHistograms is true of an iterator that does not tell.
func MayHaveHistograms(it chunkenc.Iterator) bool {
	teller, tells := it.(HistogramTeller)
	return !tells || teller.HasHistograms()
}

// A scale weighs the histograms of one selector's raw series.
type scale struct {
	cost     *runCost
	ctx      context.Context
	selector selectorKey
	reach    int64   // for how long after its time a sample is in results
	step     int64   // between those
	span     float64 // from the first of them to a step after the last

	seen, paid bulk
}

func (r *runCost) newScale(ctx context.Context, selector selectorKey, hints *storage.SelectHints) *scale {
	s := &scale{cost: r, ctx: ctx, selector: selector, reach: cmp.Or(hints.Range, r.lookback), step: max(1, hints.Step)}
	s.span = float64(max(0, hints.End-hints.Start-s.reach) + s.step)
	return s
}

// settle raises the run's bound by an eighth more than is needed, so that it does so seldom.
func (s *scale) settle() {
	if r := s.cost; r.err == nil && s.seen.exceeds(s.paid) {
		s.paid = s.seen.times(9.0 / 8)
		found := r.raw[s.selector]
		found.bulk = s.paid
		r.raw[s.selector] = found
		r.err = r.raise(s.ctx)
	}
}

// A seriesOnScale is a raw series whose histograms are weighed.
type seriesOnScale struct {
	storage.Series
	scale *scale
}

func (s *seriesOnScale) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	w, wasWeighing := reuse.(*weighing)
	if wasWeighing {
		reuse = w.Iterator
	}
	it := s.Series.Iterator(reuse)
	if !MayHaveHistograms(it) {
		return it
	} else if !wasWeighing {
		w = new(weighing)
	}
	*w = weighing{Iterator: it, scale: s.scale}
	return w
}

// A weighing is an iterator that ends, with an error, once the run cannot afford its histograms.
type weighing struct {
	chunkenc.Iterator
	scale *scale

	largest, mean float64 // what the series has added to the scale
	first, last   int64
	window        float64 // the bytes of the samples since windowFrom
	windowFrom    int64
}

func (w *weighing) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	t, h := w.Iterator.AtFloatHistogram(into)
	if w.largest == 0 || t > w.last { // The engine asks for a sample again at each step.
		w.add(t, float64(h.Size()))
	}
	return t, h
}

func (w *weighing) add(t int64, size float64) {
	s, seen := w.scale, &w.scale.seen
	if w.largest == 0 {
		w.first, w.windowFrom = t, t
		seen.series++
	} else if t-w.windowFrom > s.reach {
		w.window, w.windowFrom = 0, t
	}
	largest := max(w.largest, size)
	mean := largest * min(1, float64(t-w.first+s.reach+s.step)/s.span)
	w.window += size
	seen.full, seen.mean, seen.read = seen.full+largest-w.largest, seen.mean+mean-w.mean, seen.read+size
	seen.largest, seen.window = max(seen.largest, size), max(seen.window, w.window)
	w.largest, w.mean, w.last = largest, mean, t
	s.settle()
}

func (w *weighing) Next() chunkenc.ValueType {
	if w.scale.cost.err != nil {
		return chunkenc.ValNone
	}
	return w.Iterator.Next()
}

func (w *weighing) Seek(t int64) chunkenc.ValueType {
	if w.scale.cost.err != nil {
		return chunkenc.ValNone
	}
	return w.Iterator.Seek(t)
}

func (w *weighing) Err() error { return cmp.Or(w.scale.cost.err, w.Iterator.Err()) }
