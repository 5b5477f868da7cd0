package alert

import "testing"

func TestUnknownIsAStateOfItsOwn(t *testing.T) {
	pending, firing, unseen := Alert{}, Alert{FiredAt: 1}, Alert{FiredAt: 1, UnknownSince: 2}
	f := func(want string, decided bool, cause Cause, alerts ...Alert) {
		t.Helper()
		if got := RuleStates[(&State{Decided: decided, Alerts: alerts}).Rank(cause)]; got != want {
			t.Errorf("the rule is %s, want %s", got, want)
		}
	}
	f("inactive", true, "")
	f("pending", true, "", pending)
	f("firing", true, "", pending, firing)
	f("unknown", false, "")
	f("unknown", true, Withheld)
	f("unknown", true, Withheld, pending, unseen)
	f("firing", true, Withheld, unseen, firing)
	f("unknown", true, Stalled, firing)
}
