package compare

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/ruler/rule"
)

// Two healthy systems with the same samples can differ by the luck of timing, in three ways:
//
//   - Each evaluates a recording rule at moments of its own.
//   - A scrape falls on the very start of a window, which only Prometheus 2 includes.
//   - Vouch shows the scrape of the other replica of a pair.
//
// So a query is first asked as it stands. A point that differs is the same if it agrees once the luck is taken out.

// recordings has the rules of each recorded name, in one spelling.
type recordings map[string]map[string]bool

func (r recordings) add(name, query string, own model.LabelSet) {
	if expr, err := engine.Parse(query); err == nil {
		query = engine.Print(expr)
	}
	if r[name] == nil {
		r[name] = map[string]bool{}
	}
	r[name][own.String()+query] = true
}

// addRulesBehind adds the loaded recording rules whose names are read, unless a file has brought them. A reader of such
// a name may be compared on what Prometheus has recorded, which says nothing of what Vouch computes the name from.
func (c *Comparison) addRulesBehind() {
	covered := map[string]bool{}
	for _, k := range c.checks {
		covered[k.item.Name] = covered[k.item.Name] || k.item.Kind == "record"
	}
	add := func(name string) {
		covered[name] = true
		for _, r := range c.loaded[name] {
			c.addRule("loaded as "+r.file, rule.Spec{Name: name, Records: true, Expr: r.expr}, r.interval)
		}
	}
	for i := 0; i < len(c.checks); i++ { // The list grows.
		for _, query := range c.checks[i].queries {
			expr, _ := engine.Parse(query)
			for _, selector := range parser.ExtractSelectors(expr) {
				if name := engine.MetricName(selector); c.recordedByBoth[name] && !covered[name] {
					add(name)
				}
			}
		}
	}
}

// Prepare comes after the last Add. It learns what both sides record, and checks that Vouch has the sender.
func (c *Comparison) Prepare(ctx context.Context) error {
	groups, err := c.Vouch.Rules(ctx)
	if err != nil {
		return err
	}
	ours := recordings{}
	c.loaded = map[string][]loadedRule{}
	for _, g := range groups {
		for _, r := range g.Rules {
			if r.Alerting == nil {
				own := model.LabelSet{}
				r.Labels.Range(func(l labels.Label) { own[model.LabelName(l.Name)] = model.LabelValue(l.Value) })
				ours.add(r.Name, r.Query, own)
				c.loaded[r.Name] = append(c.loaded[r.Name], loadedRule{g.File, r.Query, time.Duration(g.Interval * float64(time.Second))})
			}
		}
	}
	c.recordedByBoth = map[string]bool{ownseries.Alerts: true}
	for _, name := range slices.Sorted(maps.Keys(ours)) {
		theirs := c.Prometheus.recordings[name]
		c.recordedByBoth[name] = maps.Equal(ours[name], theirs)
		if theirs != nil && !c.recordedByBoth[name] {
			c.report.Notes = append(c.report.Notes, fmt.Sprintf("Prometheus and Vouch have loaded different rules for %s.", name))
		}
	}
	c.addRulesBehind()

	c.added = c.Prometheus.external.Clone()
	for _, m := range c.Match {
		if m.Type == labels.MatchEqual {
			c.added[model.LabelName(m.Name)] = model.LabelValue(m.Value)
		}
	}
	if c.Sender == "" {
		return nil
	}
	c.added[engine.SenderLabel] = model.LabelValue(c.Sender)
	reply, err := c.askVouch(ctx, fmt.Sprintf("count(up{%s=%q})", engine.SenderLabel, c.Sender), grid{start: c.End, end: c.End})
	if err == nil && reply.Err() == nil && len(reply.Data.Series) == 0 {
		return fmt.Errorf("the sender %q has sent no target for that time; this lists those that have: vouch query 'count by (%s) (up{%[2]s=~\".+\"})'", c.Sender, engine.SenderLabel)
	}
	return err
}

// rewritten returns a query after edit has seen each of its nodes, or the very text if edit reports no change.
func rewritten(query string, edit func(parser.Node) bool) string {
	expr, err := engine.Parse(query)
	if err != nil {
		return query // Both sides will say what is wrong.
	}
	changed := false
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		changed = edit(node) || changed
		return nil
	})
	if !changed {
		return query
	}
	return engine.Print(expr)
}

