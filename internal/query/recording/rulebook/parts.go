package rulebook

import (
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/query/coverage"
)

// An Aggregation is one of saved samples alone, in a query that reads rules too. In sum(rate(errors[5m])) / job:requests:rate5m,
// the sum is a query of its own, which summaries can answer.
type Aggregation struct {
	Expr        parser.Expr
	Grid        engine.Grid
	Placeholder string
}

// Apart returns a copy of a query's expression with a placeholder for each such aggregation that take accepts.
// onlyRules says that each selector that is left has the name of a rule.
func Apart(expr parser.Expr, g engine.Grid, take func(parser.Expr) bool) (rest parser.Expr, all []Aggregation, onlyRules bool) {
	onlyRules = true
	var visit func(place *parser.Expr, g engine.Grid, may bool)
	visit = func(place *parser.Expr, g engine.Grid, may bool) {
		switch n := (*place).(type) {
		case *parser.VectorSelector:
			_, isUse := PlaceOf(n.LabelMatchers)
			onlyRules = onlyRules && isUse && engine.MetricName(n.LabelMatchers) != ""
		case *parser.SubqueryExpr:
			g = engine.SubqueryGrid(g, n)
			may = may && n.Timestamp == nil
		case *parser.Call:
			if function.Selects.In(n) { // It selects as it runs, at the time of its argument's selectors.
				may = false
				onlyRules = false
			}
		case *parser.AggregateExpr:
			if may && coverage.IsOperand(n) && readsOnlySaved(n) && take(n) {
				all = append(all, Aggregation{n, g, strconv.Itoa(len(all))})
				*place = &parser.ParenExpr{Expr: engine.Placeholder(all[len(all)-1].Placeholder), PosRange: n.PositionRange()}
				return
			}
		}
		engine.EachChild(*place, func(child *parser.Expr) { visit(child, g, may) })
	}
	rest = engine.Clone(expr)
	visit(&rest, g, true)
	return rest, all, onlyRules
}

func readsOnlySaved(e parser.Expr) bool {
	selectors := parser.ExtractSelectors(e)
	return len(selectors) > 0 && !engine.CallsInfo(e) && !slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool {
		_, isUse := PlaceOf(matchers)
		return isUse
	})
}

// A Need is a query on saved samples, of which summaries are to be kept.
type Need struct {
	Expr     string
	Interval int64 // of the rule that it is part of, or 0 if it is part of the query itself
}

// Needs returns those of a query. That is just the query unless it reads rules.
func (b *Book) Needs(text string) []Need {
	if len(b.index.names) == 0 {
		return []Need{{Expr: text}}
	} else if known, ok := b.needs.Load(text); ok {
		return known.(*textNeeds).all
	}
	found := b.findNeeds(text)
	b.needs.Store(text, found)
	return found.all
}

// textNeeds are those of a query's text.
type textNeeds struct {
	all     []Need
	metrics []string // that it selects; nil if it reads a rule, or has a selector for several metrics
}

// findNeeds does not parse again what an edit cannot have changed. There may be 100,000 alerting rules.
func (b *Book) findNeeds(text string) *textNeeds {
	isRecorded := func(name string) bool { return b.index.byName[name] != nil }
	known, _ := b.earlierNeeds.Load(text)
	if earlier, ok := known.(*textNeeds); ok && earlier.metrics != nil && !slices.ContainsFunc(earlier.metrics, isRecorded) {
		return earlier
	}
	plain := &textNeeds{all: []Need{{Expr: text}}}
	expr, err := engine.Parse(text)
	if err != nil {
		return plain
	} else if q := b.Bind(expr); q != nil {
		return &textNeeds{all: q.needs()}
	}
	for _, matchers := range parser.ExtractSelectors(expr) {
		plain.metrics = append(plain.metrics, engine.MetricName(matchers))
	}
	if slices.Contains(plain.metrics, "") {
		plain.metrics = nil
	}
	return plain
}

func (q *Query) needs() (all []Need) {
	for _, text := range q.Planned() {
		all = append(all, Need{Expr: text})
	}
	for _, r := range q.behind() {
		if !r.Sent && !r.Ended() {
			all = append(all, r.Needs()...)
		}
	}
	return all
}

// Needs returns those of the rule's own query.
func (r *Rule) Needs() (all []Need) {
	if !r.Query.ReadsRules() {
		return []Need{{r.Expr, r.Interval}}
	}
	for _, text := range r.Query.Planned() {
		all = append(all, Need{text, r.Interval})
	}
	return all
}

// behind returns the rules that the query reads, itself or through others, as far as their text is known.
func (q *Query) behind() (found []*Rule) {
	seen := map[*Rule]bool{}
	for next := 0; ; next++ {
		for r := range q.Rules {
			if !seen[r] && r.Query != nil {
				found = append(found, r)
				seen[r] = true
			}
		}
		if next == len(found) {
			return found
		}
		q = found[next].Query
	}
}

// Planned returns the texts of the query's aggregations of saved samples.
func (q *Query) Planned() []string {
	q.apart.Do(func() {
		_, all, _ := Apart(q.Expr, engine.Grid{}, func(parser.Expr) bool { return true })
		for _, a := range all {
			q.planned = append(q.planned, engine.Print(a.Expr))
		}
	})
	return q.planned
}
