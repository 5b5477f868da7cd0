package rule

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// A recorded name may have been sent as well, by a Prometheus at the edge or by an import. A selector then sees
// `rule or sent`, so no label set counts twice. But a Prometheus that sends both a rule's input and its results adds
// its external labels to each, and the rule's aggregation takes them off only the first. Such results are copies
// of the rule's under other labels, and are left out.

// maxSenders bounds the sets of external labels that are tried for being those of copies.
const maxSenders = 256

// Sent is the saved series, as far as one query reads them.
type Sent interface {
	// Series visits those that a selector matches, until told to stop. It may visit one twice.
	Series(matchers []*labels.Matcher, visit func(labels.Labels) (more bool))
	// LeftOut hears of a selector that does without some of them.
	LeftOut(selector string)
}

// With returns the recordings as one query sees them: beside what was sent, and also by regular expressions
// on their names. That is not done for all queries, since those would no longer be the ones in the plan. sent may be nil.
func (v *Recordings) With(sent Sent) *Recordings {
	if sent == nil {
		return v
	}
	return &Recordings{byName: v.byName, quoted: v.quoted, retained: v.retained, sent: sent, expansions: map[string]string{}}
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
	if x.recorded(s) == nil {
		if *place == s {
			*place = x.byPattern(s)
		} else {
			x.replace(place)
		}
		return
	}
	asked := engine.Clone(*place)
	x.replace(place)
	if x.err != nil {
		return
	}
	others, copies := x.senders(s)
	isRange := asked.Type() == parser.ValueTypeMatrix // PromQL cannot join those.
	if len(copies) > 0 || others && isRange {
		x.recordings.sent.LeftOut((&parser.VectorSelector{LabelMatchers: s.LabelMatchers}).String())
	}
	if !others || isRange {
		return
	}
	sent := x.sentWith(asked, labels.EmptyLabels())
	if c, ok := asked.(*parser.Call); ok && c.Func.Name == "absent_over_time" {
		*place = &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.LAND, LHS: *place, RHS: sent, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany, On: true}}}
		return
	}
	for _, external := range copies {
		sent = &parser.BinaryExpr{Op: parser.LUNLESS, LHS: sent, RHS: x.sentWith(asked, external), VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}
	}
	*place = union([]parser.Expr{*place, sent})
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

// senders returns the external labels of the copies among the sent series that s matches, and whether there are others.
func (x *expansion) senders(s *parser.VectorSelector) (others bool, copies []labels.Labels) {
	plain := expansion{recordings: &Recordings{byName: x.recordings.byName}}
	rules, sent := plain.recording(s, 0), x.recordings.sent
	// One who asks for a label that the rule does not have can mean nothing but what was sent.
	meant := slices.ContainsFunc(s.LabelMatchers, func(m *labels.Matcher) bool { return !m.Matches("") && drops(rules, m.Name) })
	found, dropped := map[string]labels.Labels{}, map[string]bool{}
	sent.Series(sentWith(s.LabelMatchers, labels.EmptyLabels()), func(series labels.Labels) bool {
		b := labels.NewScratchBuilder(0)
		series.Range(func(l labels.Label) {
			if _, known := dropped[l.Name]; !known {
				dropped[l.Name] = drops(rules, l.Name)
			}
			if dropped[l.Name] {
				b.Add(l.Name, l.Value)
			}
		})
		if external := b.Labels(); meant || external.IsEmpty() || len(found) == maxSenders {
			others = true
		} else {
			found[external.String()] = external
		}
		return !meant && len(found) < maxSenders || !others
	})
	inputs := append(parser.ExtractSelectors(rules), plain.replaced[1:]...) // The recorded names that it reads may be sent too.
	for _, key := range slices.Sorted(maps.Keys(found)) {
		external := found[key]
		if external.Len() > 1 { // Federation gives its own job to the series that have none.
			external = labels.NewBuilder(external).Del(model.JobLabel).Labels()
		}
		feeds := len(inputs) == 0 // A constant is the same wherever it is evaluated.
		for _, input := range inputs {
			if !feeds {
				sent.Series(sentWith(input, external), func(labels.Labels) bool { feeds = true; return false })
			}
		}
		if feeds {
			copies = append(copies, found[key])
		} else {
			others = true
		}
	}
	return others, copies
}

// drops reports whether it is certain that none of e's results has a label.
func drops(e parser.Expr, label string) bool {
	switch n := e.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		return false
	case *parser.AggregateExpr:
		if names(n.Param, label) {
			return false
		}
		chooses := slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO}, n.Op)
		if !chooses && slices.Contains(n.Grouping, label) == n.Without {
			return true
		}
	case *parser.Call:
		if strings.HasPrefix(n.Func.Name, "label_") && names(n.Args[1], label) {
			return false
		}
	case *parser.BinaryExpr:
		switch m := n.VectorMatching; {
		case m == nil || slices.Contains(m.Include, label):
		case n.Op == parser.LAND, n.Op == parser.LUNLESS, m.Card == parser.CardManyToOne:
			return drops(n.LHS, label)
		case m.Card == parser.CardOneToMany:
			return drops(n.RHS, label)
		case m.Card == parser.CardOneToOne && slices.Contains(m.MatchingLabels, label) != m.On:
			return true
		}
	}
	all := true
	engine.EachChild(e, func(child *parser.Expr) {
		all = all && ((*child).Type() == parser.ValueTypeScalar || drops(*child, label))
	})
	return all
}

// byPattern returns what a selector sees, if it has a regular expression for its name. One that takes any name is for
// counting what is saved, and would evaluate every rule.
func (x *expansion) byPattern(s *parser.VectorSelector) parser.Expr {
	const mark = "vouch_name" // `or` does not tell series apart by their names.
	onName := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel }
	if !slices.ContainsFunc(s.LabelMatchers, func(m *labels.Matcher) bool { return onName(m) && !m.Matches("\x00") }) {
		return s
	}
	var each []parser.Expr
	var quoted []string
	for _, name := range x.recordings.Names() {
		if len(x.recordings.selected(name, s.LabelMatchers)) == 0 || slices.ContainsFunc(x.path, func(r *Rule) bool { return r.Name == name }) {
			continue
		}
		one := *s
		one.LabelMatchers = append(slices.DeleteFunc(slices.Clone(s.LabelMatchers), onName), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name))
		var e parser.Expr = &one
		x.expand(&e)
		each, quoted = append(each, setLabel(e, mark, name)), append(quoted, regexp.QuoteMeta(name))
	}
	if len(x.path) > 0 { // The result may be asked again, and must not find the rules that it is in.
		s.LabelMatchers = sentWith(s.LabelMatchers, labels.EmptyLabels())
	}
	if each == nil {
		return s
	}
	s.LabelMatchers = append(slices.Clip(s.LabelMatchers), labels.MustNewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, strings.Join(quoted, "|")))
	return setLabel(union(append(each, s)), mark, "")
}
