package overlay

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/plan"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/rulebook"
)

// many is a power of two, which changes no quotient of totals, even in its last bit.
const many = 1 << 20

// Scaled returns the expression that a reading evaluates in place of a query's, or nil if that is the query's own.
//
// For Survivors, each producer is counted many times. A mean, a ratio, a quantile or an extreme stays as it is, and
// a total is no longer too low merely because some of its hosts are left out. Fuller and Emptied do the like with time.
//
// The turnout, which may be nil, is for Survivors, and comes from [Turnout.For]. The rules are those that the expression reads, or nil.
func Scaled(r reading.Reading, expr parser.Expr, rules *rulebook.Query, producerLabel string, turnout *Turnout) parser.Expr {
	switch r.Kind {
	case reading.Survivors:
		room := 0
		if turnout != nil {
			room = roomForFactors
		}
		for ; ; room /= 2 { // Until it can be parsed.
			scaled := replace(expr, func(e parser.Node) bool { return addsUpProducers(e, producerLabel) }, func(total parser.Expr) parser.Expr {
				return times(turnout.madeUp(total.(*parser.AggregateExpr), rules, producerLabel, room), many)
			})
			if room == 0 || isParsable(scaled) {
				return scaled
			}
		}
	case reading.Fuller:
		return replace(expr, function.GrowsWithWindow.In, func(e parser.Expr) parser.Expr { return times(e, many) })
	case reading.Emptied:
		return replace(expr, function.GrowsWithWindow.In, func(e parser.Expr) parser.Expr { return times(e, 0) })
	}
	return nil
}

func isParsable(e parser.Expr) bool {
	_, err := engine.ParseCost(engine.Print(e))
	return err == nil
}

func replace(expr parser.Expr, such func(parser.Node) bool, with func(parser.Expr) parser.Expr) parser.Expr {
	var visit func(*parser.Expr)
	visit = func(e *parser.Expr) {
		engine.EachChild(*e, visit)
		if such(*e) {
			*e = with(*e)
		}
	}
	expr = engine.Clone(expr)
	visit(&expr)
	return expr
}

func times(e parser.Expr, factor float64) parser.Expr {
	return &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.MUL, LHS: e, RHS: &parser.NumberLiteral{Val: factor}}}
}

// HasOneWindow reports whether all selectors read the same time, for their values. Only then does a hole take the same share of each.
func HasOneWindow(expr parser.Expr) bool {
	windows := map[[2]time.Duration]bool{}
	plain := true
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		s, ok := n.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		plain = plain && s.Timestamp == nil && s.StartOrEnd == 0 && !slices.ContainsFunc(path, function.AsksPresence.In)
		offset := s.OriginalOffset
		var width time.Duration
		for _, above := range path {
			switch above := above.(type) {
			case *parser.MatrixSelector:
				width += above.Range
			case *parser.SubqueryExpr:
				width += above.Range
				offset += above.OriginalOffset
			}
		}
		windows[[2]time.Duration{offset, width}] = true
		return nil
	})
	return plain && len(windows) == 1
}

// IsOfOneScrape reports whether each result is computed from what one producer had at the step itself.
func IsOfOneScrape(expr parser.Expr, producerLabel string) bool {
	present := true
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		switch n := n.(type) {
		case *parser.MatrixSelector, *parser.SubqueryExpr:
			present = false
		case *parser.VectorSelector:
			present = present && n.OriginalOffset == 0 && n.Timestamp == nil && n.StartOrEnd == 0
		}
		return nil
	})
	return present && plan.Local(expr, producerLabel)
}

func addsUpProducers(e parser.Node, producerLabel string) bool {
	total, ok := e.(*parser.AggregateExpr)
	if !ok || !slices.Contains([]parser.ItemType{parser.SUM, parser.COUNT, parser.COUNT_VALUES}, total.Op) {
		return false
	}
	return perProducer(total.Expr, producerLabel) && !perProducer(total, producerLabel)
}

// perProducer reports whether an expression has results for each producer, even if their values depend on other producers.
func perProducer(e parser.Expr, producerLabel string) (found bool) {
	switch n := e.(type) {
	case *parser.VectorSelector:
		return true
	case *parser.AggregateExpr:
		alone := *n
		alone.Expr = &parser.VectorSelector{}
		return plan.Local(&alone, producerLabel) && perProducer(n.Expr, producerLabel)
	case *parser.BinaryExpr:
		if n.Op == parser.LAND || n.Op == parser.LUNLESS {
			return perProducer(n.LHS, producerLabel)
		}
	}
	engine.EachChild(e, func(child *parser.Expr) { found = found || perProducer(*child, producerLabel) })
	return found && e.Type() != parser.ValueTypeScalar
}
