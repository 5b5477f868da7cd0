package dispatch

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/plan"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/alert"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// Each function here returns the part of something that the call's team may see, and all of it if the call has no team.

func (b *Backend) Producers(ctx context.Context, c *call.Call) ([]rosterview.Member, error) {
	return b.Engine.FleetOf(ctx, c.Team())
}

// BuiltinAlerts are about the whole cluster, and name anybody's rules.
func (b *Backend) BuiltinAlerts(c *call.Call, l *alert.Ledger) []alert.Alert {
	if c.Team() != nil {
		return nil
	}
	return b.Ruler.BuiltinAlerts(l)
}

// Sets has them by the names that the caller knows.
func (b *Backend) Sets(c *call.Call) map[string][]plan.Query {
	own := map[string][]plan.Query{}
	for stored, queries := range b.Control.Sets() {
		if name, ok := strings.CutPrefix(stored, c.Team().Prefix()); ok {
			own[name] = queries
		}
	}
	return own
}

// familySuffixes make the names of series from that of a described metric.
var familySuffixes = []string{"", "_total", "_bucket", "_count", "_sum", "_info"}

// Metadata gives a team what its own tokens have sent, and nothing of other teams'. What the cluster's have sent is
// kept by the metric's name alone, so it gets that help and unit only of a metric whose series are all its own.
func (b *Backend) Metadata(ctx context.Context, c *call.Call) ([]batch.Metadata, error) {
	all, err := b.Engine.Metadata(ctx)
	t := c.Team()
	if t == nil || err != nil {
		return withoutTeams(all), err
	}
	from, err := b.Engine.OnDisksFrom(ctx, nil) // An editor asks for this, and should not need the bucket.
	if err != nil {
		return nil, err
	}
	from = max(from, -apiv1.Farthest)
	own, err := metricsOf(ctx, b.Engine.LookupNames, from, t.Narrow(nil))
	if err != nil {
		return nil, err
	}
	shared, err := metricsOf(ctx, b.Engine.LookupSent, from, t.Others()...)
	if err != nil {
		return nil, err
	}
	var shown []batch.Metadata
	for _, m := range all {
		isIn := func(names map[string]bool) bool {
			return slices.ContainsFunc(familySuffixes, func(suffix string) bool { return names[m.Metric+suffix] })
		}
		if m.Team == "" && isIn(shared) {
			m = batch.Metadata{Metric: m.Metric, Type: m.Type}
		}
		if isIn(own) && (m.Team == "" || m.Team == t.Selector) {
			shown = append(shown, m)
		}
	}
	slices.SortStableFunc(shown, func(a, b batch.Metadata) int {
		return cmp.Or(cmp.Compare(a.Metric, b.Metric), cmp.Compare(b.Team, a.Team))
	})
	return withoutTeams(shown), nil
}

// withoutTeams keeps the first of the descriptions that differ only in who sent them.
func withoutTeams(all []batch.Metadata) []batch.Metadata {
	seen := map[batch.Metadata]bool{}
	kept := all[:0]
	for _, m := range all {
		if len(kept) > 0 && kept[len(kept)-1].Metric != m.Metric {
			clear(seen)
		}
		m.Team = ""
		if !seen[m] {
			seen[m], kept = true, append(kept, m)
		}
	}
	return kept
}

// metricsOf returns the names of the series that some selectors match from a time on.
func metricsOf(ctx context.Context, look func(context.Context, [][]*labels.Matcher, int64, int64) (storage.Queryable, error), from int64, selectors ...[]*labels.Matcher) (map[string]bool, error) {
	raw, err := look(ctx, selectors, from, apiv1.Farthest)
	if err != nil {
		return nil, err
	}
	q, err := raw.Querier(from, apiv1.Farthest)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	found := map[string]bool{}
	for _, matchers := range selectors {
		names, _, err := q.LabelValues(ctx, model.MetricNameLabel, nil, matchers...)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			found[strings.Clone(name)] = true
		}
	}
	return found, nil
}
