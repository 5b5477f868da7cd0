package rulebook

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// A Site is a selector in its expression.
type Site struct {
	Whole    parser.Expr // with its range, if it has one
	Selector *parser.VectorSelector
	Matchers []*labels.Matcher
	Grid     engine.Grid // on which it is evaluated
	Path     []parser.Node
	Info     bool // it stands for what info() looks up, and is not in the expression
}

// EachSelector visits the selectors of an expression. Their grids are right only if it is resolved.
func EachSelector(expr parser.Expr, g engine.Grid, visit func(Site)) {
	var descend func(e parser.Expr, g engine.Grid, path []parser.Node)
	descend = func(e parser.Expr, g engine.Grid, path []parser.Node) {
		if s := SelectorOf(e); s != nil {
			visit(Site{Whole: e, Selector: s, Matchers: s.LabelMatchers, Grid: g, Path: path})
			return
		}
		path = append(path, e)
		switch n := e.(type) {
		case *parser.SubqueryExpr:
			descend(n.Expr, engine.SubqueryGrid(g, n), path)
			return
		case *parser.Call:
			if function.Selects.In(n) {
				descend(n.Args[0], g, path)
				s := infoSelector(n)
				visit(Site{Whole: s, Selector: s, Matchers: s.LabelMatchers, Grid: g, Path: path, Info: true})
				return
			}
		}
		engine.EachChild(e, func(child *parser.Expr) { descend(*child, g, path) })
	}
	descend(expr, g, make([]parser.Node, 0, 8))
}

// SelectorOf returns e's selector, if e is one, with a range or without.
func SelectorOf(e parser.Expr) *parser.VectorSelector {
	if m, ok := e.(*parser.MatrixSelector); ok {
		e = m.VectorSelector
	}
	s, _ := e.(*parser.VectorSelector)
	return s
}

// infoSelector returns one for all that a call of info may look up. It does so at the time of its first selector.
func infoSelector(call *parser.Call) *parser.VectorSelector {
	var s *parser.VectorSelector
	EachSelector(call.Args[0], engine.Grid{}, func(first Site) {
		if s == nil {
			s = &parser.VectorSelector{OriginalOffset: first.Selector.OriginalOffset, Timestamp: first.Selector.Timestamp}
		}
	})
	if s == nil {
		s = new(parser.VectorSelector)
	}
	if len(call.Args) > 1 {
		for _, matchers := range parser.ExtractSelectors(call.Args[1]) {
			s.LabelMatchers = slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return !onName(m) })
		}
	}
	if len(s.LabelMatchers) == 0 {
		s.LabelMatchers = []*labels.Matcher{Equal(model.MetricNameLabel, "target_info")}
	}
	return s
}

// IsCompared reports whether a selector's values are, before its series are counted or asked for.
func (s Site) IsCompared() bool {
	for _, e := range slices.Backward(s.Path) {
		if b, ok := e.(*parser.BinaryExpr); ok && b.Op.IsComparisonOperator() {
			return true
		} else if a, ok := e.(*parser.AggregateExpr); ok && a.Op == parser.COUNT || function.AsksPresence.In(e) {
			break
		}
	}
	return false
}
