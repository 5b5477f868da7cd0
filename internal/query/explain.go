package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/query/recall"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// Explain says where a query's answers will come from once it is planned, and at what cost on the
// fleet as it is now. It fails only if the context has ended, or its meter refuses the work.
func (e *Engine) Explain(ctx context.Context, q plan.Query) (apiv1.Explanation, error) {
	defer meter.Of(ctx).RefundTo(meter.Of(ctx).Held())
	x, err := e.explain(ctx, q)
	return x, cmp.Or(err, ctx.Err())
}

func (e *Engine) explain(ctx context.Context, q plan.Query) (apiv1.Explanation, error) {
	x := apiv1.Explanation{Expr: q.Expr, Source: string(certificate.Summary)}
	p, err := e.cache.prepare(ctx, q.Expr, e.cfg.ProducerLabel)
	if err == nil && e.derived != nil {
		var rules *recording.State
		if rules, err = e.derived.Recordings(ctx, 0); err == nil {
			p, err = e.withRules(p, rules, true, purseOf(ctx))
		}
	}
	switch _, refused := errors.AsType[*refusal.Error](err); {
	case refused:
		return x, err
	case err != nil:
		x.Source, x.Reason = "invalid", err.Error()
		return x, nil
	case len(p.selectors) == 0:
		x.Reason = "it reads no series"
		return x, nil
	case p.rules != nil && p.builtins == 0:
		return e.explainRecorded(ctx, q, p)
	case p.Split == nil:
		x.Source, x.Reason = string(certificate.Exact), p.Unplannable.Error()
		return x, nil
	}
	shards, unavailable := e.cfg.Shards(ctx)
	for i, h := range p.AsDeclared(q.Variant).Placeholders {
		entry := h.Entry(q, map[plan.ID]*plan.Definition{})
		x.Definitions = append(x.Definitions, entry.Def.Name())
		if i > 0 {
			x.Reason += "; "
		}
		x.Reason += h.Part.String()
		producers := 0
		for _, s := range shards {
			timer := meter.NewTimer(ctx)
			c := estimate(s, entry, timer)
			if err := cmp.Or(timer.Err(), ctx.Err(), meter.Charge(ctx, meter.Cost{Work: recall.SeriesCost * int64(1+c.series)})); err != nil {
				return x, err
			}
			producers += c.producers
			x.Series += c.series
			x.RowsPerStep += c.rows
			x.Bytes += c.bytes
			if c.overBudget != "" {
				x.Source = string(certificate.Exact)
				x.Reason = "it is over the plan's budget: " + c.overBudget
				return x, nil
			}
		}
		x.Producers = max(x.Producers, producers)
		if why, err := e.closedElsewhere(ctx, shards, entry.ID); why != "" {
			x.Source = string(certificate.Exact)
			x.Reason = "it is over the plan's budget: " + why
			return x, nil
		} else if unavailable == nil {
			unavailable = err
		}
	}
	if unavailable != nil {
		x.Reason += fmt.Sprintf(" (its cost is not known: %v)", unavailable)
	}
	return x, nil
}

// explainRecorded is explain for a query that reads rules. The costs are those of its aggregations of saved samples.
func (e *Engine) explainRecorded(ctx context.Context, q plan.Query, p *Prepared) (apiv1.Explanation, error) {
	x := apiv1.Explanation{Expr: q.Expr, Source: string(certificate.Summary), Reason: "the steps of recording rules"}
	if _, _, onlyRules := rulebook.Apart(p.Expr, engine.Grid{}, func(parser.Expr) bool { return true }); !onlyRules {
		x.Source, x.Reason = string(certificate.Exact), p.Unplannable.Error()
		return x, nil
	}
	for _, q.Expr = range p.rules.Planned() {
		part, err := e.explain(ctx, q)
		if err != nil || part.Source != x.Source {
			part.Expr = x.Expr
			return part, err
		}
		x.Reason += "; " + part.Reason
		x.Definitions = append(x.Definitions, part.Definitions...)
		x.Producers = max(x.Producers, part.Producers)
		x.Series += part.Series
		x.RowsPerStep += part.RowsPerStep
		x.Bytes += part.Bytes
	}
	return x, nil
}

// closedElsewhere says why a shard of other servers has given a view up, which its mirror does not know. It asks for no steps.
func (e *Engine) closedElsewhere(ctx context.Context, shards []shard.Reader, view plan.ID) (why string, _ error) {
	var distant []shard.Place
	for i, s := range shards {
		if elsewhere(s) {
			distant = append(distant, shard.Place{Shard: i, Position: s.Position()})
		}
	}
	if distant == nil || !slices.ContainsFunc(e.cfg.Plan().Entries, func(entry plan.Entry) bool { return entry.ID == view }) {
		return "", nil
	}
	responses := make([]slabs.ReadResponse, 1)
	responses[0].Reset()
	err := e.cfg.Distant(ctx, distant, []slabs.ReadRequest{{View: view, Grid: engine.Grid{Start: 1}}}, responses)
	return responses[0].OverBudget, err
}

type cost struct {
	producers, series, rows int
	bytes                   int64
	overBudget              string
}

// estimate takes each series to keep its labels, and to pass no threshold.
func estimate(s shard.Reader, entry plan.Entry, timer *meter.Timer) (c cost) {
	const rowBytes, binBytes, itemBytes = 20, 2, 9
	var selectors []rosterview.Selector
	for _, matchers := range entry.Selectors() {
		selectors = append(selectors, rosterview.NewSelector(matchers).Timed(timer))
	}
	var completeness rosterview.Completeness
	completeness.Reset()
	if _, err := s.Roster().Read(rosterview.NewScope(selectors), s.Position(), rosterview.Demand{Staleness: math.MaxInt32}, &completeness); err != nil {
		return c
	}
	groups := map[uint64]bool{}
	for _, catalog := range completeness.Lists[0].Catalogs {
		series := 0
		for i, sel := range selectors {
			sel.Active(catalog, func(l labels.Labels) {
				series++
				if i == 0 && entry.Filter.Op == 0 {
					groups[entry.Def.Merge.Group(entry.Def.Project(l)).Hash()] = true
				}
			})
		}
		c.producers++
		c.series += series
		if c.overBudget == "" {
			c.overBudget = s.Budget().CheckProducer(catalog.ID, entry.Def, series)
		}
	}
	c.rows = len(groups)
	c.bytes = int64(len(groups)) * rowBytes
	switch entry.Def.Merge.Kind {
	case summary.Quantile:
		c.bytes += int64(min(c.series, 1000*c.rows)) * binBytes
	case summary.Ranks:
		c.bytes += int64(min(c.series, 200*c.rows)) * itemBytes
	case summary.Distinct:
		c.bytes += int64(min(c.series, 30_000*c.rows)) * itemBytes
	}
	c.bytes *= entry.History / entry.Def.Step
	if _, actual := s.Weigh(entry.ID); actual != "" {
		c.overBudget = actual
	} else if c.overBudget == "" {
		c.overBudget = s.Budget().CheckView(c.bytes)
	}
	return c
}
