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
	return builtIn(u.Runbook, severity, whose, u.Warning, u.Used, since, externalURL)
}

// BucketFailing returns a server's alert for its bucket. With damaged days, the only copy of those is at stake.
func BucketFailing(server, warning string, damaged int, since int64, externalURL string) Alert {
	severity := "ticket"
	if damaged > 0 {
		severity = "page"
	}
	return builtIn("VouchBucketFailing", severity, []string{"server", server}, warning, float64(damaged), since, externalURL)
}

// OtherRulerBlind returns the alert for results that were withheld from a ruler other than Vouch. The team may be "".
func OtherRulerBlind(team, expr string, since int64, externalURL string) Alert {
	var whose []string
	if team != "" {
		whose = []string{"team", team}
	}
	return builtIn("VouchOtherRulerBlind", "ticket", whose, "another ruler's alerts may resolve, or not fire, as it withheld results of "+expr, 1, since, externalURL)
}

func builtIn(name, severity string, whose []string, warning string, value float64, since int64, externalURL string) Alert {
	a := Alert{Instance: Instance{
		Labels:      labels.FromStrings(append(whose, labels.AlertName, name, "severity", severity)...),
		Annotations: labels.FromStrings("summary", "Vouch found that "+warning+".", "runbook_url", externalURL+"/runbook/"+name),
		Value:       strconv.FormatFloat(value, 'e', -1, 64),
	}}
	a.ActiveAt, a.FiredAt = since, since
	return a
}
