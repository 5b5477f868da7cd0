package ruleapi

import (
	"testing"

	"vouch/internal/ruler/alert"
)

func TestUnknownIsAStateOfItsOwn(t *testing.T) {
	pending, firing, unseen := alert.Alert{}, alert.Alert{FiredAt: 1}, alert.Alert{FiredAt: 1, UnknownSince: 2}
	f := func(want string, decided bool, cause alert.Cause, alerts ...alert.Alert) {
		t.Helper()
		if got := ruleStates[ruleRank(&alert.State{Decided: decided, Alerts: alerts}, cause)]; got != want {
			t.Errorf("the rule is %s, want %s", got, want)
		}
	}
	f("inactive", true, "")
	f("pending", true, "", pending)
	f("firing", true, "", pending, firing)
	f("unknown", false, "")
	f("unknown", true, alert.Withheld)
	f("unknown", true, alert.Withheld, pending, unseen)
	f("firing", true, alert.Withheld, unseen, firing)
	f("unknown", true, alert.Stalled, firing)
}
