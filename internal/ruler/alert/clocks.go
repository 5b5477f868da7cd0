package alert

import (
	"fmt"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/clock"
)

// ClockWrong returns the alert for a wall clock that the cluster is doing without.
func ClockWrong(f clock.Fault, externalURL string) Alert {
	return Alert{Instance: Instance{
		Labels: labels.FromStrings(labels.AlertName, "VouchClockWrong", string(f.Role), f.Name, "severity", "warning"),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("Vouch found that %s.", f),
			"description", "Vouch goes by the cluster's time instead. Correct that machine's clock before another goes wrong.",
			"runbook_url", externalURL+"/runbook/VouchClockWrong",
		),
		Value: strconv.FormatFloat(f.Skew, 'e', -1, 64),
	}}
}

// TimeUnknown returns the alert for a server whose clock is in doubt.
func TimeUnknown(server string, doubt error, externalURL string) Alert {
	return Alert{Instance: Instance{
		Labels: labels.FromStrings(labels.AlertName, "VouchTimeUnknown", "server", server, "severity", "page"),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("%s does not know the time: %v.", server, doubt),
			"description", "Until it does, it answers no queries, takes no samples and evaluates no rules. Check the servers' clocks, and that most servers are up.",
			"runbook_url", externalURL+"/runbook/VouchTimeUnknown",
		),
		Value: "1e+00",
	}}
}
