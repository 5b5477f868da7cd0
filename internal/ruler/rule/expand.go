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
	"vouch/internal/query/coverage"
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
	replaced   [][]*labels.Matcher
	merged     []*parser.VectorSelector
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
	if s := reader(*place); x.recordings.sent != nil && s != nil && !slices.Contains(x.merged, s) {
		x.merge(place, s)
	} else {
		x.replace(place)
	}
}

// replace puts the rules in the place of their names.
func (x *expansion) replace(place *parser.Expr) {
	s := x.recorded(*place)
	switch n := (*place).(type) {
	case *parser.MatrixSelector:
		if s != nil {
			*place = x.steps(s, n)
		}
	case *parser.VectorSelector:
		if s != nil && !shifted(s) {
			*place = x.recording(s, 0)
		} else if s != nil {
			*place = x.lastStep("last_over_time", s)
		}
	case *parser.Call:
		if n.Func.Name == "timestamp" {
			if s := x.recorded(engine.Unwrap(n.Args[0])); s != nil && shifted(s) {
				*place = x.lastStep("ts_of_last_over_time", s)
				return
			}
		}
		switch n.Func.Name {
		case "info": // Its second argument is no query, and can only be a selector.
			x.expand(&n.Args[0])
			if s := x.recorded(n.Args[len(n.Args)-1]); s != nil && x.err == nil {
				x.err = fmt.Errorf("%s is a recording rule, which info cannot look up; join with group_left instead", engine.MetricName(s.LabelMatchers))
			}
		case "absent", "absent_over_time": // They take labels from a selector, which may not stay one.
			asked := selectorOf(n.Args[0])
			x.expand(&n.Args[0])
			if selectorOf(n.Args[0]) == nil {
				*place = withAbsentLabels(n, asked)
			}
		default:
			engine.EachChild(n, x.expand)
		}
	case *parser.SubqueryExpr:
		x.inside(n, func() { x.expand(&n.Expr) })
	default:
		engine.EachChild(n, x.expand)
	}
}

func shifted(s *parser.VectorSelector) bool {
	return s.OriginalOffset != 0 || s.OriginalOffsetExpr != nil || s.Timestamp != nil || s.StartOrEnd != 0
}

// selectorOf returns e's selector, if e is one, with a range or without.
func selectorOf(e parser.Expr) *parser.VectorSelector {
	e = engine.Unwrap(e)
	if m, ok := e.(*parser.MatrixSelector); ok {
		e = m.VectorSelector
	}
	s, _ := e.(*parser.VectorSelector)
	return s
}

// recorded returns e's selector, if e is one and may see the series of a rule. Any other sees the saved samples.
func (x *expansion) recorded(e parser.Expr) *parser.VectorSelector {
	if s := selectorOf(e); s != nil && len(x.recordings.Intervals(s.LabelMatchers)) > 0 {
		return s
	}
	return nil
}

// subquery returns one that has just the last step up to the selector's time, and no expression yet.
func subquery(s *parser.VectorSelector, interval int64) *parser.SubqueryExpr {
	step := time.Duration(interval) * time.Millisecond
	return &parser.SubqueryExpr{
		Range: step, Step: step,
		OriginalOffset: s.OriginalOffset, OriginalOffsetExpr: s.OriginalOffsetExpr, Timestamp: s.Timestamp, StartOrEnd: s.StartOrEnd,
	}
}

// lastStep applies a function to what each rule would have recorded last, up to the selector's time.
func (x *expansion) lastStep(function string, s *parser.VectorSelector) parser.Expr {
	var each []parser.Expr
	for _, interval := range x.recordings.Intervals(s.LabelMatchers) {
		sq := subquery(s, interval)
		x.inside(sq, func() { sq.Expr = x.recording(s, interval) })
		each = append(each, call(function, sq))
	}
	return union(each)
}

// steps returns what would have been recorded in a range. PromQL cannot join ranges, so rules of
// different intervals share a subquery that has the steps of all, and each keeps to its own.
func (x *expansion) steps(s *parser.VectorSelector, m *parser.MatrixSelector) *parser.SubqueryExpr {
	intervals := x.recordings.Intervals(s.LabelMatchers)
	shared := CommonStep(intervals)
	sq := subquery(s, shared)
	sq.Range, sq.RangeExpr = m.Range, m.RangeExpr
	var each []parser.Expr
	for _, interval := range intervals {
		x.inside(sq, func() { sq.Expr = x.recording(s, interval) })
		if interval != shared {
			due, _ := engine.Parse(fmt.Sprintf("(round(vector(time() * 1000)) %% %d == 0)", interval)) // It cannot fail.
			sq.Expr = &parser.BinaryExpr{Op: parser.LAND, LHS: sq.Expr, RHS: due, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany, On: true}}
		}
		each = append(each, sq.Expr)
	}
	sq.Expr = union(each)
	return sq
}

