package alert

import (
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// WatermarkNote is the annotation that says how far the cluster has decided.
const WatermarkNote = "vouch_watermark"

// awayAfter leaves time to tell Alertmanager before a server that is cut off asks it.
const awayAfter = UnknownAfter - 40_000

// ServersAway has an alert for each member that has long been silent. By it, one that is only cut off learns that the others decide the rules.
func (l *Ledger) ServersAway(members []string, externalURL string) (all []Alert) {
	for _, name := range members {
		s, known := l.Servers[name]
		if len(l.States) == 0 || !known || l.Now < max(l.DownFrom(s)-Silence, l.Began)+awayAfter {
			continue
		}
		all = append(all, Alert{ActiveAt: s.Heard, FiredAt: s.Heard, Instance: Instance{
			Labels: labels.FromStrings(labels.AlertName, "VouchServerAway", "server", name, "severity", "none"),
			Annotations: labels.FromStrings(
				"summary", fmt.Sprintf("%s is down or cut off, and the others decide its rules.", name),
				"runbook_url", externalURL+"/runbook/VouchServerAway",
				WatermarkNote, time.UnixMilli(l.Now).UTC().Format(time.RFC3339),
			),
			Value: "1e+00",
		}})
	}
	return all
}

// GatewayDown returns the alert for a gateway that has been silent, with its hosts, since a time.
func GatewayDown(gateway string, since int64, externalURL string) Alert {
	return Alert{ActiveAt: since, FiredAt: since, Instance: Instance{
		Labels: labels.FromStrings(labels.AlertName, "VouchGatewayDown", "gateway", gateway, "severity", "page"),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("The gateway %s is silent, and so are hosts that push through it.", gateway),
			"description", "Start the gateway, or check its site. Its hosts count as down two minutes after it fell silent.",
			"runbook_url", externalURL+"/runbook/VouchGatewayDown",
		),
		Value: "1e+00",
	}}
}

// HostsReplaced returns the alert for silent machines that page nobody, since others of their kind have started.
func HostsReplaced(machines []string, since int64, externalURL string) Alert {
	return Alert{ActiveAt: since, FiredAt: since, Instance: Instance{
		Labels: labels.FromStrings(labels.AlertName, "VouchHostsReplaced", "severity", "ticket"),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("These hosts fell silent as others of their kind started, and are taken for replaced: %s.", Some(machines)),
			"description", "They page nobody. Retire those that were replaced, and check the others.",
			"runbook_url", externalURL+"/runbook/VouchHostsReplaced",
		),
		Value: "1e+00",
	}}
}
