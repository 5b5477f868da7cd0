package results

import (
	"math"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
)

// A Bound is what a sketch's error comes to at one step, for any request.
type Bound struct {
	relative, rank float64
	risk           float64 // the chance that they do not hold
}

// Include takes in what only a group's own state can tell.
func (b *Bound) Include(h *plan.Placeholder, s *summary.State) {
	if h.Op == parser.QUANTILE {
		rank := s.RankBound(h.Rank)
		b.rank = max(b.rank, rank)
		if math.IsInf(rank, 1) && !spansItsMiddle(s.Quantile(h.Rank)) {
			b.relative = math.Inf(1)
		}
	} else if s.Estimated() {
		b.risk += summary.DistinctRisk
	}
}

// spansItsMiddle reports whether all that operators make of an interval's middle lies between what they make of its ends.
// A NaN is on no side of a threshold, and arithmetic makes NaNs of infinities.
func spansItsMiddle(_, lo, hi float64) bool {
	if math.IsNaN(lo) || math.IsNaN(hi) {
		return math.IsNaN(lo) && math.IsNaN(hi)
	}
	return !math.IsInf(lo, -1) || !math.IsInf(hi, 1)
}

// Widest returns the widest of the steps' errors. Their risks add up, since the certificate speaks
// of every value at once.
func Widest(steps []Bound, preferred certificate.ErrorKind) certificate.Bound {
	var all Bound
	for _, s := range steps {
		all.risk += s.risk
		if s.relative > 0 {
			all.relative = max(all.relative, s.relative)
			all.rank = max(all.rank, s.rank)
		}
	}
	if all == (Bound{}) {
		return certificate.NoError
	}
	b := certificate.Bound{Kind: certificate.Relative, Bound: all.relative, Confidence: max(0, 1-all.risk)}
	if preferred == certificate.Rank && all.rank > 0 {
		b.Kind = certificate.Rank
		b.Bound = all.rank
	}
	return b
}

// Widen raises each step's bounds to cover the chance that the truth is other rather than answer.
// A point that only one of them has fell on both sides of a threshold, and has no bound of either
// kind. Nor has one that differs after a comparison with bool.
func Widen(bounds []Bound, g engine.Grid, answer, other promql.Matrix, boolean bool) {
	type key struct {
		series string
		t      int64
	}
	step := func(t int64) *Bound { return &bounds[(t-g.Start)/max(g.Step, 1)] }
	lose := func(t int64) { step(t).relative, step(t).rank = math.Inf(1), math.Inf(1) }
	left := map[key]float64{}
	for _, s := range answer {
		series := string(s.Metric.Bytes(nil))
		for _, p := range s.Floats {
			left[key{series, p.T}] = p.F
		}
	}
	for _, s := range other {
		series := string(s.Metric.Bytes(nil))
		for _, p := range s.Floats {
			v, ok := left[key{series, p.T}]
			delete(left, key{series, p.T})
			off := relativeError(v, p.F)
			gap := v - p.F
			if !ok || off > 0 && (boolean || math.IsNaN(gap) || math.IsInf(gap, 0)) {
				lose(p.T)
			}
			step(p.T).relative = max(step(p.T).relative, off)
		}
	}
	for k := range left {
		lose(k.t)
	}
}

// relativeError bounds |v-x|/|x| for every x between v and end.
func relativeError(v, end float64) float64 {
	const rounding = 1 + 1e-9
	if v == end || math.IsNaN(v) && math.IsNaN(end) {
		return 0
	}
	if ratio := v / end; ratio > 0 && !math.IsInf(end, 0) {
		return math.Abs(ratio-1)*rounding + 0x1p-52
	}
	return math.Inf(1)
}
