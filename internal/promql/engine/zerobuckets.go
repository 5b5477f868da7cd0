package engine

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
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

func addsVectors(b *parser.BinaryExpr) bool {
	adds := b.Op == parser.ADD || b.Op == parser.SUB
	return adds && b.LHS.Type() == parser.ValueTypeVector && b.RHS.Type() == parser.ValueTypeVector
}

// mayMiscount reports whether both operands have histograms, and those differ in their zero buckets and in their schemas.
func mayMiscount(operands [2]promql.Matrix) bool {
	var first *histogram.FloatHistogram
	thresholdsDiffer, schemasDiffer := false, false
	for _, m := range operands {
		if !hasHistograms(m) {
			return false
		}
		for _, s := range m {
			for _, p := range s.Histograms {
				first = cmp.Or(first, p.H)
				thresholdsDiffer, schemasDiffer = thresholdsDiffer || p.H.ZeroThreshold != first.ZeroThreshold, schemasDiffer || p.H.Schema != first.Schema
			}
		}
	}
	return thresholdsDiffer && schemasDiffer
}

// addUnlike is the stock engine's + or -, with each observation counted once. To learn which histograms that has paired,
// it is also given their numbers to add, the left one's in the upper bits.
func (ev *evaluation) addUnlike(b *parser.BinaryExpr, operands [2]promql.Matrix, g Grid) (promql.Matrix, error) {
	run := func(op parser.ItemType, operands [2]promql.Matrix) (promql.Matrix, error) {
		e := withOperands(b, operands, g)
		e.Op = op
		if err := ev.substituteWithin(e, g); err != nil {
			return nil, err
		}
		v, recycle, err := ev.run(e, g)
		if err != nil {
			return nil, err
		}
		ev.borrowed = append(ev.borrowed, recycle)
		return ToMatrix(v), nil
	}
	results, err := run(b.Op, operands)
	if err != nil {
		return nil, err
	}
	const base = 1 << 26 // It is more than an evaluation may have samples, and its square is a whole float.
	left, lefts := numbered(operands[0], base)
	right, rights := numbered(operands[1], 1)
	pairs, err := run(parser.ADD, [2]promql.Matrix{left, right})
	if err != nil {
		return nil, err
	}
	pairsOf := map[string][]promql.FPoint{}
	for _, s := range pairs {
		pairsOf[s.Metric.String()] = s.Floats
	}
	for _, s := range results {
		own := pairsOf[s.Metric.String()]
		for i, p := range s.Histograms {
			at, found := slices.BinarySearchFunc(own, p.T, func(pair promql.FPoint, t int64) int { return cmp.Compare(pair.T, t) })
			if !found {
				return nil, fmt.Errorf("the sum %s has a histogram that no two were added for", s.Metric)
			}
			pair := int64(own[at].F)
			terms := []*histogram.FloatHistogram{lefts[pair/base], rights[pair%base]}
			if b.Op == parser.SUB {
				terms[1] = terms[1].Copy().Mul(-1)
			}
			s.Histograms[i].H = countedOnce(parser.SUM, p.H, terms)
		}
	}
	return append(promql.Matrix{}, results...), ev.ctx.Err()
}

// numbered returns the series with each histogram's place in a list, times a factor, in its stead. Their floats are left out.
func numbered(m promql.Matrix, factor float64) (places promql.Matrix, all []*histogram.FloatHistogram) {
	for _, s := range m {
		own := promql.Series{Metric: s.Metric}
		for _, p := range s.Histograms {
			own.Floats, all = append(own.Floats, promql.FPoint{T: p.T, F: factor * float64(len(all))}), append(all, p.H)
		}
		if own.Floats != nil {
			places = append(places, own)
		}
	}
	return places, all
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
