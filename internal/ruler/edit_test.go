package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

func (d *desk) goOn(steps int, series string) {
	for range steps {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(d.t, d.Now(), 0, series)...)
		d.catchUp()
	}
}

func TestANewNamesakeLeavesAFiringAlertAlone(t *testing.T) {
	d := newDesk(t, epoch)
	for _, above := range []string{"", "{alert: A, expr: other > 0}, "} {
		d.load("f", "groups: [{name: g, rules: ["+above+"{alert: A, expr: x > 0, for: 30s}]}]")
		d.goOn(4, `x{instance="h"} 1`)
	}
	wantTold(t, d.told, "firing A h")
}

func TestAShorterIntervalAddsNoStepsBeforeItsEdit(t *testing.T) {
	const rules = "groups: [{name: g, interval: %s, rules: [{alert: A, expr: x > %d}]}]"
	for limit, want := range map[int][]string{50: nil, 5: {"firing A h"}} {
		d := newDesk(t, epoch)
		d.load("f", fmt.Sprintf(rules, "1h", 90))
		d.goOn(2, `x{instance="h"} 60`)
		d.goOn(4, `x{instance="h"} 10`)
		d.load("f", fmt.Sprintf(rules, "15s", limit))
		d.goOn(1, `x{instance="h"} 10`)
		wantTold(t, d.told, want...)
	}
}

func TestAShorterIntervalSkipsNoStepThatWasDue(t *testing.T) {
	const rules = "groups: [{name: g, interval: %s, rules: [{alert: A, expr: x > 50}]}]"
	d := newDesk(t, epoch)
	d.load("f", fmt.Sprintf(rules, "30s"))
	for _, value := range []int{10, 60, 10, 10} {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprint(`x{instance="h"} `, value))...)
	}
	d.load("f", fmt.Sprintf(rules, "15s"))
	d.catchUp()
	wantTold(t, d.told, "firing A h", "resolved A h")
}

func TestAFailedHostsPageTakesItsLabelFromThatHostsSeries(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{alert: A, expr: up == 0, labels: {depot: '{{ query "last_over_time(owner[1h])" | first | label "team" }}'}}]}]`)
	d.goOn(8, `up{instance="h",job="j"} 1`+"\n"+`owner{instance="h",job="j",team="shop/"} 1`)
	d.goOn(1, `up{instance="h",job="j"} 0`+"\n"+`owner{instance="h",job="j",team="shop/"} stale`)
	d.goOn(80, `up{instance="h",job="j"} 0`)
	wantTold(t, d.told, "firing A shop/h")
}
