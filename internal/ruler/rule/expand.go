package rule

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// maxExpansions stops a chain of rules that each use the last one twice from growing for ever.
const maxExpansions = 500

// latchFor is how long a rule that ends in `or` and its own name keeps a value. Nothing is stored, so it cannot be for ever.
const latchFor = time.Hour

// An expansion is one query having its recorded names replaced.
type expansion struct {
	recordings *Recordings
	path       []*Rule // the rules being expanded, outermost first
	count      int
	err        error

	// sound, if not nil, says which of a name's several rules are used. It gets a query that
	// evaluates one of them at the times at which it is needed, by way of the enclosing subqueries.
	sound     func(r *Rule, query string) bool
	enclosing []*parser.SubqueryExpr
}

func (x *expansion) expand(place *parser.Expr) {
	if x.err != nil {
		return
	}
	s := x.recorded(*place)
	switch n := (*place).(type) {
	case *parser.MatrixSelector:
		if s != nil {
			*place = x.subquery(s, n)
		}
	case *parser.VectorSelector:
		if s != nil && s.OriginalOffset == 0 && s.OriginalOffsetExpr == nil && s.Timestamp == nil && s.StartOrEnd == 0 {
			*place = x.recording(s)
		} else if s != nil {
			*place = call("last_over_time", x.subquery(s, nil))
		}
	case *parser.Call:
		if n.Func.Name == "absent" || n.Func.Name == "absent_over_time" {
			*place = withAbsentLabels(n, x.recorded(engine.Unwrap(n.Args[0])))
		}
		engine.EachChild(n, x.expand)
	case *parser.SubqueryExpr:
		x.inside(n, func() { x.expand(&n.Expr) })
	default:
		engine.EachChild(n, x.expand)
	}
}

// recorded returns e's selector, if e is one and is on a recorded name.
func (x *expansion) recorded(e parser.Expr) *parser.VectorSelector {
	if m, ok := e.(*parser.MatrixSelector); ok {
		e = m.VectorSelector
	}
	if s, ok := e.(*parser.VectorSelector); ok && x.recordings.Has(engine.MetricName(s.LabelMatchers)) {
		return s
	}
	return nil
}

// subquery returns what would have been recorded in a range up to the selector's time: m's, or else one interval.
func (x *expansion) subquery(s *parser.VectorSelector, m *parser.MatrixSelector) *parser.SubqueryExpr {
	step := time.Duration(x.recordings.Interval(engine.MetricName(s.LabelMatchers))) * time.Millisecond
	sq := &parser.SubqueryExpr{
		Range: step, Step: step,
		OriginalOffset: s.OriginalOffset, OriginalOffsetExpr: s.OriginalOffsetExpr, Timestamp: s.Timestamp, StartOrEnd: s.StartOrEnd,
	}
	if m != nil {
		sq.Range, sq.RangeExpr = m.Range, m.RangeExpr
	}
	x.inside(sq, func() { sq.Expr = x.recording(s) })
	return sq
}

func (x *expansion) inside(sq *parser.SubqueryExpr, expand func()) {
	x.enclosing = append(x.enclosing, sq)
	expand()
	x.enclosing = x.enclosing[:len(x.enclosing)-1]
}

// alone returns the query that evaluates e at the times at which the place being expanded is.
func (x *expansion) alone(e parser.Expr) string {
	for _, outer := range slices.Backward(x.enclosing) {
		sq := *outer
		sq.Expr = e
		e = call("last_over_time", &sq)
	}
	return e.String()
}

// namesakes returns what s selects from each of the rules that record a name. It leaves out
// those that fail, unless they all do: then the query is to fail too.
func (x *expansion) namesakes(name string, s *parser.VectorSelector) []parser.Expr {
	var all, sound []parser.Expr
	rules := x.recordings.byName[name]
	for _, r := range rules {
		if one := x.series(r, s.LabelMatchers); one != nil {
			all = append(all, one)
			if x.sound != nil && x.err == nil && len(rules) > 1 && x.sound(r, x.alone(one)) {
				sound = append(sound, one)
			}
		}
	}
	if sound == nil {
		return all
	}
	return sound
}

