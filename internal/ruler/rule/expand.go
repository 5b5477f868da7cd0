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

// An expansion is one query having its recorded names replaced.
type expansion struct {
	recordings *Recordings
	path       []string // the names being expanded, outermost first
	count      int
	err        error
}

func (x *expansion) expand(place *parser.Expr) {
	if x.err != nil {
		return
	}
	s := x.recorded(*place)
	switch n := (*place).(type) {
	case *parser.MatrixSelector:
		if s != nil {
			sq := x.subquery(s)
			sq.Range, sq.RangeExpr = n.Range, n.RangeExpr
			*place = sq
		}
	case *parser.VectorSelector:
		if s != nil && s.OriginalOffset == 0 && s.OriginalOffsetExpr == nil && s.Timestamp == nil && s.StartOrEnd == 0 {
			*place = x.recording(s)
		} else if s != nil {
			*place = call("last_over_time", x.subquery(s))
		}
	case *parser.Call:
		if n.Func.Name == "absent" || n.Func.Name == "absent_over_time" {
			*place = withAbsentLabels(n, x.recorded(engine.Unwrap(n.Args[0])))
		}
		engine.EachChild(n, x.expand)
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

// subquery returns what would have been recorded in the one interval up to the selector's time.
func (x *expansion) subquery(s *parser.VectorSelector) *parser.SubqueryExpr {
	step := time.Duration(x.recordings.byName[engine.MetricName(s.LabelMatchers)][0].Group.Interval) * time.Millisecond
	return &parser.SubqueryExpr{
		Expr: x.recording(s), Range: step, Step: step,
		OriginalOffset: s.OriginalOffset, OriginalOffsetExpr: s.OriginalOffsetExpr, Timestamp: s.Timestamp, StartOrEnd: s.StartOrEnd,
	}
}

// recording returns the series that s selects, from all the rules that record its name.
func (x *expansion) recording(s *parser.VectorSelector) parser.Expr {
	name := engine.MetricName(s.LabelMatchers)
	x.count++
	switch {
	case slices.Contains(x.path, name):
		x.err = fmt.Errorf("recording rules form a cycle: %s uses %s; write one of them in terms of raw series", strings.Join(x.path, " uses "), name)
	case x.count > maxExpansions:
		x.err = fmt.Errorf("it uses recorded names more than %d times, counting those that they use; shorten the chain to %s", maxExpansions, name)
	case s.Anchored || s.Smoothed:
		x.err = fmt.Errorf("%s is a recording rule, and cannot be anchored or smoothed; apply that inside the rule", name)
	}
	x.path = append(x.path, name)
	defer func() { x.path = x.path[:len(x.path)-1] }()
	var all parser.Expr
	for _, r := range x.recordings.byName[name] {
		if one := x.series(r, s.LabelMatchers); one != nil && all != nil {
			all = &parser.BinaryExpr{Op: parser.LOR, LHS: all, RHS: one, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}
		} else if one != nil {
			all = one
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
	if expr.Type() == parser.ValueTypeScalar {
		expr = call("vector", expr)
	}
	for _, m := range matchers {
		switch {
		case m.Name == model.MetricNameLabel && !m.Matches(r.Name), r.Labels.Has(m.Name) && !m.Matches(r.Labels.Get(m.Name)):
			return nil
		case m.Name != model.MetricNameLabel && !r.Labels.Has(m.Name):
			expr = filter(expr, m)
		}
	}
	x.expand(&expr)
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