// narrowed adds matchers to the selectors of the metrics that applies accepts.
func narrowed(query string, applies func(metric string) bool, more ...*labels.Matcher) string {
	return rewritten(query, func(node parser.Node) bool {
		s, ok := node.(*parser.VectorSelector)
		if !ok || len(more) == 0 || !applies(engine.MetricName(s.LabelMatchers)) {
			return false
		}
		s.LabelMatchers = append(s.LabelMatchers, more...)
		return true
	})
}

func anyMetric(string) bool { return true }

// A leveller takes one kind of luck out of a question.
type leveller struct {
	when  string
	level func(*question)
}

func (c *Comparison) levellers() []leveller {
	all := []leveller{{"on the results that Prometheus has recorded, at moments of its own", func(q *question) {
		q.ofVouch = narrowed(q.ofVouch, func(metric string) bool { return c.recordedByBoth[metric] }, labels.MustNewMatcher(labels.MatchEqual, engine.SentOnly, ""))
	}}}
	if c.Prometheus.closedWindows {
		all = append(all, leveller{"if Prometheus leaves out a sample at the very start of a window, as version 3 does", openWindows})
	}
	if c.Sender != "" {
		all = append(all, leveller{"on the samples of the sender " + c.Sender, func(q *question) {
			q.ofVouch = narrowed(q.ofVouch, anyMetric, labels.MustNewMatcher(labels.MatchEqual, engine.SenderLabel, c.Sender))
		}}, leveller{"on the samples of the sender " + c.Sender + ", with the import as its history", func(q *question) {
			q.ofVouch = rewritten(q.ofVouch, func(node parser.Node) bool {
				s, ok := node.(*parser.VectorSelector)
				if ok {
					s.LabelMatchers = append(engine.AnySender(s.LabelMatchers), labels.MustNewMatcher(labels.MatchEqual, engine.SenderLabel, c.Sender+engine.WithImport))
				}
				return ok
			})
		}})
	}
	return all
}

// openWindows leaves subqueries alone: their steps always fall on the start, so that is no luck.
func openWindows(q *question) {
	var slack float64
	q.ofPrometheus = rewritten(q.ofPrometheus, func(node parser.Node) bool {
		s, ok := node.(*parser.MatrixSelector)
		if !ok || s.Range < time.Second {
			return false
		}
		s.Range -= time.Millisecond
		slack = max(slack, 2/float64(s.Range.Milliseconds())) // An increase is extrapolated over that millisecond too.
		return true
	})
	q.tolerance += slack
}

// measure compares a query, as far as its points matter. within is as for differsBehind.
func (c *Comparison) measure(ctx context.Context, expr string, g grid, matters func(point) bool, within ...string) (*outcome, error) {
	q := question{expr, narrowed(expr, anyMetric, c.Match...), c.Tolerance}
	o, err := c.ask(ctx, q, g)
	if err != nil {
		return nil, err
	}
	o.differing = slices.DeleteFunc(o.differing, func(p point) bool { return !matters(p) })
	g.start, g.end = min(g.start, o.end), o.end
	var isReal func(point) bool
	for _, l := range c.levellers() {
		before := q
		l.level(&q)
		if len(o.differing) == 0 || q == before {
			continue
		}
		again, err := c.ask(ctx, q, g)
		if err == nil && isReal == nil {
			isReal, err = c.differsBehind(ctx, expr, g, o.differing, within)
		}
		if err != nil {
			o.notes = append(o.notes, err.Error())
		} else if agreed := o.settle(again, matters, isReal); len(agreed) > 0 {
			p := agreed[0]
			o.notes = append(o.notes, fmt.Sprintf("Some points agree only %s. Otherwise %s is %s in Prometheus and %s in Vouch, for example.", l.when, p.Series, p.Exact, p.Summary))
		}
	}
	return o, nil
}

// settle takes out the differences on which a second outcome agrees, and returns them. What that withholds proves nothing.
func (o *outcome) settle(again *outcome, matters, isReal func(point) bool) (agreed []point) {
	if again.end != o.end {
		return nil
	}
	type place struct {
		series string
		time   model.Time
	}
	differs := map[place]bool{}
	for _, p := range slices.Concat(again.differing, again.excused) {
		differs[place{p.Series, p.Time}] = matters(p)
	}
	o.differing = slices.DeleteFunc(o.differing, func(p point) bool {
		agrees := !differs[place{p.Series, p.Time}] && !again.withholds(o.series[p.Series], p.Time) && !isReal(p)
		if agrees {
			agreed = append(agreed, p)
		}
		return agrees
	})
	return agreed
}
