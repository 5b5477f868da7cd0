package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func (d *desk) loadRetained(file, name, expr, retention string) {
	d.load(file, fmt.Sprintf(`groups: [{name: g, interval: 1m, rules: [{record: %s, expr: '%s', labels: {vouch_retention: %s}}]}]`, name, expr, retention))
}

func TestADeletedRuleKeepsItsRetentionBesideANamesakeWithAShorterOne(t *testing.T) {
	d := newArchiveDesk(t)
	d.loadRetained("shop", "good", `sum by (depot) (load{depot="d2"})`, "400d")
	serial := d.pinningOf("good").rule.Term
	d.loadRetained("web", "good", `sum by (depot) (load{depot="d0"})`, "1d")
	d.archiveAll()
	want := d.ledger.Terms[serial].Retention
	d.loadRetained("shop", "good", `max by (depot) (load{depot="d2"})`, "400d")
	d.carryOn(time.Second)
	d.load("shop", `groups: []`)
	if got := d.ledger.Terms[serial].Retention; got != want {
		t.Errorf("its retention has gone from %d to %d", want, got)
	}
}

func TestADeletedRuleStillReadsOneThatWasDeletedBeforeIt(t *testing.T) {
	d := newArchiveDesk(t)
	d.loadRetained("now", "orders", `vector(7)`, "400d")
	d.loadRetained("mean", "mean", `avg_over_time(orders[20m])`, "400d")
	d.archiveAll()
	d.load("now", `groups: []`)
	d.carryOn(3 * time.Minute)
	want := outcome(d.Ask(`mean`, minutes(62, 62, 0)))
	d.load("mean", `groups: []`)
	if got := outcome(d.Ask(`mean`, minutes(62, 62, 0))); got != want {
		t.Errorf("a step was %s, and is %s", want, got)
	}
}

func TestALargeImportDoesNotMakeUpForADeletion(t *testing.T) {
	d := newArchiveDesk(t)
	d.load("rules", retainedRule("1m", "sum by (depot) (parcels)"))
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `parcels{instance="n",depot="north"} 5x5 stale`)...)
	d.archiveAll()
	d.Rig.Delete(`parcels`, batch.Span{From: 0, To: batch.Forever})
	d.importAndRedo(`parcels{instance="w",depot="west"}`)
	d.wantValues(`sum(r)`, epoch+8*archiveMinute, "archive", 47)
}
