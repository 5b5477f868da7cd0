package dispatch

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/plan"
	"vouch/internal/ruler/alert"
	"vouch/internal/server/api/call"
	"vouch/internal/storage/roster/rosterview"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// Each function here returns the part of something that the call's team may see, and all of it if the call has no team.

func (b *Backend) Producers(ctx context.Context, c *call.Call) ([]rosterview.Member, error) {
	all, err := b.Engine.Fleet(ctx)
	t := c.Team()
	return slices.DeleteFunc(all, func(m rosterview.Member) bool { return !t.Owns(m.Labels) }), err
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

func (b *Backend) Metadata(ctx context.Context, c *call.Call) ([]batch.Metadata, error) {
	all, err := b.Engine.Metadata(ctx)
	t := c.Team()
	if t == nil || err != nil {
		return all, err
	}
	raw, err := b.Engine.LookupNames(ctx, [][]*labels.Matcher{t.Narrow(nil)}, -apiv1.Farthest, apiv1.Farthest)
	if err != nil {
		return nil, err
	}
	q, err := raw.Querier(-apiv1.Farthest, apiv1.Farthest)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	names, _, err := q.LabelValues(ctx, model.MetricNameLabel, nil, t.Narrow(nil)...)
	return slices.DeleteFunc(all, func(m batch.Metadata) bool {
		return !slices.ContainsFunc(familySuffixes, func(suffix string) bool {
			_, found := slices.BinarySearch(names, m.Metric+suffix)
			return found
		})
	}), err
}
