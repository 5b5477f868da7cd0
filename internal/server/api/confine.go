package api

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/plan"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// Each function here returns the part of something that the call's team may see, and all of it if the call has no team.

// sees takes the name of a team, or "" for what is no team's.
func (c *call) sees(team string) bool { return c.team() == nil || c.team().Name == team }

func (c *call) producers(ctx context.Context, b *Backend) ([]roster.Member, error) {
	all, err := b.Engine.Fleet(ctx)
	t := c.team()
	return slices.DeleteFunc(all, func(m roster.Member) bool { return !t.Owns(m.Labels) }), err
}

func (c *call) rules(l *alert.Ledger) []*rule.Rule {
	t := c.team()
	if t == nil {
		return l.Rules().Rules
	}
	return slices.DeleteFunc(slices.Clone(l.Rules().Rules), func(r *rule.Rule) bool { return !l.Files[r.File].IsSeenBy(t) })
}

// otherTeam names the team that a file belongs to, unless that is the caller.
func (c *call) otherTeam(f rule.File) string {
	if c.team() != nil {
		return ""
	}
	return f.Team
}

// builtinAlerts are about the whole cluster, and name anybody's rules.
func (c *call) builtinAlerts(b *Backend, l *alert.Ledger) []alert.Alert {
	if c.team() != nil {
		return nil
	}
	return b.Ruler.BuiltinAlerts(l)
}

// sets has them by the names that the caller knows.
func (c *call) sets(b *Backend) map[string][]plan.Query {
	own := map[string][]plan.Query{}
	for stored, queries := range b.Control.Sets() {
		if name, ok := strings.CutPrefix(stored, c.team().Prefix()); ok {
			own[name] = queries
		}
	}
	return own
}

// storedName is the cluster's name for the rule file or the set in the path.
func (c *call) storedName() string { return c.team().Prefix() + c.r.PathValue("name") }

// shownName is the caller's name for one.
func (c *call) shownName(stored string) string { return strings.TrimPrefix(stored, c.team().Prefix()) }

// familySuffixes make the names of series from that of a described metric.
var familySuffixes = []string{"", "_total", "_bucket", "_count", "_sum", "_info"}

func (c *call) metadata(ctx context.Context, b *Backend) ([]batch.Metadata, error) {
	all, err := b.Engine.Metadata(ctx)
	t := c.team()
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