// CommonStep returns the longest step of which all the intervals are multiples.
func CommonStep(intervals []int64) (step int64) {
	for _, other := range intervals {
		for other != 0 {
			step, other = other, step%other
		}
	}
	return step
}

// union joins the results of at least one expression.
func union(each []parser.Expr) parser.Expr {
	if len(each) == 1 {
		return each[0]
	}
	return &parser.ParenExpr{Expr: or(union(each[:len(each)-1]), each[len(each)-1])}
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

// namesakes returns what s selects from each of the rules that record a name. One that fails gives no series, but
// keeps its labels, so that an alerting rule knows what it lacks. If they all fail, the query is to fail too.
func (x *expansion) namesakes(name string, s *parser.VectorSelector, interval int64) []parser.Expr {
	var all, sound, failing []parser.Expr
	rules := x.recordings.byName[name]
	for _, r := range x.recordings.selected(name, s.LabelMatchers) {
		if interval != 0 && r.Group.Interval != interval {
			continue
		}
		if one := x.series(r, s.LabelMatchers); one != nil {
			all = append(all, one)
			if x.sound != nil && x.err == nil && len(rules) > 1 && x.sound(r, x.alone(one)) {
				sound = append(sound, one)
			} else if x.sound != nil {
				unknown, _ := engine.Parse(coverage.Unknown) // It is a constant.
				failing = append(failing, r.relabel(unknown))
			}
		}
	}
	if sound == nil {
		return all
	}
	return append(sound, failing...)
}

// recording returns the series that s selects, from the rules that record its name at an interval, or at any if that is 0.
func (x *expansion) recording(s *parser.VectorSelector, interval int64) parser.Expr {
	name := engine.MetricName(s.LabelMatchers)
	x.count, x.replaced = x.count+1, append(x.replaced, s.LabelMatchers)
	switch {
	case x.count > maxExpansions:
		x.err = fmt.Errorf("it uses recorded names more than %d times, counting those that they use; shorten the chain to %s", maxExpansions, name)
	case s.Anchored || s.Smoothed:
		x.err = fmt.Errorf("%s is a recording rule, and cannot be anchored or smoothed; apply that inside the rule", name)
	}
	var all parser.Expr
	for _, one := range x.namesakes(name, s, interval) {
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

// series returns those of one rule's series that the matchers select, or nil after an error.
func (x *expansion) series(r *Rule, matchers []*labels.Matcher) parser.Expr {
	expr, err := engine.Parse(r.Expr)
	pinned := false
	if err == nil && engine.DependsOnGrid(expr) {
		expr, pinned, err = atEachStep(expr)
	}
	if err != nil {
		x.err = err
		return nil
	}
	expr, latches := unlatch(asVector(expr), r.Name)
	for _, m := range matchers {
		if m.Name != model.MetricNameLabel && !r.Labels.Has(m.Name) {
			expr = filter(expr, m)
		}
	}
	x.enter(r)
	defer func() { x.path = x.path[:len(x.path)-1] }()
	x.expand(&expr)
	if pinned {
		expr = labelReplace(expr, engine.OnlyAtEnd, "", r.Name, "")
	}
	if latches {
		past := &parser.SubqueryExpr{Expr: &parser.ParenExpr{Expr: engine.Clone(expr)}, Range: latchFor, Step: time.Duration(r.Group.Interval) * time.Millisecond}
		expr = or(&parser.ParenExpr{Expr: expr}, call("last_over_time", past))
	}
	return r.relabel(expr)
}

// atEachStep returns what a rule's expression means where each step is an instant query of its own, as in Prometheus.
// Pasted into another query as it is, its `@ end()`, step() and the like would mean that query's.
// Inside a subquery PromQL has no other way to speak of the rule's step, so such a rule stays as it is, and is reported.
func atEachStep(written parser.Expr) (_ parser.Expr, stays bool, _ error) {
	expr := engine.Clone(written)
	var unpin func(place *parser.Expr, inSubquery bool)
	unpin = func(place *parser.Expr, inSubquery bool) {
		pinned, opens := false, false
		switch n := (*place).(type) {
		case *parser.VectorSelector:
			pinned, n.StartOrEnd = n.StartOrEnd != 0, 0
		case *parser.SubqueryExpr:
			pinned, n.StartOrEnd, opens = n.StartOrEnd != 0, 0, true
		case *parser.Call:
			if pinned = n.Func.Name == "start" || n.Func.Name == "end"; pinned {
				*place = call("time")
			}
		}
		stays = stays || pinned && inSubquery
		engine.EachChild(*place, func(child *parser.Expr) { unpin(child, inSubquery || opens) })
	}
	unpin(&expr, false)
	if stays {
		return written, true, nil
	}
	expr, err := engine.Resolve(expr, engine.Grid{})
	return expr, false, err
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
