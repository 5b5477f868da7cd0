package rulebook

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
)

// maxSeenThrough bounds the rules behind one operand.
const maxSeenThrough = 256

// SeeThrough returns a part of the query with the rules' expressions behind their names, or nil if that would be large. It only shows how labels
// pass through the rules, and is not for evaluating. The intervals are those of the rules, with 1 for a selector on saved samples.
func (q *Query) SeeThrough(operand parser.Expr, withSent bool) (_ parser.Expr, intervals []int64) {
	x := &sight{withSent: withSent}
	whole := x.through(engine.Clone(operand), q)
	if x.rules > maxSeenThrough {
		return nil, nil
	}
	slices.Sort(x.intervals)
	return whole, slices.Compact(x.intervals)
}

// A sight puts the rules behind one operand.
type sight struct {
	withSent  bool
	depth     int
	rules     int
	intervals []int64
}

// through may change e, which is a copy of some part of a query's expression.
func (x *sight) through(e parser.Expr, q *Query) parser.Expr {
	s := SelectorOf(e)
	if s == nil {
		engine.EachChild(e, func(child *parser.Expr) { *child = x.through(*child, q) })
		return e
	}
	place, isUse := PlaceOf(s.LabelMatchers)
	matchers := slices.DeleteFunc(slices.Clone(s.LabelMatchers), func(m *labels.Matcher) bool { return m.Name == coverage.Recorded })
	var all parser.Expr
	if !isUse || engine.MetricName(matchers) == "" || x.withSent && x.depth == 0 {
		if x.depth == 0 {
			x.intervals = append(x.intervals, 1)
		}
		s.LabelMatchers = matchers
		if !isUse || engine.TakesAnyName(matchers) {
			return e
		}
		all = &parser.VectorSelector{LabelMatchers: matchers}
	}
	for _, r := range q.Uses[place].Rules {
		if one := x.series(r, matchers); one != nil && all != nil {
			all = &parser.BinaryExpr{Op: parser.LOR, LHS: one, RHS: all, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}
		} else if one != nil {
			all = one
		}
	}
	if all == nil {
		return e
	}
	// A range lacks a producer only at the steps at which that is missing, so it need not be as long here.
	last := &parser.SubqueryExpr{Expr: &parser.ParenExpr{Expr: all}, Range: time.Millisecond, Step: time.Millisecond, OriginalOffset: s.OriginalOffset, Timestamp: s.Timestamp}
	for _, r := range q.Uses[place].Rules {
		if s.Timestamp != nil && *s.Timestamp%r.Interval != 0 || s.OriginalOffset.Milliseconds()%r.Interval != 0 {
			x.rules += maxSeenThrough // Its steps would not be the operand's.
		}
	}
	if e.Type() == parser.ValueTypeMatrix {
		return last
	}
	return call("last_over_time", last)
}

// series returns an expression for what some matchers select of a rule, or nil.
func (x *sight) series(r *Rule, matchers []*labels.Matcher) parser.Expr {
	if r.Sent || r.Ended() {
		return nil
	}
	x.rules++
	if r.ReadsItself() || engine.DependsOnGrid(r.Query.Expr) {
		x.rules += maxSeenThrough
	}
	if x.rules > maxSeenThrough {
		return nil
	}
	e, err := engine.Resolve(r.Query.Expr, engine.Grid{})
	if err != nil {
		return nil
	}
	for _, m := range r.onResults(matchers) {
		if !strings.HasPrefix(m.Name, "__") {
			e = filter(e, m)
		}
	}
	x.intervals = append(x.intervals, r.Interval)
	x.depth++
	e = x.through(e, r.Query)
	x.depth--
	r.Labels.Range(func(l labels.Label) { e = SetLabel(e, l.Name, l.Value) })
	return e
}

// SetLabel returns an expression whose results have a label.
func SetLabel(e parser.Expr, name, value string) parser.Expr {
	return labelReplace(e, name, strings.ReplaceAll(value, "$", "$$"), "", "")
}

func labelReplace(e parser.Expr, dst, replacement, src, regex string) parser.Expr {
	text := func(s string) parser.Expr { return &parser.StringLiteral{Val: s} }
	return call("label_replace", e, text(dst), text(replacement), text(src), text(regex))
}

func call(name string, args ...parser.Expr) *parser.Call {
	return &parser.Call{Func: parser.Functions[name], Args: args}
}
