package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// Recorded is the label of a matcher that marks a selector on a recorded name, whose series are in no catalog.
// It is not UTF-8, so no series or query has it.
const Recorded = "\xferecorded"

// IsOperand reports whether coverage is judged on the results of e, when nothing above it is.
func IsOperand(e parser.Expr) bool { return judged(e) }

// Follow returns the results of a resolved expression on g that are computed from what leaf withholds of the nodes
// that it takes. With latest, only the last step of a subquery counts.
func Follow(expr parser.Expr, g engine.Grid, latest bool, leaf func(parser.Expr, engine.Grid) (_ []Withheld, taken bool)) []Withheld {
	return joinRuns(climber{leaf: leaf, latest: latest}.climb(expr, g), g.Step)
}

// FollowForClients is Follow for a query that is no alerting rule's. It has leaf take topk(1, ...) as a max, and
// asOne judge the other aggregations that the query does not have. Such a one has the position of its operand.
func FollowForClients(expr parser.Expr, g engine.Grid, ones TopOnes, leaf func(parser.Expr, engine.Grid) (_ []Withheld, taken bool),
	asOne func(*parser.AggregateExpr, engine.Grid) []Withheld) []Withheld {
	return joinRuns(climber{leaf: leaf, asOne: asOne, ones: ones.of}.climb(expr, g), g.Step)
}

// ForPeople returns one entry for each run of a group's steps, whether or not its producers are down at some.
func ForPeople(withheld []Withheld, step int64) []Withheld {
	if !slices.ContainsFunc(withheld, func(w Withheld) bool { return w.Down }) {
		return withheld
	}
	plain := slices.Clone(withheld)
	for i := range plain {
		plain[i].Down = false
	}
	return joinRuns(plain, step)
}

// AtSteps turns spans of the times at which a selector's window ends into the steps of g at which it does.
func AtSteps(ends []Withheld, s *parser.VectorSelector, g engine.Grid) (steps []Withheld) {
	var reader source
	reader.shift(s.OriginalOffset.Milliseconds(), s.Timestamp)
	for _, w := range ends {
		span := reader.steps(batch.Span{From: w.From - 1, To: w.To})
		if first, last := stepsIn(g, span.From, span.To); first <= last {
			w.From, w.To = g.At(first), g.At(last)
			steps = append(steps, w)
		}
	}
	return steps
}

// joinRuns makes one of the spans of a group that overlap or adjoin.
func joinRuns(all []Withheld, step int64) (joined []Withheld) {
	slices.SortFunc(all, byGroup)
	for _, w := range all {
		if n := len(joined) - 1; n >= 0 && sameGroup(joined[n], w) && w.From <= joined[n].To+step {
			joined[n].To = max(joined[n].To, w.To)
			joined[n].Coverage = min(joined[n].Coverage, w.Coverage)
			joined[n].takeIn(w)
		} else {
			joined = append(joined, w)
		}
	}
	return joined
}
