package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// Twelve depots have three hosts each, and two of the first depot's are dark.
func TestNoSumOfARecordedMinimumHasAPartialTotal(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, interval: 15s, rules: [{record: lowest, expr: 'min(sum by (depot) (last_over_time(load[20s])))'}]}]`)
	for round := range 12 {
		var text strings.Builder
		for h := 2 * (round / 6); h < 36; h++ {
			fmt.Fprintf(&text, "load{instance='h%d',depot='d%d'} 10\n", h, h/3)
		}
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, text.String())...)
	}
	isShown := func(expr string) bool {
		a, err := d.Ask(expr, querytest.At(d.Now()))
		return err == nil && len(querytest.Flatten(a.Value)) > 0
	}
	for _, expr := range []string{`lowest`, `lowest * 2`, `min(lowest)`} {
		if isShown(expr) {
			t.Errorf("%s has the dark depot's total", expr)
		}
	}
	testkit.KnownIssue(t, "a-sum-of-a-recorded-pick-is-partial", testkit.SymptomIf(isShown(`sum(lowest)`), "it has the dark depot's total"))
}

// Twenty depots have three hosts each, which have no label instance. Two of the first depot's are dark.
func TestNoMinimumHasAPartialTotalWithoutAHostsLabel(t *testing.T) {
	d := newDesk(t, epoch)
	for round := range 12 {
		var text strings.Builder
		for h := 2 * (round / 6); h < 60; h++ {
			fmt.Fprintf(&text, "load{host='h%d',depot='d%d'} 10\n", h, h/3)
		}
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, text.String())...)
	}
	const totals = `sum without (host) (last_over_time(load[20s]))`
	if a, err := d.Ask(totals, querytest.At(d.Now())); err != nil || len(querytest.Flatten(a.Value)) != 19 {
		t.Fatalf("the totals are %v, %v", a.Value, err)
	}
	a, err := d.Ask("min("+totals+")", querytest.At(d.Now()))
	testkit.KnownIssue(t, "a-total-without-host-is-picked", testkit.SymptomIf(err == nil && len(querytest.Flatten(a.Value)) > 0, "it is %v", a.Value))
}
