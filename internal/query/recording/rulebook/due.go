package rulebook

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// AsDue returns an alerting rule's query so that each step reads only what had been recorded when it was due, which is an offset after its time.
// So a step has the same value whenever it is evaluated. With a name whose delay is 90 s longer than that offset, `r` becomes `r offset 90s`,
// and `r[5m]` becomes `r[210s] offset 90s`.
func (b *Book) AsDue(text string, offset int64) string {
	if b.longestDelay <= offset {
		return text
	}
	expr, err := engine.Parse(text)
	if err == nil && !engine.DependsOnGrid(expr) {
		expr, err = engine.Resolve(expr, engine.Grid{})
	}
	if err != nil {
		return text // Its steps will say so.
	}
	hidden := b.unrecorded(expr, offset)
	if len(hidden) == 0 {
		return text
	}
	hidden.leaveOut(&expr)
	if !engine.Printable(expr) {
		return text
	}
	return engine.Print(expr)
}

// unrecorded has, for some selectors, how much of the end of what they read is not recorded yet.
type unrecorded map[*parser.VectorSelector]time.Duration

// unrecorded goes by the slowest of the rules that a selector reads, as a recording rule does.
func (b *Book) unrecorded(expr parser.Expr, offset int64) unrecorded {
	found := unrecorded{}
	EachSelector(expr, engine.Grid{}, func(s Site) {
		at := s.lag()
		if s.Info || at.Until != 0 || engine.TakesAnyName(s.Matchers) {
			return
		}
		for _, n := range b.index.match(s.Matchers) {
			if short := time.Duration(n.rule.Delay()-offset-at.Near) * time.Millisecond; n.rule.Delay() > offset && short > found[s.Selector] {
				found[s.Selector] = short
			}
		}
	})
	return found
}

// leaveOut moves the selectors back, and has each outermost window begin where it did.
func (u unrecorded) leaveOut(place *parser.Expr) {
	u.shorten(place)
	for selector, short := range u {
		selector.OriginalOffset += short
	}
}

func (u unrecorded) shorten(place *parser.Expr) {
	call, isCall := (*place).(*parser.Call)
	i := -1
	if isCall {
		i = slices.IndexFunc(call.Args, func(arg parser.Expr) bool { return arg.Type() == parser.ValueTypeMatrix })
	}
	if i < 0 {
		engine.EachChild(*place, u.shorten)
		return
	}
	var width *time.Duration
	switch window := engine.Unwrap(call.Args[i]).(type) {
	case *parser.MatrixSelector:
		width = &window.Range
	case *parser.SubqueryExpr:
		width = &window.Range
	default:
		return
	}
	whole, short := *width, u.least(call.Args[i])
	if short == 0 || short >= whole { // A window that would always be empty stays whole.
		return
	}
	*width -= short
	if call.Func.Name == "rate" { // It is per second of the whole window.
		share := &parser.NumberLiteral{Val: float64(*width) / float64(whole)}
		*place = &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.MUL, LHS: call, RHS: share}}
	}
}

// least returns how far all the selectors of an expression move.
func (u unrecorded) least(expr parser.Expr) (least time.Duration) {
	first := true
	EachSelector(expr, engine.Grid{}, func(s Site) {
		if first || u[s.Selector] < least {
			least, first = u[s.Selector], false
		}
	})
	return least
}
