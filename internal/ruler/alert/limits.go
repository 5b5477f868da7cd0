package alert

import (
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
)

// NearLimit returns the alert for a use that has a warning. A team's does not name the server, so that all servers raise the same one.
func NearLimit(server string, u apiv1.ResourceUse, since int64, externalURL string) Alert {
	severity := "ticket"
	if u.Resource == apiv1.Disk && u.Level != apiv1.Near { // Replicas are alike, so the next disk is about to stop the cluster.
		severity = "page"
	}
	whose := []string{"server", server}
	if u.Team != "" {
		whose = []string{"team", u.Team, "limit", string(u.Resource)}
	}
	a := Alert{Instance: Instance{
		Labels:      labels.FromStrings(append(whose, labels.AlertName, u.Runbook, "severity", severity)...),
		Annotations: labels.FromStrings("summary", "Vouch found that "+u.Warning+".", "runbook_url", externalURL+"/runbook/"+u.Runbook),
		Value:       strconv.FormatFloat(u.Used, 'e', -1, 64),
	}}
	a.ActiveAt, a.FiredAt = since, since
	return a
}
