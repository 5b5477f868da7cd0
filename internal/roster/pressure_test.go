package roster_test

import (
	"slices"
	"testing"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
)

func TestAFullServerRefusesOnlyNewSeriesAndSaysSo(t *testing.T) {
	r := roster.New("instance")
	rostertest.Minute(r, roster.PressureNone, "a", "old")
	rostertest.Minute(r, roster.PressureCritical, "a", "new")
	restored, err := roster.Restore("instance", r.Checkpoint())
	if err != nil || !restored.Under(roster.PressureCritical) {
		t.Errorf("a replica that restarts forgets the pressure: %v", err)
	}
	p := r.Producers()[0]
	if limited := func(a *rosterview.Absence) bool { return a.Cause == rosterview.Limited }; p.Labels.Len() != 2 || p.Through != r.Clock() || !slices.ContainsFunc(p.OpenRefusals(), limited) {
		t.Errorf("it has %d series, samples until %d ms ago, and absences %v", p.Labels.Len(), r.Clock()-p.Through, p.OpenRefusals())
	}
	rostertest.Minute(r, roster.PressureNone, "a", "new")
	if p.Labels.Len() != 3 {
		t.Error("the new series is still refused")
	}
}