// recording returns the series that s selects, from all the rules that record its name.
func (x *expansion) recording(s *parser.VectorSelector) parser.Expr {
	name := engine.MetricName(s.LabelMatchers)
	x.count++
	switch {
	case x.count > maxExpansions:
		x.err = fmt.Errorf("it uses recorded names more than %d times, counting those that they use; shorten the chain to %s", maxExpansions, name)
	case s.Anchored || s.Smoothed:
		x.err = fmt.Errorf("%s is a recording rule, and cannot be anchored or smoothed; apply that inside the rule", name)
	}
	var all parser.Expr
	for _, one := range x.namesakes(name, s) {
		if all == nil {
			all = one
		} else {
			all = or(all, one)
		}
	}
	if all == nil {
		all = &parser.BinaryExpr{Op: parser.LSS, LHS: call("vector", &parser.NumberLiteral{}), RHS: &parser.NumberLiteral{}}
	}
	return &parser.ParenExpr{Expr: all}
}

// series returns those of one rule's series that the matchers select, or nil if they rule out all.
func (x *expansion) series(r *Rule, matchers []*labels.Matcher) parser.Expr {
	expr, err := engine.Parse(r.Expr)
	if err != nil {
		x.err = err
		return nil
	}
	expr, latches := unlatch(asVector(expr), r.Name)
	for _, m := range matchers {
		switch {
		case m.Name == model.MetricNameLabel && !m.Matches(r.Name), r.Labels.Has(m.Name) && !m.Matches(r.Labels.Get(m.Name)):
			return nil
		case m.Name != model.MetricNameLabel && !r.Labels.Has(m.Name):
			expr = filter(expr, m)
		}
	}
	x.enter(r)
	defer func() { x.path = x.path[:len(x.path)-1] }()
	x.expand(&expr)
	if latches {
		past := &parser.SubqueryExpr{Expr: &parser.ParenExpr{Expr: engine.Clone(expr)}, Range: latchFor, Step: time.Duration(r.Group.Interval) * time.Millisecond}
		expr = or(&parser.ParenExpr{Expr: expr}, call("last_over_time", past))
	}
	return r.relabel(expr)
}

func (x *expansion) enter(r *Rule) {
	cycle := slices.Contains(x.path, r)
	x.path = append(x.path, r)
	if cycle && x.err == nil {
		var names []string
		for _, each := range x.path {
			names = append(names, each.Name)
		}
		x.err = fmt.Errorf("recording rules form a cycle: %s; write one of them in terms of raw series", strings.Join(names, " uses "))
	}
}

// unlatch takes the end off `r = x or r`, by which a rule keeps the last value of a series that has gone.
func unlatch(e parser.Expr, name string) (_ parser.Expr, latches bool) {
	b, ok := engine.Unwrap(e).(*parser.BinaryExpr)
	if !ok || b.Op != parser.LOR || b.VectorMatching.On || len(b.VectorMatching.MatchingLabels) > 0 {
		return e, false
	}
	if s, ok := engine.Unwrap(b.RHS).(*parser.VectorSelector); ok && s.String() == name {
		return b.LHS, true
	}
	return e, false
}

func or(left, right parser.Expr) parser.Expr {
	return &parser.BinaryExpr{Op: parser.LOR, LHS: left, RHS: right, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}
}

func asVector(e parser.Expr) parser.Expr {
	if e.Type() == parser.ValueTypeScalar {
		return call("vector", e)
	}
	return e
}

// relabel gives results the rule's name and labels.
func (r *Rule) relabel(expr parser.Expr) parser.Expr {
	r.Labels.Range(func(l labels.Label) { expr = setLabel(expr, l.Name, l.Value) })
	return setLabel(expr, model.MetricNameLabel, r.Name)
}

// withAbsentLabels gives absent() the labels that it would have taken from s, which may be nil.
func withAbsentLabels(e parser.Expr, s *parser.VectorSelector) parser.Expr {
	if s == nil {
		return e
	}
	for _, m := range s.LabelMatchers {
		rival := func(o *labels.Matcher) bool { return o != m && o.Name == m.Name }
		if m.Type == labels.MatchEqual && m.Name != model.MetricNameLabel && !slices.ContainsFunc(s.LabelMatchers, rival) {
			e = setLabel(e, m.Name, m.Value)
		}
	}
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
