package rulebook

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// AsDue returns an alerting rule's query so that each step reads only what had been recorded when it was due, which is an offset after its time.
// So a step has the same value whenever it is evaluated. With a name whose delay is 90 s longer than that offset, `r` becomes `r offset 90s`,
// and `r[5m]` becomes `r[210s] offset 90s`. Some queries stay as they are, and read what has been recorded by their cut; see [Book.unrecorded].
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

// unrecorded is empty if the query is to stay as it is written. That is so if it also reads a later time than what it would move, since
// it would then wait for late hosts twice. And it is so if a window would move that cannot be shortened.
func (b *Book) unrecorded(expr parser.Expr, offset int64) unrecorded {
	found, isStuck := unrecorded{}, false
	nearest, furthestMoved := int64(math.MaxInt64), int64(0)
	EachSelector(expr, engine.Grid{}, func(s Site) {
		at := s.lag()
		if s.Info || at.Until != 0 {
			return
		}
		if behind := b.leastDelay(s.Matchers) - offset; behind > max(at.Near, 0) {
			found[s.Selector] = time.Duration(behind-at.Near) * time.Millisecond
			at.Near, furthestMoved = behind, max(furthestMoved, behind)
			isStuck = isStuck || !s.canShorten(found[s.Selector])
		}
		nearest = min(nearest, at.Near)
	})
	if isStuck || nearest < furthestMoved {
		return nil
	}
	return found
}

// canShorten is false if nothing would be left of a selector's window, and in a subquery, whose last steps repeat the newest value.
func (s Site) canShorten(by time.Duration) bool {
	if window, isRange := s.Whole.(*parser.MatrixSelector); isRange && window.Range <= by {
		return false
	}
	return !slices.ContainsFunc(s.Path, func(n parser.Node) bool {
		_, isSubquery := n.(*parser.SubqueryExpr)
		return isSubquery
	})
}

// leastDelay returns that of the loaded rules which a selector reads by their names, or 0. No series is to wait for its namesakes.
func (b *Book) leastDelay(matchers []*labels.Matcher) int64 {
	var delays []int64
	for _, n := range b.index.match(matchers) {
		if n.written() {
			delays = append(delays, n.rule.Delay())
		}
	}
	if len(delays) == 0 || engine.TakesAnyName(matchers) {
		return 0
	}
	return slices.Min(delays)
}

// leaveOut moves the selectors back, and has each window begin where it did.
func (u unrecorded) leaveOut(place *parser.Expr) {
	u.shorten(place)
	for selector, short := range u {
		selector.OriginalOffset += short
	}
}

func (u unrecorded) shorten(place *parser.Expr) {
	call, isCall := (*place).(*parser.Call)
	var window *parser.MatrixSelector
	for i := 0; isCall && window == nil && i < len(call.Args); i++ {
		window, _ = engine.Unwrap(call.Args[i]).(*parser.MatrixSelector)
	}
	if window == nil {
		engine.EachChild(*place, u.shorten)
		return
	}
	whole, short := window.Range, u[SelectorOf(window)]
	if short == 0 {
		return
	}
	window.Range -= short
	if call.Func.Name == "rate" { // It is per second of the whole window.
		share := &parser.NumberLiteral{Val: float64(window.Range) / float64(whole)}
		*place = &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.MUL, LHS: call, RHS: share}}
	}
}
