package ruler

import (
	"slices"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/holdup"
)

// gatewayDownAfter lets the gateway's page come when those of its hosts would have.
const gatewayDownAfter = 25 * time.Second

func (r *Ruler) noteGateways(shards []shard.Reader) {
	if r.cfg.GoneGateways != nil {
		r.gatewaysDown.Store(new(gatewayAlerts(r.cfg.GoneGateways(), shards, r.cfg.ExternalURL)))
	}
}

// gatewayAlerts has one for each gateway that has gone, while some host that fell silent with it is still silent.
func gatewayAlerts(gone []holdup.Gateway, shards []shard.Reader, externalURL string) (all []alert.Alert) {
	for _, g := range gone {
		lacksItsHosts := func(s shard.Reader) bool { return s.Roster().LacksAnyHeldSince(g.Heard) }
		if g.Missed >= gatewayDownAfter && slices.ContainsFunc(shards, lacksItsHosts) {
			all = append(all, alert.GatewayDown(g.Name, int64(g.Heard)*1000, externalURL))
		}
	}
	return all
}
