package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/engine"
	"vouch/internal/exact"
)

// maxExactSamples bounds the points that one exact query holds at once, at 16 bytes each.
const maxExactSamples = 25_000_000

// fromRaw answers from raw samples. The certificate keeps the checks that summaries failed.
func (a *attempt) fromRaw(ctx context.Context) error {
	c := &a.answer.Certificate
	failed := slices.DeleteFunc(c.Checks, func(c certificate.Check) bool { return c.OK })
	a.answer.Warnings, a.answer.Infos, a.withheld = nil, nil, nil
	if err := a.look(ctx); err != nil {
		return err
	}
	var err error
	if a.evidence.Stale() == nil {
		err = a.evaluateRaw(ctx)
	}
	refusal := a.certify(certificate.Exact)
	for i, check := range c.Checks {
		if j := slices.IndexFunc(failed, func(f certificate.Check) bool { return f.Name == check.Name }); j >= 0 && check.OK {
			c.Checks[i] = failed[j]
		}
	}
	if err == nil && refusal != nil {
		return refusal
	}
	return a.expired(err)
}

func (a *attempt) evaluateRaw(ctx context.Context) error {
	var value parser.Value = promql.Matrix{}
	if a.grid.Len() > 0 {
		// `@ end()` and the like mean the request's own times, not the watermark.
		expr, err := engine.Resolve(a.query.expr, a.req.Grid)
		if err != nil {
			return err
		}
		from, to := engine.Span(expr, a.grid, a.req.Lookback)
		cost := a.cost(from, to)
		if a.req.Class != exact.Alert || !a.query.onlyBuiltin() { // A dead host's page waits for nobody's slot.
			release, err := a.cfg.Budget.Acquire(ctx, a.req.Class, a.query.uses.Load() < 2, cost)
			if err != nil {
				return err
			}
			defer release()
		}
		var notes annotations.Annotations
		in := engine.Input{Raw: a.rawAtCut(), Lookback: a.req.Lookback, MaxSamples: maxExactSamples}
		if cost >= a.scatterCost && a.query.split != nil && a.query.builtins == 0 {
			value, notes, err = a.scatter(ctx, expr, in)
		} else {
			value, notes, err = engine.Eval(ctx, expr, a.grid, in)
		}
		if err != nil {
			return err
		}
		if a.annotate(notes); to > a.evidence.Watermark {
			a.answer.Warnings = append(a.answer.Warnings, "Vouch: the query reads past the watermark, where it sees no samples, so its newest points may change.")
		}
	}
	a.finish(value)
	return nil
}

// cost estimates the samples that the query decodes and the points that it computes.
func (a *attempt) cost(from, to int64) (samples int64) {
	for i, scope := range a.query.scopesFor(len(a.shards)) {
		size := scope.Size(a.shards[i].Roster())
		minutes := float64(max(0, min(to, a.evidence.Watermark, size.Latest)-max(from, size.Earliest))) / 60_000
		samples += int64(float64(size.PerMinute)*minutes) + int64(size.Series)*int64(a.grid.Len())
	}
	return samples
}

func (a *attempt) rawAtCut() storage.Queryable {
	all := make(union, len(a.shards))
	for i, s := range a.shards {
		all[i] = s.At(a.cut.positions[i], a.evidence.Watermark)
	}
	if a.query.builtins > 0 && a.derived != nil {
		all = append(all, a.derived.Builtin())
	}
	return all
}

// A union is the raw stores of all shards, which have no series in common.
type union []storage.Queryable

func (u union) Querier(mint, maxt int64) (storage.Querier, error) {
	var queriers []storage.Querier
	for _, q := range u {
		querier, err := q.Querier(mint, maxt)
		if err != nil {
			for _, opened := range queriers {
				opened.Close()
			}
			return nil, err
		}
		queriers = append(queriers, querier)
	}
	return unionQuerier{storage.NewMergeQuerier(queriers, nil, storage.ChainedSeriesMerge), queriers}, nil
}

// unionQuerier saves the sorting that Prometheus's merge would do for series that cannot clash.
type unionQuerier struct {
	storage.Querier
	each []storage.Querier
}

func (q unionQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if sorted {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	set := &chain{}
	for _, querier := range q.each {
		set.rest = append(set.rest, querier.Select(ctx, false, hints, slices.Clone(matchers)...))
	}
	return set
}

// A chain is one series set after another.
type chain struct {
	rest []storage.SeriesSet
	err  error
}

func (c *chain) Next() bool {
	for ; len(c.rest) > 0 && c.err == nil; c.rest = c.rest[1:] {
		if c.rest[0].Next() {
			return true
		}
		c.err = c.rest[0].Err()
	}
	return false
}

func (c *chain) At() storage.Series                { return c.rest[0].At() }
func (c *chain) Err() error                        { return c.err }
func (c *chain) Warnings() annotations.Annotations { return nil }
