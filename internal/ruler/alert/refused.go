package alert

import (
	"fmt"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/rosterview"
)

// SamplesRefused returns the one alert for all the producers whose samples were refused lately. last is zero if it is not known.
func SamplesRefused(producers []string, last rosterview.Refusal, externalURL string) Alert {
	description := "The senders' logs say by which limit."
	if last.Why != "" {
		description = fmt.Sprintf("The last was of %q: %s.", last.Producer, last.Why)
	}
	return Alert{Instance: Instance{
		Labels: labels.FromStrings(labels.AlertName, "VouchSamplesRefused", "severity", "ticket"),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("Samples of these producers were refused, and are lost: %s.", Some(producers)),
			"description", description,
			"runbook_url", externalURL+"/runbook/VouchSamplesRefused",
		),
		Value: strconv.FormatFloat(float64(len(producers)), 'e', -1, 64),
	}}
}
