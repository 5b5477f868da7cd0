package coverage

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"unique"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
)

// The groups of count_values go by their members' values, which no roster has. Withhold takes all of them for one, and so
// would show the count of a value that only dark hosts have. What is here looks at those hosts' values.

// An Evaluator gives an expression's results at the cut, with nothing withheld. Unless producers is nil, only theirs are needed.
type Evaluator func(expr parser.Expr, g engine.Grid, producers []string) (promql.Matrix, error)

// mostByValue bounds the evaluations for one query. The groups of any further count_values may lack nobody.
const mostByValue = 4

// CountsValues is false if ByValue can have nothing to do.
func (r *Rule) CountsValues() bool { return r.countsValues }

// ByValue returns what must be withheld besides what Withhold gives.
func (r *Rule) ByValue(cache *Cache, completeness *rosterview.Completeness, least float64, g engine.Grid, evaluate Evaluator) (_ []Withheld, err error) {
	evaluated, by := 0, policy{least: least}
	withheld, _ := r.spread(r.expr, g, by, func(o *operand, g engine.Grid) (found []Withheld, _ bool) {
		if !isCountValues(o.expr) || err != nil {
			return nil, false
		}
		agg := o.expr.(*parser.AggregateExpr)
		missing, _ := NewRule(agg.Expr, r.producerLabel).withhold(agg.Expr, cache, completeness, policy{least: least, unordered: true}, g)
		if len(missing) == 0 {
			return nil, false
		} else if evaluated++; evaluated > mostByValue {
			return NewRule(agg, r.producerLabel).withhold(agg, cache, completeness, policy{least: 1}, g)
		}
		found, err = r.byValue(agg, missing, least, g, evaluate)
		return found, false
	})
	return withheld, err
}

func isCountValues(e parser.Expr) bool {
	a, ok := e.(*parser.AggregateExpr)
	return ok && a.Op == parser.COUNT_VALUES
}

// A valueGroup is one group of count_values. Each text is kept once, since it may be long and have any number of points.
type valueGroup struct{ rest, value unique.Handle[string] }

// A valueStep is such a group at one step.
type valueStep struct {
	valueGroup
	at int64
}

// A contribution is what missing producers give to one.
type contribution struct {
	members, producers int
	last               string // of those producers
}

// byValue judges the groups that have some of the members which are missing.
func (r *Rule) byValue(agg *parser.AggregateExpr, missing []Withheld, least float64, g engine.Grid, evaluate Evaluator) (withheld []Withheld, _ error) {
	members, err := evaluate(agg.Expr, g, producersOf(missing, r.producerLabel))
	if err != nil {
		return nil, err
	}
	given := r.sortOut(agg, members, NewIndex(missing))
	if len(given) == 0 {
		return nil, nil
	}
	counts, err := evaluate(agg, g, nil)
	for _, s := range counts {
		group := valueGroup{unique.Make(otherLabels(agg, s.Metric).String()), unique.Make(s.Metric.Get(text(agg.Param)))}
		var pattern Pattern
		for _, p := range s.Floats {
			t, found := given[valueStep{group, p.T}]
			if !found {
				continue
			}
			// The complete producers are taken to have as many members each as the missing ones.
			complete := (max(0, int(p.F)-t.members)*t.producers + t.members - 1) / t.members
			if !covered(complete, t.producers, least) {
				if pattern == nil && agg.Without {
					pattern = patternOf(s.Metric)
				} else if pattern == nil {
					pattern = patternOf(s.Metric).spelled(agg.Grouping)
				}
				withheld = append(withheld, Withheld{Pattern: pattern, From: p.T, To: p.T, Coverage: share(complete, t.producers)})
			}
		}
	}
	return joinRuns(withheld, g.Step), err
}

// producersOf returns nil unless each group is of one producer.
func producersOf(groups []Withheld, producerLabel string) []string {
	all := map[string]struct{}{}
	for _, w := range groups {
		id, known := w.Pattern.value(producerLabel)
		if !known {
			return nil
		}
		all[id] = struct{}{}
	}
	return slices.Sorted(maps.Keys(all))
}

// sortOut sorts the points at which members are missing into their groups.
func (r *Rule) sortOut(agg *parser.AggregateExpr, members promql.Matrix, missing Index) map[valueStep]contribution {
	producer := func(s promql.Series) string { return s.Metric.Get(r.producerLabel) }
	slices.SortFunc(members, func(a, b promql.Series) int { return strings.Compare(producer(a), producer(b)) })
	given, name := map[valueStep]contribution{}, text(agg.Param)
	keepsValue := !agg.Without || !slices.Contains(agg.Grouping, name) && !schema.IsMetadataLabel(name)
	for _, s := range members {
		var spans []Withheld
		missing.Covering(s.Metric, func(w Withheld) { spans = append(spans, w) })
		if spans == nil {
			continue
		}
		rest := unique.Make(otherLabels(agg, s.Metric).String())
		add := func(at int64, value string) {
			if !slices.ContainsFunc(spans, func(w Withheld) bool { return w.From <= at && at <= w.To }) {
				return
			}
			if !keepsValue {
				value = ""
			}
			key := valueStep{valueGroup{rest, unique.Make(value)}, at}
			t := given[key]
			if id := producer(s); id == "" || id != t.last { // A member without one stands for many.
				t.producers++
				t.last = id
			}
			t.members++
			given[key] = t
		}
		for _, p := range s.Floats {
			add(p.T, strconv.FormatFloat(p.F, 'f', -1, 64))
		}
		for _, p := range s.Histograms {
			add(p.T, p.H.String())
		}
	}
	return given
}

// otherLabels returns those of the result that counts a member, but for the value. A result is its own member.
func otherLabels(agg *parser.AggregateExpr, member labels.Labels) labels.Labels {
	b := labels.NewBuilder(member).Del(text(agg.Param))
	if agg.Without {
		schema.Metadata{}.SetToLabels(b.Del(agg.Grouping...))
		return b.Labels()
	}
	return b.Keep(agg.Grouping...).Labels()
}
