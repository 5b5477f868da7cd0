package recording

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/plan"
	"vouch/internal/query/coverage"
)

// A panel of sum(instance:cpu) would add up an hour of every host at each refresh, for each viewer. So an aggregation of
// recorded series that recurs is taken for a rule of its own, whose interval is the panel's step. A refresh then evaluates one step, once.

// unnamed is the name of such rules, which no query can select.
const unnamed = "\xfeaggregation"

// IsUnnamed reports whether the rule stands for a part of a query.
func (r *Rule) IsUnnamed() bool { return r.Name == unnamed }

// Recur puts placeholders in the place of such aggregations, in a copy of the view's expression, and adds their values.
// It reports whether any selector is left. complete is as for Open.
func (v *View) Recur(ctx context.Context, expr *parser.Expr, values map[string]promql.Matrix, complete bool) (selects bool, err error) {
	var visit func(place *parser.Expr)
	visit = func(place *parser.Expr) {
		e := *place
		_, isSubquery := e.(*parser.SubqueryExpr)
		if !coverage.IsOperand(e) && !isSubquery && !function.AsksPresence.In(e) && !engine.CallsInfo(e) {
			engine.EachChild(e, visit)
			return
		}
		var m promql.Matrix
		if r := v.unnamedRule(e); r != nil && err == nil {
			m, err = v.stepsOf(ctx, r, complete)
		}
		if m == nil {
			selects = selects || !engine.HasOnlyPlaceholders(e)
			return
		}
		name := strconv.Itoa(len(values))
		values[name], *place = m, &parser.ParenExpr{Expr: engine.Placeholder(name), PosRange: e.PositionRange()}
	}
	visit(expr)
	return selects, err
}

// unnamedRule returns nil unless a part of the view's expression is such an aggregation.
func (v *View) unnamedRule(e parser.Expr) *Rule {
	interval := cmp.Or(v.grid.Step, plan.BaseStep.Milliseconds())
	a, aggregates := e.(*parser.AggregateExpr)
	if !aggregates || v.grid.Start%interval != 0 || slices.ContainsFunc(a.Grouping, schema.IsMetadataLabel) || engine.HasPlaceholders(e) {
		return nil
	}
	type key struct {
		at       posrange.PositionRange
		interval int64
	}
	if known, ok := v.query.unnamed.Load(key{e.PositionRange(), interval}); ok {
		return known.(*Rule)
	}
	e = engine.Clone(e)
	var reads [][]*Rule
	eachSelector(e, engine.Grid{}, func(s site) {
		reads = append(reads, nil)
		if rd := v.readOf(s.whole); rd != nil {
			s.selector.LabelMatchers, reads[len(reads)-1] = rd.use.matchers, rd.rules
		}
	})
	r := &Rule{Query: newQuery(e, reads), steps: always}
	r.Name, r.Expr, r.Interval = unnamed, engine.Print(e), interval
	r.Query.makesSeries = r.Query.makesSeries || makesSeries(e)
	r.Query.measure(interval)
	r.version = hash(xxhash.Sum64String(r.Expr), uint64(interval))
	for input := range r.Query.Rules {
		r.version += input.version
	}
	if !r.Query.ReadsRules() {
		r = nil
	}
	v.query.unnamed.Store(key{a.PositionRange(), interval}, r)
	return r
}

// stepsOf returns nil if anything is to be said of the steps, such as that they fail. The query then finds that out for itself.
func (v *View) stepsOf(ctx context.Context, r *Rule, complete bool) (promql.Matrix, error) {
	q := r.Alone()
	own, err := v.session.Open(ctx, q, nil, q.Expr, v.grid, v.lens, complete)
	if err == nil {
		err = own.Fill(ctx, true)
	}
	if err != nil || len(own.Notes()) > 0 {
		return nil, err
	}
	m := promql.Matrix{}
	for _, s := range own.reads[0].selected(nil) {
		series := promql.Series{Metric: labels.NewBuilder(s.Labels()).Del(model.MetricNameLabel).Labels(), Floats: make([]promql.FPoint, 0, v.grid.Len())}
		for r, steps := range s.eachRun {
			s.floats(r, steps, func(t int64, f float64) { series.Floats = append(series.Floats, promql.FPoint{T: t, F: f}) })
			for _, p := range r.series.histograms {
				if steps.has(r.piece.step(p.T)) {
					series.Histograms = append(series.Histograms, p)
				}
			}
		}
		if err := v.session.Charge(16 * int64(v.grid.Len())); err != nil {
			return nil, err
		}
		m = append(m, series)
	}
	sort.Sort(m)
	return m, nil
}
