package recording

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
)

// Coverage is judged on the outermost aggregation, over all the producers that feed it. So one dead host must not blank
// sum(instance:cpu), and a dark depot must blank sum(depot:cpu). Which producers feed a group follows from how labels pass
// through the rules, so package coverage is shown such an operand with the rules' expressions behind their names. That is
// never evaluated. If it would be large, or a step is pinned, whatever is computed from a withheld step is withheld instead.

// maxSeenThrough bounds the rules behind one operand.
const maxSeenThrough = 256

// An operand is an aggregation, or a selector under none.
type operand struct {
	rule        *coverage.Rule
	seesThrough bool
	intervals   []int64 // of the rules behind it, with 1 for a selector on saved samples
}

// operand returns one of the view's. The query keeps it, unless it depends on the request.
func (v *View) operand(e parser.Expr, producerLabel string) *operand {
	type key struct {
		start, end     int
		through, asked bool
	}
	at := e.PositionRange()
	k := key{start: int(at.Start), end: int(at.End)}
	k.through, k.asked = v.canSeeThrough(e)
	if known, ok := v.query.operands.Load(k); ok {
		return known.(*operand)
	}
	o := &operand{intervals: []int64{1}}
	if k.through {
		x := &sight{withSent: k.asked}
		whole := x.through(engine.Clone(e), v.query)
		if x.rules <= maxSeenThrough {
			slices.Sort(x.intervals)
			e, o = whole, &operand{seesThrough: true, intervals: slices.Compact(x.intervals)}
		}
	}
	o.rule = coverage.NewRule(e, producerLabel)
	if !engine.DependsOnGrid(v.query.Expr) && v.lens.Reading.At == 0 {
		v.query.operands.Store(k, o)
	}
	return o
}

// canSeeThrough reports whether an operand aggregates rules whose steps are all evaluated from their present text, and whether it has sent series too.
func (v *View) canSeeThrough(operand parser.Expr) (can, sent bool) {
	isPast := func(p part) bool {
		isNote := func(n Noted) bool { return n.Kind == Pinned || n.Kind == Lacking }
		return p.rule.ended() || p.evidence != nil && (len(p.evidence.Frozen) > 0 || slices.ContainsFunc(p.evidence.Notes, isNote))
	}
	reads, past := false, false
	eachSelector(operand, engine.Grid{}, func(s site) {
		if rd := v.readOf(s.whole); rd != nil && !engine.TakesAnyName(rd.use.matchers) {
			reads, past, sent = true, past || slices.ContainsFunc(rd.parts, isPast), sent || rd.sent
		}
	})
	return reads && !past && selectorOf(operand) == nil, sent
}

// judge withholds a result wherever the last step of one of the intervals lacks too much.
func (o *operand) judge(judge Judge, g engine.Grid) (withheld []coverage.Withheld, blank bool) {
	for _, interval := range o.intervals {
		steps := g
		if g.Start%interval != 0 || g.Step%interval != 0 {
			steps = engine.Grid{Start: floor(g.Start, interval), End: floor(g.End, interval), Step: interval}
		}
		found, none := judge(o.rule, steps)
		for i := range found {
			found[i].To += interval - 1
		}
		withheld, blank = append(withheld, coverage.AtSteps(found, new(parser.VectorSelector), g)...), blank || none
	}
	return withheld, blank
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
	s := selectorOf(e)
	if s == nil {
		engine.EachChild(e, func(child *parser.Expr) { *child = x.through(*child, q) })
		return e
	}
	place, isUse := placeOf(s.LabelMatchers)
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
	for _, r := range q.uses[place].rules {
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
	for _, r := range q.uses[place].rules {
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
	if r.Sent || r.ended() {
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
	r.Labels.Range(func(l labels.Label) { e = setLabel(e, l.Name, l.Value) })
	return e
}

func setLabel(e parser.Expr, name, value string) parser.Expr {
	return labelReplace(e, name, strings.ReplaceAll(value, "$", "$$"), "", "")
}

func labelReplace(e parser.Expr, dst, replacement, src, regex string) parser.Expr {
	text := func(s string) parser.Expr { return &parser.StringLiteral{Val: s} }
	return call("label_replace", e, text(dst), text(replacement), text(src), text(regex))
}

func call(name string, args ...parser.Expr) *parser.Call {
	return &parser.Call{Func: parser.Functions[name], Args: args}
}
