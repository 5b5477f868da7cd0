package ruler

import (
	"testing"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// Twelve depots have three hosts each, and two of the first depot's are dark.
func TestNoSumOfARecordedMinimumHasAPartialTotal(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, interval: 15s, rules: [{record: lowest, expr: 'min(sum by (depot) (last_over_time(load[20s])))'}]}]`)
	d.darkenTwo(t, "instance", 36, 10)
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
	d.darkenTwo(t, "host", 60, 10)
	const totals = `sum without (host) (last_over_time(load[20s]))`
	if a, err := d.Ask(totals, querytest.At(d.Now())); err != nil || len(querytest.Flatten(a.Value)) != 19 {
		t.Fatalf("the totals are %v, %v", a.Value, err)
	}
	a, err := d.Ask("min("+totals+")", querytest.At(d.Now()))
	testkit.KnownIssue(t, "a-total-without-host-is-picked", testkit.SymptomIf(err == nil && len(querytest.Flatten(a.Value)) > 0, "it is %v", a.Value))
}
