package engine

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
)

// Lag returns how long before a step the newest sample is that an expression reads. That is negative if it reads ahead,
// and 0 if it reads none. A time that an @ fixes counts as long past.
func Lag(expr parser.Expr) int64 {
	const farOff = 1 << 43
	from, to := Span(expr, Grid{Start: farOff, End: farOff}, 0)
	if from > to {
		return 0
	}
	return farOff - to
}

// Shift returns an expression that has, so many milliseconds before any instant, the results that expr has at that instant.
// So `x offset 5m` shifted by 2 minutes is `x offset 3m`. It reports false if it knows of none.
func Shift(expr parser.Expr, by int64) (_ parser.Expr, ok bool) {
	shifted, err := Clone(expr), error(nil)
	if !DependsOnGrid(expr) {
		shifted, err = Resolve(expr, Grid{})
	}
	if err != nil || !shift(&shifted, time.Duration(by)*time.Millisecond, false) {
		return nil, false
	}
	return shifted, Printable(shifted)
}

func shift(place *parser.Expr, by time.Duration, inSubquery bool) (ok bool) {
	switch n := (*place).(type) {
	case *parser.VectorSelector:
		if n.Timestamp == nil {
			n.OriginalOffset -= by
		}
		// In a subquery, `@ end()` moves with the whole expression, and not by what is left to move there.
		return n.OriginalOffsetExpr == nil && (n.StartOrEnd == 0 || !inSubquery)
	case *parser.SubqueryExpr:
		return shiftSubquery(n, by) && (n.StartOrEnd == 0 || !inSubquery)
	case *parser.Call:
		return shiftCall(place, n, by, inSubquery)
	}
	return shiftChildren(*place, by, inSubquery)
}

func shiftChildren(expr parser.Expr, by time.Duration, inSubquery bool) bool {
	ok := true
	EachChild(expr, func(child *parser.Expr) { ok = shift(child, by, inSubquery) && ok })
	return ok
}

// movedWithin returns by how much the samples of a range move. Only those of a subquery can, whose own offset is too short.
func movedWithin(arg parser.Expr, by time.Duration) time.Duration {
	sq, isSubquery := Unwrap(arg).(*parser.SubqueryExpr)
	if !isSubquery || sq.Timestamp != nil || by < 0 {
		return 0
	}
	return by - min(by, max(sq.OriginalOffset, 0))
}

func shiftSubquery(sq *parser.SubqueryExpr, by time.Duration) bool {
	inner := movedWithin(sq, by)
	if sq.Timestamp == nil {
		sq.OriginalOffset -= by - inner
	}
	staysOnItsGrid := inner%cmp.Or(sq.Step, SubqueryStep) == 0
	if !staysOnItsGrid || sq.OriginalOffsetExpr != nil || sq.StepExpr != nil || DependsOnGrid(sq.Expr) {
		return false
	}
	return inner == 0 || shift(&sq.Expr, inner, true)
}

// shiftCall also gives back the time to the functions that take that of their step.
func shiftCall(place *parser.Expr, call *parser.Call, by time.Duration, inSubquery bool) bool {
	var moved time.Duration // of the samples in its range
	var selector *parser.VectorSelector
	if len(call.Args) > 0 {
		moved = movedWithin(call.Args[0], by)
		selector, _ = Unwrap(call.Args[0]).(*parser.VectorSelector)
	}
	if (function.OfGrid | function.Selects).In(call) || !shiftChildren(call, by, inSubquery) {
		return false
	}
	switch isDate := len(call.Args) == 0 && call.Type() == parser.ValueTypeVector; {
	case isDate:
		now := plus(&parser.Call{Func: parser.Functions["time"]}, by)
		call.Args = parser.Expressions{&parser.Call{Func: parser.Functions["vector"], Args: parser.Expressions{now}}}
	case call.Func.Name == "predict_linear":
		call.Args[1] = plus(call.Args[1], by-moved)
	case function.GivesTime.In(call) && function.OfWindow.In(call):
		*place = plus(call, moved)
	case function.ReadsSelector.In(call) && selector != nil:
		return selector.StartOrEnd == 0 // Under timestamp(), an @ overrides the offset.
	case function.GivesTime.In(call):
		*place = plus(call, by)
	}
	return true
}

func plus(expr parser.Expr, d time.Duration) parser.Expr {
	if number, isNumber := expr.(*parser.NumberLiteral); isNumber { // Summaries need a constant there.
		return &parser.NumberLiteral{Val: number.Val + d.Seconds()}
	} else if d == 0 {
		return expr
	}
	return &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.ADD, LHS: &parser.ParenExpr{Expr: expr}, RHS: &parser.NumberLiteral{Val: d.Seconds()}}}
}
