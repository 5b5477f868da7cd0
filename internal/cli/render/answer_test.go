package render

import (
	"strings"
	"testing"
	"time"

	"vouch/internal/wire/apiv1"
)

func TestCount(t *testing.T) {
	for want, got := range map[string]string{
		"1 query": Count(1, "query"), "0 queries": Count(0, "query"), "2 gateways": Count(2, "gateway"), "3 hosts": Count(3, "host"),
	} {
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestRulesSayWhenAnAlertIsUnknown(t *testing.T) {
	at := time.Unix(1_800_000_000, 0).UTC()
	var out strings.Builder
	Rules(&out, []apiv1.RuleGroup{{Rules: []apiv1.Rule{{Alerting: &apiv1.Alerting{Alerts: []apiv1.Alert{
		{State: "firing", ActiveAt: at, UnknownSince: at.Add(time.Minute)},
	}}}}}})
	if want := "since " + moment(1_800_000_000) + ", but unknown since " + moment(1_800_000_060) + "\n"; !strings.HasSuffix(out.String(), want) {
		t.Errorf("got %q, want it to end in %q", out.String(), want)
	}
}
