package builtin

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/rule"
)

// alertsOfPrometheus are what its alerting rules write.
var alertsOfPrometheus = []string{"ALERTS", "ALERTS_FOR_STATE"}

// isOnlyCopies reports whether the producer with no name has nothing but results of the cluster's own rules, from senders whose hosts
// are live. Those stop without markers when a Prometheus restarts without its rules, and no host has died then.
func isOnlyCopies(c *rosterview.Catalog, rules *rule.Set, rosters *query.Rosters) bool {
	if c.ID != "" || c.IsMember() {
		return false
	}
	copies := true
	rosterview.NewSelector(nil).Active(c, func(series labels.Labels) {
		name := series.Get(model.MetricNameLabel)
		copies = copies && (rules.Recording[name] != nil || slices.Contains(alertsOfPrometheus, name))
	})
	if !copies {
		return false
	}
	senders := c.Origins()
	known := len(senders) > 0
	for i, s := range rosters.Shards {
		senders = s.Roster().WithoutLiveHosts(senders, rosters.Positions[i])
	}
	return known && len(senders) == 0
}
