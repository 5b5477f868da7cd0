package verify

import (
	"errors"
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// shiftRanks returns the query with a quantile's rank moved down, and up. The certificate does not
// say which of several came from the sketch, so each has its turn.
func shiftRanks(query string, by float64) (shifted []string, err error) {
	expr, err := engine.Parse(query)
	if err != nil {
		return nil, err
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if a, ok := node.(*parser.AggregateExpr); ok && a.Op == parser.QUANTILE {
			if rank, ok := engine.Unwrap(a.Param).(*parser.NumberLiteral); ok {
				asked := rank.Val
				for _, rank.Val = range []float64{max(0, asked-by), min(1, asked+by)} {
					shifted = append(shifted, engine.Print(expr))
				}
				rank.Val = asked
			}
		}
		return nil
	})
	if shifted == nil {
		return nil, errors.New("the answer has a bound on rank, but the query shows no quantile; write out the recording rule that has it")
	}
	return shifted, nil
}

// betweenEnds reports whether the summary lies within the exact answers. Where a threshold has
// removed an end, that side is open.
func (p point) betweenEnds() bool {
	got := numbers(p.summary)
	want := numbers(p.exact)
	if len(got) != 1 || len(want) != 1 {
		return false
	}
	lo := want[0]
	hi := want[0]
	open := false
	for _, end := range p.ends {
		if v := numbers(end); len(v) == 1 {
			lo = min(lo, v[0])
			hi = max(hi, v[0])
		} else {
			open = true
		}
	}
	slack := rounding * math.Abs(want[0])
	highEnough := got[0] >= lo-slack || open && lo == want[0]
	lowEnough := got[0] <= hi+slack || open && hi == want[0]
	return highEnough && lowEnough
}
