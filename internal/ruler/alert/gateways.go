package alert

import (
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
)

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
