package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/evidence"
)

func (r *replica) noteEffect(e evidence.Effect) {
	if e.Kind == evidence.Published || e.Kind == evidence.Kept || e.Kind == evidence.Erased {
		r.effects = append(r.effects, e)
	}
}

// stored returns what the raw store holds where the last record's effects say that it wrote, senders' own series included.
// A sample that they leave out stays unknown to the oracle, which then finds it lost, or wrongly in an answer.
func (r *replica) stored() (all []promql.Series) {
	r.server.must(r.core.Publish())
	for _, e := range r.effects {
		producer := labels.MustNewMatcher(labels.MatchEqual, producerLabel, r.core.WorkingRoster().Producers()[e.Producer].ID)
		q, err := r.raw.Querier(e.Span.From+1, e.Span.To)
		r.server.must(err)
		set := q.Select(context.Background(), true, nil, producer)
		for set.Next() {
			s := engine.AppendSamples(promql.Series{Metric: set.At().Labels()}, set.At().Iterator(nil))
			outside := func(t int64) bool { return t <= e.Span.From || t > e.Span.To }
			s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return outside(p.T) })
			s.Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return outside(p.T) })
			all = append(all, s)
		}
		r.server.must(errors.Join(set.Err(), q.Close()))
	}
	return all
}
