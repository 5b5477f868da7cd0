package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql/parser"
)

// countedOnce returns Prometheus's sum or mean of some histograms, unless that has an observation twice. Prometheus moves
// fine buckets into a wider zero bucket, and then adds them to a coarser bucket too.
func countedOnce(op parser.ItemType, stock *histogram.FloatHistogram, terms []*histogram.FloatHistogram) *histogram.FloatHistogram {
	if !histogram.IsExponentialSchema(stock.Schema) || op != parser.SUM && op != parser.AVG || len(terms) == 0 {
		return stock
	}
	sum := addWidened(terms)
	if sum == nil {
		return stock
	}
	if op == parser.AVG {
		sum.Div(float64(len(terms)))
	}
	const rounding = 1e-12
	if want := inBuckets(sum); math.Abs(inBuckets(stock)-want) > rounding*math.Abs(want) {
		sum.CounterResetHint = stock.CounterResetHint
		return sum.Compact(0)
	}
	return stock
}

// addWidened gives all terms the same zero bucket, each in its own schema, and then adds them. It returns nil if it cannot.
func addWidened(terms []*histogram.FloatHistogram) *histogram.FloatHistogram {
	widened := make([]*histogram.FloatHistogram, len(terms))
	widest := 0.0
	for i, h := range terms {
		widened[i] = h.Copy()
		widest = max(widest, h.ZeroThreshold)
	}
	slices.SortFunc(widened, func(a, b *histogram.FloatHistogram) int { // Rounding must not depend on the order of series.
		return cmp.Or(cmp.Compare(a.Sum, b.Sum), cmp.Compare(a.Count, b.Count), cmp.Compare(a.ZeroCount, b.ZeroCount),
			slices.Compare(a.PositiveBuckets, b.PositiveBuckets), slices.Compare(a.NegativeBuckets, b.NegativeBuckets), cmp.Compare(a.Schema, b.Schema),
			slices.CompareFunc(a.PositiveSpans, b.PositiveSpans, compareSpans), slices.CompareFunc(a.NegativeSpans, b.NegativeSpans, compareSpans))
	})
	if math.IsNaN(widest) {
		return nil
	}
	for before := -1.0; before < widest; { // A zero bucket grows to the end of any bucket that it cuts.
		before = widest
		for _, h := range widened {
			if _, _, _, err := h.Add(&histogram.FloatHistogram{Schema: h.Schema, ZeroThreshold: widest}); err != nil {
				return nil
			}
			widest = max(widest, h.ZeroThreshold)
		}
	}
	for _, h := range widened[1:] {
		if _, _, _, err := widened[0].Add(h); err != nil {
			return nil
		}
	}
	return widened[0]
}

func compareSpans(a, b histogram.Span) int {
	return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Length, b.Length))
}

func inBuckets(h *histogram.FloatHistogram) (observations float64) {
	for it := h.AllBucketIterator(); it.Next(); {
		observations += it.At().Count
	}
	return observations
}
