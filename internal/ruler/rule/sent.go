package rule

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// A recorded name may have been sent as well, by a Prometheus at the edge or by an import. A selector then sees
// `rule or sent`, so no label set counts twice. But some of what was sent may be copies of the rule's results
// under other labels, and those are left out; see copies.go.

// Sent is the saved series, as far as one query reads them.
type Sent interface {
	// Series visits those that a selector matches, until told to stop. It may visit one twice.
	Series(matchers []*labels.Matcher, visit func(labels.Labels) (more bool))
	// Results returns the labels of what another query gives at this one's steps, unless it cannot be answered now.
	Results(query string) (_ []labels.Labels, known bool)
	// LeftOut hears of a selector that does without some of them.
	LeftOut(selector string)
	// Doubt hears of the labels that mark some which may or may not be copies, and says whether they are to count.
	Doubt(mark labels.Labels) (count bool)
}

// With returns the recordings as one query sees them: beside what was sent, and also by regular expressions
// on their names. That is not done for all queries, since those would no longer be the ones in the plan. sent may be nil.
func (v *Recordings) With(sent Sent) *Recordings {
	if sent == nil {
		return v
	}
	return &Recordings{byName: v.byName, quoted: v.quoted, retained: v.retained, sent: sent, labelsSet: v.labelsSet, expansions: map[string]string{}}
}

// With is that of Recordings.
func (m *Remainder) With(sent Sent) *Remainder { return &Remainder{m.others.With(sent), m.excepted} }

// reader returns the selector whose samples e reads itself, or nil. The time of a sample is lost in any operator.
func reader(e parser.Expr) *parser.VectorSelector {
	switch n := e.(type) {
	case *parser.VectorSelector:
		return n
	case *parser.MatrixSelector:
		return reader(n.VectorSelector)
	case *parser.Call:
		for _, arg := range n.Args {
			if _, isCall := engine.Unwrap(arg).(*parser.Call); !isCall && (arg.Type() == parser.ValueTypeMatrix || n.Func.Name == "timestamp") {
				return reader(engine.Unwrap(arg))
			}
		}
	}
	return nil
}

// merge expands a place that reads a selector, which is not met again.
func (x *expansion) merge(place *parser.Expr, s *parser.VectorSelector) {
	x.merged = append(x.merged, s)
	isRange := (*place).Type() == parser.ValueTypeMatrix // PromQL cannot join those.
	if x.recorded(s) == nil {
		if !isRange {
			*place = x.byPattern(*place, s)
		}
		return
	}
	asked := engine.Clone(*place)
	x.replace(place)
	if x.err != nil || !x.anySent(s.LabelMatchers, labels.EmptyLabels()) {
		return
	}
	sent, others, copies := x.sentWith(asked, labels.EmptyLabels()), !isRange, []labels.Labels(nil)
	if asksAbsence(asked) { // A copy changes nothing about that.
		*place = join(asked, []parser.Expr{*place, sent})
		return
	} else if !isRange {
		others, copies = x.sortSent(s, x.alone(*place))
	}
	if len(copies) > 0 || isRange {
		x.recordings.sent.LeftOut((&parser.VectorSelector{LabelMatchers: s.LabelMatchers}).String())
	}
	if !others {
		return
	}
	for _, mark := range copies {
		sent = &parser.BinaryExpr{Op: parser.LUNLESS, LHS: sent, RHS: x.sentWith(asked, mark), VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}
	}
	*place = union([]parser.Expr{*place, sent})
}

func asksAbsence(e parser.Expr) bool {
	c, ok := e.(*parser.Call)
	return ok && c.Func.Name == "absent_over_time"
}

// join returns the results of what was asked, given those over each part of its series.
func join(asked parser.Expr, parts []parser.Expr) parser.Expr {
	if !asksAbsence(asked) {
		return union(parts)
	}
	all := parts[0]
	for _, part := range parts[1:] {
		all = &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.LAND, LHS: all, RHS: part, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany, On: true}}}
	}
	return all
}

// anySent reports whether a selector matches a sent series that has some labels.
func (x *expansion) anySent(matchers []*labels.Matcher, with labels.Labels) (found bool) {
	x.recordings.sent.Series(sentWith(matchers, with), func(labels.Labels) bool { found = true; return false })
	return found
}

// sentWith returns e as it reads the sent series that have some labels.
func (x *expansion) sentWith(e parser.Expr, l labels.Labels) parser.Expr {
	e = engine.Clone(e)
	s := reader(e)
	s.LabelMatchers = sentWith(s.LabelMatchers, l)
	x.replace(&e) // A function's other arguments may have recorded names.
	return e
}

func sentWith(matchers []*labels.Matcher, with labels.Labels) []*labels.Matcher {
	matchers = append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, engine.SentOnly, ""))
	with.Range(func(l labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return matchers
}

// byPattern returns what a place gives, if the selector that it reads has a regular expression for its name. One that
// takes any name is for counting what is saved, and would evaluate every rule.
func (x *expansion) byPattern(asked parser.Expr, s *parser.VectorSelector) parser.Expr {
	// `or` does not tell series apart by their names. Where a function has dropped those, taking the
	// mark off fails for series that are then alike, as the function does in Prometheus.
	const mark = "vouch_name"
	if engine.TakesAnyName(s.LabelMatchers) {
		return x.arguments(asked)
	}
	var each []parser.Expr
	var quoted []string
	for _, name := range x.recordings.Names() {
		if len(x.recordings.selected(name, s.LabelMatchers)) == 0 || slices.ContainsFunc(x.path, func(r *Rule) bool { return r.Name == name }) {
			continue
		}
		e := engine.Clone(asked)
		reader(e).LabelMatchers = withName(s.LabelMatchers, name)
		x.expand(&e)
		each, quoted = append(each, setLabel(e, mark, name)), append(quoted, regexp.QuoteMeta(name))
	}
	if len(x.path) > 0 { // The result may be asked again, and must not find the rules that it is in.
		s.LabelMatchers = sentWith(s.LabelMatchers, labels.EmptyLabels())
	}
	if each == nil {
		return x.arguments(asked)
	}
	s.LabelMatchers = append(slices.Clip(s.LabelMatchers), labels.MustNewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, strings.Join(quoted, "|")))
	return setLabel(join(asked, append(each, x.arguments(asked))), mark, "")
}

func onName(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel }

func withName(matchers []*labels.Matcher, name string) []*labels.Matcher {
	return append(slices.DeleteFunc(slices.Clone(matchers), onName), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name))
}

// Seen returns, for each recorded name that a selector sees, the selector of just that name's part.
func (v *Recordings) Seen(matchers []*labels.Matcher) (each [][]*labels.Matcher) {
	if engine.TakesAnyName(matchers) {
		return nil
	}
	names := []string{engine.MetricName(matchers)}
	if names[0] == "" {
		names = v.Names()
	}
	for _, name := range names {
		if len(v.selected(name, matchers)) > 0 {
			each = append(each, withName(matchers, name))
		}
	}
	return each
}

// arguments expands all but the selector that a place reads, which is on no recorded name.
func (x *expansion) arguments(e parser.Expr) parser.Expr {
	x.replace(&e)
	return e
}
