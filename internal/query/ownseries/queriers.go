package ownseries

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/spread"
	"vouch/internal/team"
)

// An AlertSource has the cluster's own series, and the names of its alerting rules.
type AlertSource interface {
	Builtin() storage.Queryable
	AlertNames() AlertNames
	// Live returns it as if no rule were in the shadow.
	Live() AlertSource
}

// AlertNames has, for the name of each of the cluster's own alerts, the teams that have such a rule. Nil stands for the whole cluster.
type AlertNames map[string][]*team.Team

// Has reports whether a series of ALERTS is one that the cluster may make itself.
func (n AlertNames) Has(series labels.Labels) bool {
	return slices.ContainsFunc(n[series.Get(model.AlertNameLabel)], func(t *team.Team) bool { return t.Owns(series) })
}

// WithAlerts lets the patterns for names see the cluster's own ALERTS, in place of those that were sent for the same rules.
// anyName includes those that take any name, and byName the name itself.
func WithAlerts(saved storage.Queryable, from AlertSource, anyName, byName bool) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		own, err := from.Builtin().Querier(mint, maxt)
		if err != nil {
			return nil, err
		}
		q, err := saved.Querier(mint, maxt)
		return alertsQuerier{q, own, from.AlertNames, anyName, byName}, err
	})
}

type alertsQuerier struct {
	storage.Querier
	own             storage.Querier
	names           func() AlertNames
	anyName, byName bool
}

func (q alertsQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	alerts := AlertsByPattern(matchers)
	if q.byName && SelectsBuiltin(matchers) && engine.MetricName(matchers) == Alerts {
		alerts = matchers
	}
	if alerts == nil || engine.TakesAnyName(matchers) && !q.anyName {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	sets := []storage.SeriesSet{q.own.Select(ctx, sorted, hints, alerts...), othersAlerts{q.Querier.Select(ctx, sorted, hints, matchers...), q.names()}}
	if sorted {
		return storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge)
	}
	return spread.Chain(sets)
}

// othersAlerts leaves out the ALERTS that have some names.
type othersAlerts struct {
	storage.SeriesSet
	ours AlertNames
}

func (s othersAlerts) Next() bool {
	for s.SeriesSet.Next() {
		if l := s.At().Labels(); l.Get(model.MetricNameLabel) != Alerts || !s.ours.Has(l) {
			return true
		}
	}
	return false
}

// WithoutOwn is a store that gives a selector on one of the cluster's own names only its savedPart.
type WithoutOwn struct{ storage.Queryable }

func (w WithoutOwn) Querier(mint, maxt int64) (storage.Querier, error) {
	q, err := w.Queryable.Querier(mint, maxt)
	return withoutOwnQuerier{q}, err
}

type withoutOwnQuerier struct{ storage.Querier }

func (q withoutOwnQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	matchers = SavedPart(matchers)
	if matchers == nil {
		return storage.EmptySeriesSet()
	}
	return q.Querier.Select(ctx, sorted, hints, matchers...)
}
