package ruler

import (
	"slices"
	"strings"
	"time"

	"vouch/internal/query/coverage"
	"vouch/internal/ruler/alert"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/holdup"
)

// noteExcused raises the alerts that stand for a silence which would otherwise page falsely, or not at all.
func (r *Ruler) noteExcused(shards []shard.Reader) {
	members := r.cfg.Members()
	r.mu.RLock()
	away := r.ledger.ServersAway(members, r.cfg.ExternalURL)
	r.mu.RUnlock()
	all := slices.Concat(
		r.serversAway.after(3*refusalsEvery, away), // After an outage of all, each seems away until its next heartbeat.
		r.hostsReplaced.after(markersWithin, replacedAlerts(r.whatIf.Replacements(shards), r.cfg.ExternalURL)),
	)
	if r.cfg.GoneGateways != nil {
		all = append(all, gatewayAlerts(r.cfg.GoneGateways(), shards, r.cfg.ExternalURL)...)
	}
	r.excused.Store(&all)
}

// A streak is for how long each look has found alerts of some kind.
type streak time.Duration

// after returns those of one look, once there have been some for long enough.
func (s *streak) after(least time.Duration, found []alert.Alert) []alert.Alert {
	*s += streak(refusalsEvery)
	if found == nil {
		*s = 0
	}
	if *s < streak(least) {
		return nil
	}
	return found
}

// gatewayDownAfter lets the gateway's page come when those of its hosts would have.
const gatewayDownAfter = 25 * time.Second

// gatewayAlerts has one for each gateway that has gone, while some host that fell silent with it is still silent.
func gatewayAlerts(gone []holdup.Gateway, shards []shard.Reader, externalURL string) (all []alert.Alert) {
	for _, g := range gone {
		lacksItsHosts := func(s shard.Reader) bool { return s.Roster().LacksAnyHeldSince(g.Heard, g.HeldUntil()) }
		if g.Missed >= gatewayDownAfter && slices.ContainsFunc(shards, lacksItsHosts) {
			all = append(all, alert.GatewayDown(g.Name, int64(g.Heard)*1000, externalURL))
		}
	}
	return all
}

// markersWithin is how long a machine may seem replaced only because its stale markers are on their way.
const markersWithin = 2 * time.Minute

// replacedAlerts has one alert that lists the machines which rules take for replaced. One of them may have died just as another was added.
func replacedAlerts(replacements map[string]coverage.Replacement, externalURL string) []alert.Alert {
	var machines []string
	var since int64
	for key, r := range replacements {
		if !r.IsOfPod() {
			machines = append(machines, strings.ReplaceAll(key, "\x00", ""))
			since = max(since, r.By.Born)
		}
	}
	if machines == nil {
		return nil
	}
	slices.Sort(machines)
	return []alert.Alert{alert.HostsReplaced(machines, since, externalURL)}
}
