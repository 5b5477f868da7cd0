package rulebook

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/coverage"
)

// maxSeenThrough bounds the rules behind one operand.
const maxSeenThrough = 256

// A Beat has the times at which an operand moves on to a rule's next step. An offset delays those.
type Beat struct{ Interval, Phase int64 }

// EveryMoment is that of saved samples.
var EveryMoment = Beat{Interval: 1}

// Floor returns the last of them that is not after a time.
func (b Beat) Floor(t int64) int64 { return partial.Floor(t-b.Phase, b.Interval) + b.Phase }

// SeeThrough returns a part of the query with the rules' expressions behind their names, or nil if that would be large. It only shows how labels
// pass through the rules, and is not for evaluating. The beats are those of the rules, with [EveryMoment] for a selector on saved samples.
func (q *Query) SeeThrough(operand parser.Expr, withSent bool) (parser.Expr, []Beat) {
	x := &sight{withSent: withSent}
	whole := x.through(engine.Clone(operand), q)
	if x.rules > maxSeenThrough {
		return nil, nil
	}
	return whole, x.beats
}

// A sight puts the rules behind one operand.
type sight struct {
	withSent bool
	reader   *Rule // whose expression it is in, or nil
	lag      int64 // the offsets on the way there
	rules    int
	beats    []Beat
}

func (x *sight) note(b Beat) {
	if !slices.Contains(x.beats, b) {
		x.beats = append(x.beats, b)
	}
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
	if !isUse || engine.MetricName(matchers) == "" || x.withSent && x.reader == nil {
		if x.reader == nil {
			x.note(EveryMoment)
		}
		s.LabelMatchers = matchers
		if !isUse || engine.TakesAnyName(matchers) {
			return e
		}
		all = &parser.VectorSelector{LabelMatchers: matchers}
	}
	for _, r := range q.Uses[place].Rules {
		if one := x.step(r, s, matchers); one != nil && all != nil {
			all = &parser.BinaryExpr{Op: parser.LOR, LHS: one, RHS: all, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}
		} else if one != nil {
			all = one
		}
	}
	if all == nil {
		return e
	}
	last := moment(all, s.OriginalOffset)
	last.Timestamp = s.Timestamp
	if e.Type() == parser.ValueTypeMatrix {
		return last
	}
	return call("last_over_time", last)
}

// moment returns a range of one step. A range lacks a producer only at the steps at which that is missing, so it need not be longer here.
func moment(e parser.Expr, offset time.Duration) *parser.SubqueryExpr {
	return &parser.SubqueryExpr{Expr: &parser.ParenExpr{Expr: e}, Range: time.Millisecond, Step: time.Millisecond, OriginalOffset: offset}
}

// step is series for the step that a selector reads, whose own time may lie between two.
func (x *sight) step(r *Rule, s *parser.VectorSelector, matchers []*labels.Matcher) parser.Expr {
	offset, further := s.OriginalOffset.Milliseconds(), int64(0)
	sinceStep := func(t int64) int64 { return t - partial.Floor(t, r.Interval) }
	switch {
	case s.Timestamp != nil:
		further = sinceStep(*s.Timestamp - offset)
	case x.reader == nil || sinceStep(offset) == 0: // The beat takes care of it.
	case x.reader.Interval%r.Interval == 0:
		further = sinceStep(-offset)
	default:
		x.rules += maxSeenThrough // How far back that is varies from step to step.
	}
	x.lag += offset + further
	e := x.series(r, matchers)
	x.lag -= offset + further
	if e == nil || further == 0 {
		return e
	}
	return call("last_over_time", moment(e, time.Duration(further)*time.Millisecond))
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
	x.note(Beat{r.Interval, x.lag - partial.Floor(x.lag, r.Interval)})
	outer := x.reader
	x.reader = r
	e = x.through(e, r.Query)
	x.reader = outer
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
