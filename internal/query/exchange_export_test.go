package query

import (
	"context"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// FilledBothWays returns a query's value as it is, and with its gaps filled: from summaries, and from raw samples.
// They are nil if it cannot be had exactly in both ways.
func (e *Engine) FilledBothWays(ctx context.Context, text string, g engine.Grid) (saved, summarized, raw parser.Value, err error) {
	a := e.newAttempt(Request{Expr: text, Grid: g, Options: Defaults(), Alerting: true})
	a.req.Source, a.metered.Context = certificate.Summary, ctx
	if a.prepare(ctx) != nil || len(a.query.selectors) == 0 {
		return nil, nil, nil, nil
	}
	if a.shards, err = a.shardsFor(ctx, a.query.need); err != nil {
		return nil, nil, nil, err
	}
	defer a.release()
	expr, err := engine.Resolve(a.query.expr, g)
	if err != nil || a.fromBestSource(ctx) != nil {
		return nil, nil, nil, err
	}
	from, to := engine.Span(expr, a.grid, 0)
	reads := batch.Span{From: from - 1, To: to}
	f := a.newFilling(expr, reads)
	if err := f.read(ctx, a.rawAtCut(a.holding(f)), a.cfg.ProducerLabel); err != nil {
		return nil, nil, nil, err
	}
	want, err := a.evaluateFilled(ctx, expr, reads, f)
	if err != nil {
		return nil, nil, nil, nil
	}
	got, rough, err := a.summarizeFilled(ctx, expr, f)
	if rough || err == errCheck { // The latter is for what only the engine can add up.
		return nil, nil, nil, nil
	}
	return valueOf(samplesOf(a.answer.Value), g), valueOf(got, g), valueOf(want, g), err
}
