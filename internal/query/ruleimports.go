package query

import (
	"cmp"
	"context"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/query/spread"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// What is here lets a rule's imported results stand where the samples do not fill its window.

// sentUnder returns a selector for what has been sent under a rule's name, by its team.
func sentUnder(r *rulebook.Rule) []*labels.Matcher {
	return r.Team().Narrow([]*labels.Matcher{rulebook.Equal(model.MetricNameLabel, r.Name)})
}

// Imported waits for no producer, since an import is history. Nearly always the rosters say that there is nothing to read.
func (s *ruleSource) Imported(ctx context.Context, r *rulebook.Rule, times tile.Span) (all []recording.Imported, _ error) {
	q, err := s.outer.preparedOf(r).sent()
	if err != nil {
		return nil, err
	}
	var stores spread.Union
	for i, scope := range q.Scopes(len(s.outer.shards)) {
		one, position := s.outer.shards[i], s.cut.Positions[i]
		if one == shard.Omitted {
			continue
		} else if err := scope.Fill(ctx, one.Roster()); err != nil {
			return nil, err
		} else if !one.Roster().Lacks(scope, position, batch.Span{From: times.From - 1, To: times.To}) {
			stores = append(stores, spread.Member{Queryable: one.At(position, s.cut.Ceiling), Elsewhere: elsewhere(one)})
		}
	}
	if stores == nil {
		return nil, nil
	}
	err = s.finish(ctx, s.nest(q, "", engine.Grid{}, recording.Lens{}), func(ctx context.Context, a *attempt) error {
		ctx = exact.WithClaim(ctx, a.claim(0))
		querier, err := stores.Querier(times.From, times.To)
		if err != nil {
			return err
		}
		defer querier.Close()
		set := querier.Select(ctx, false, &storage.SelectHints{Start: times.From, End: times.To}, append(sentUnder(r), recording.FromImports)...)
		for err == nil && set.Next() {
			name, it := set.At().Labels(), set.At().Iterator(nil)
			series := engine.AppendSamples(promql.Series{Metric: labels.NewBuilder(name).Del(engine.SenderLabel).Labels().Copy()}, it)
			if len(series.Floats)+len(series.Histograms) > 0 {
				all = append(all, recording.Imported{Series: series, Presumed: name.Get(engine.SenderLabel) != recording.ImportSender})
			}
			err = cmp.Or(it.Err(), meter.Charge(ctx, meter.Cost{Bytes: engine.Size(promql.Matrix{series})}))
		}
		return s.outer.expired(cmp.Or(err, set.Err()))
	})
	return all, s.failure(ctx, r, times.To-times.From <= r.ImportLead()+engine.Lookback.Milliseconds(), err)
}

func (s *ruleSource) Saved(ctx context.Context, r *rulebook.Rule, expr string, g engine.Grid) (promql.Matrix, error) {
	q, err := s.outer.cache.get(ctx, expr, s.outer.cfg.ProducerLabel, s.outer.now, nil)
	if err != nil {
		return nil, err
	}
	a := s.nest(q, expr, g, recording.Lens{})
	a.req.Source = certificate.Exact
	err = s.finish(ctx, a, func(ctx context.Context, a *attempt) error { return a.evaluateQuery(ctx) })
	if err != nil {
		return nil, s.failure(ctx, r, g.Len() == 1, err)
	}
	s.note(a)
	return engine.ToMatrix(a.answer.Value), nil
}
