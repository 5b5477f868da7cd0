package rosterview_test

import (
	"fmt"
	"testing"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
)

func TestUnderPressureChurnLevelsOff(t *testing.T) {
	for pressure, want := range map[roster.Pressure][2]int{roster.PressureNone: {91, 91}, roster.PressureHigh: {15, 30}} {
		r := roster.New("instance")
		for pod := range 90 {
			rostertest.Minute(r, pressure, "a", fmt.Sprint(pod))
		}
		if n := r.Producers()[0].Labels.Len(); n < want[0] || n > want[1] {
			t.Errorf("at pressure %d the roster has %d series, want from %d to %d", pressure, n, want[0], want[1])
		}
		_, _, whole := r.View().Past(0)
		if whole > 4 {
			t.Errorf("at pressure %d the roster keeps %d old catalogs", pressure, whole)
		}
	}
}

func TestAProducerThatHasLeftKeepsNoPast(t *testing.T) {
	r := roster.New("instance")
	for host := range 40 {
		rostertest.Minute(r, roster.PressureNone, fmt.Sprint(host), "p")
	}
	if history, catalogs, _ := r.View().Past(0); history != nil || catalogs > 0 {
		t.Errorf("it has %d bytes of history and %d old catalogs", len(history), catalogs)
	}
}

// A server that lags reads at earlier positions, in hundreds of scopes.
func TestAllScopesShareAnEarlierCatalog(t *testing.T) {
	r := roster.New("instance")
	rostertest.Minute(r, roster.PressureNone, "a", "old")
	then := r.Position()
	rostertest.Minute(r, roster.PressureNone, "a", "new")
	view := r.View()
	if c := view.CatalogAt(0, then); c == view.Catalog("a") || c != view.CatalogAt(0, then) || c.Names().Len() != 2 {
		t.Errorf("it has %d series, or is made anew for each reader", c.Names().Len())
	}
}
