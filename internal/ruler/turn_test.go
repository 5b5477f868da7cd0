package ruler

import (
	"testing"
	"time"

	"vouch/internal/ruler/alert"
)

func TestARuleOnAlertsDoesNotOvertakeOneOfAnotherGroup(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("r", `groups: [{name: g, rules: [{alert: A, expr: 'ALERTS{alertname="B"}'}]}, {name: h, rules: [{alert: B, expr: 'ALERTS{alertname=~"A|Z"}'}]},
  {name: i, rules: [{alert: C, expr: 'ALERTS{alertname="Z"}'}]}]`)
	f := func(name string, later int64, want bool) {
		t.Helper()
		r, s := d.named(name)
		if got := d.inTurn(d.slot(r), r.Next(s.Last)+later*r.Group.Interval); got != want {
			t.Errorf("it is the turn of %s, %d steps on: %v", name, later, got)
		}
	}
	d.Advance(5 * time.Minute)
	d.record(alert.Record{})
	f("A", 0, true) // Two that read each other both go on.
	f("B", 0, true)
	f("A", 1, false)
	f("B", 1, false)
	f("C", 1, true)
	d.Advance(5 * time.Minute)
	d.record(alert.Record{})
	f("B", 1, true) // The other has stalled.
}
