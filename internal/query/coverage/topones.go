package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"

	"vouch/internal/promql/engine"
)

// A topk or bottomk is judged as a max at the steps at which it takes one series of each group; see asone.go.
// Its k may be any scalar, so those steps can depend on samples.

// TopOnes has those steps for the rankings whose k is computed, by their places in the query. Each is a run with no pattern.
type TopOnes map[posrange.PositionRange][]Withheld

// mostComputedKs bounds the evaluations for one query. Any further k is taken to be 1.
const mostComputedKs = 8

// FindTopOnes evaluates each computed k of a resolved expression that bears on coverage, as a vector.
func FindTopOnes(expr parser.Expr, g engine.Grid, evaluate func(k parser.Expr, g engine.Grid) (promql.Matrix, error)) (ones TopOnes, err error) {
	climber{
		leaf:  func(e parser.Expr, _ engine.Grid) ([]Withheld, bool) { return nil, judged(e) },
		asOne: func(*parser.AggregateExpr, engine.Grid) []Withheld { return nil },
		ones: func(ranking *parser.AggregateExpr, g engine.Grid) []Withheld {
			if ones == nil {
				ones = TopOnes{}
			}
			runs := allOf(g)
			if len(ones) < mostComputedKs && err == nil {
				var k promql.Matrix
				k, err = evaluate(&parser.Call{Func: parser.Functions["vector"], Args: parser.Expressions{ranking.Param}}, g)
				runs = stepsOfOne(k, g)
			}
			ones[ranking.PosRange] = runs
			return runs
		},
	}.climb(expr, g)
	return ones, err
}

// HasComputedK is false if FindTopOnes can have nothing to do.
func HasComputedK(expr parser.Expr) bool {
	if ranking := rankingOf(expr); ranking != nil && literalK(ranking) == nil {
		return true
	} else if judged(expr) {
		return false
	}
	return slices.ContainsFunc(children(expr), HasComputedK)
}

func (t TopOnes) of(ranking *parser.AggregateExpr, _ engine.Grid) []Withheld {
	return t[ranking.PosRange]
}

// rankingOf returns nil unless e is a topk or a bottomk.
func rankingOf(e parser.Expr) *parser.AggregateExpr {
	if a, ok := e.(*parser.AggregateExpr); ok && (a.Op == parser.TOPK || a.Op == parser.BOTTOMK) {
		return a
	}
	return nil
}

func literalK(ranking *parser.AggregateExpr) *parser.NumberLiteral {
	k, _ := engine.Unwrap(ranking.Param).(*parser.NumberLiteral)
	return k
}

// takesOne rounds k down, as the engine does.
func takesOne(k float64) bool { return 1 <= k && k < 2 }

func allOf(g engine.Grid) []Withheld { return []Withheld{{From: g.Start, To: g.At(g.Len() - 1)}} }

// AlwaysOne stands for a k that cannot be evaluated.
func AlwaysOne(g engine.Grid) promql.Matrix {
	points := make([]promql.FPoint, g.Len())
	for i := range points {
		points[i] = promql.FPoint{T: g.At(i), F: 1}
	}
	return promql.Matrix{{Floats: points}}
}

func stepsOfOne(k promql.Matrix, g engine.Grid) (runs []Withheld) {
	for _, s := range k {
		for _, p := range s.Floats {
			if takesOne(p.F) {
				runs = append(runs, Withheld{From: p.T, To: p.T})
			}
		}
	}
	return joinRuns(runs, g.Step)
}

// climbRanking is climb for a topk or a bottomk in a client's query.
func (c climber) climbRanking(ranking *parser.AggregateExpr, g engine.Grid) []Withheld {
	var ones []Withheld
	if k := literalK(ranking); k == nil {
		ones = c.ones(ranking, g)
	} else if takesOne(k.Val) {
		return c.climb(asExtreme(ranking), g)
	}
	if len(ones) == 0 {
		return c.climbFrom(children(ranking), ranking, g)
	}
	found := during(c.climb(asExtreme(ranking), g), ones)
	if others := stepsBesides(ones, g); len(others) > 0 {
		found = append(found, during(c.climbFrom([]parser.Expr{ranking.Expr}, ranking, g), others)...)
	}
	return append(found, c.climbFrom([]parser.Expr{ranking.Param}, ranking, g)...)
}

// stepsBesides returns the runs of g's steps that lie outside some others, which are in order.
func stepsBesides(runs []Withheld, g engine.Grid) (others []Withheld) {
	next, step := g.Start, max(g.Step, 1)
	for _, run := range runs {
		if next < run.From {
			others = append(others, Withheld{From: next, To: run.From - step})
		}
		next = run.To + step
	}
	if last := g.At(g.Len() - 1); next <= last {
		others = append(others, Withheld{From: next, To: last})
	}
	return others
}

// during narrows what is withheld to some runs of steps. If that would make a crowd of pieces, it narrows nothing.
func during(withheld, runs []Withheld) (pieces []Withheld) {
	if len(withheld)*len(runs) > maxFollowed {
		return withheld
	}
	for _, w := range withheld {
		for _, run := range runs {
			piece := w
			if piece.From, piece.To = max(w.From, run.From), min(w.To, run.To); piece.From <= piece.To {
				pieces = append(pieces, piece)
			}
		}
	}
	return pieces
}
