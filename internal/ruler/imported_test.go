package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// The import has 100 minutes of samples, and of the results of a rule whose window is an hour. Those are 1000 where the window is full.
func TestImportedResultsStandWhereTheSamplesDoNotFillTheWindow(t *testing.T) {
	for _, mark := range []string{"", `,site="north"`} {
		rig := querytest.New(t, 2, epoch+100*archiveMinute)
		d := deskOn(t, rig)
		d.Push(querytest.Series(t, epoch, time.Minute, fmt.Sprintf(`x{instance="a",depot="a"%[1]s} 1x100
			x{instance="b",depot="b"%[1]s} 1x100`, mark))...)
		results := querytest.Series(t, epoch, time.Minute, fmt.Sprintf(`r{depot="a"%s} 60x59 1000x38 stale`, mark))
		for i := range 60 { // Prometheus evaluates at times of its own.
			results[0].Floats[i].T += 7000
		}
		rig.Import(results...)
		d.load("rules", `groups: [{name: g, interval: 1m, rules: [{record: r, expr: 'sum by (depot) (count_over_time(x[1h]))'}, {record: twice, expr: 2 * sum(r)}]}]`)
		var symptom error
		for expr, want := range map[string]func(minute int64) float64{
			`sum(r{depot="a"})`:                     func(int64) float64 { return 60 },
			`sum(max_over_time(r{depot="a"}[10m]))`: func(int64) float64 { return 60 },
			`sum(min_over_time(r{depot="a"}[10m]))`: func(int64) float64 { return 60 },
			`sum(r{depot="b"})`:                     func(minute int64) float64 { return float64(min(60, minute+1)) },
			`twice`:                                 func(minute int64) float64 { return float64(2 * (60 + min(60, minute+1))) },
		} {
			g := minutes(1, 95, time.Minute)
			all := engine.ToMatrix(must(d.Ask(expr, g)).Value)
			if all.TotalSamples() != g.Len() {
				t.Fatalf("%s%s is %v", expr, mark, all)
			}
			for i, p := range all[0].Floats {
				if alone := values(must(d.Ask(expr, querytest.At(p.T)))); p.F != want(int64(i+1)) || len(alone) != 1 || alone[0] != p.F {
					symptom = fmt.Errorf("%s%s at minute %d is %v, and %v by itself", expr, mark, i+1, p.F, alone)
					break
				}
			}
		}
		testkit.KnownIssue(t, "a-rule-replaces-imported-results", symptom)
	}
}

const hourlyRules = `groups: [{name: g, interval: 1m, rules: [{record: r, expr: 'sum by (depot) (count_over_time(x[1h]))'}, {record: twice, expr: 2 * sum(r)}]}]`

// valueAt is the one value of an expression at a minute, or -1.
func valueAt(d *desk, expr string, minute int64) float64 {
	if all := values(must(d.Ask(expr, querytest.At(epoch+minute*archiveMinute)))); len(all) == 1 {
		return all[0]
	}
	return -1
}

// The samples are older than the cluster, as after a restore, but nobody has imported them.
func TestPushedResultsNeverStandInForARules(t *testing.T) {
	for _, mark := range []string{"", `,site="north"`} {
		d := deskOn(t, querytest.New(t, 2, epoch+100*archiveMinute))
		d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a",depot="a"} 1x100`)...)
		d.Push(querytest.Series(t, epoch+7000, time.Minute, fmt.Sprintf(`r{depot="a"%s} 1000x97 stale`, mark))...)
		d.load("rules", hourlyRules)
		if got := valueAt(d, `sum(r)`, 30); got != 31 {
			t.Errorf("beside r%s the rule's result is %v", mark, got)
		}
	}
}

func TestImportedResultsStandForASiteWithAShorterImport(t *testing.T) {
	rig := querytest.New(t, 2, epoch+100*archiveMinute)
	d := deskOn(t, rig)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a",depot="a"} 1x100`)...)
	d.Push(querytest.Series(t, epoch+70*archiveMinute, time.Minute, `x{instance="b",depot="b"} 1x30`)...)
	rig.Import(querytest.Series(t, epoch+70*archiveMinute+7000, time.Minute, `r{depot="b"} 60x27 stale`)...)
	d.load("rules", hourlyRules)
	var symptom error
	if got := valueAt(d, `r{depot="b"}`, 80); got != 60 {
		symptom = fmt.Errorf("60 was imported, and the answer is %v", got)
	}
	testkit.KnownIssue(t, "a-rule-replaces-imported-results", symptom)
}

func TestAnImportDoesNotDoubleARuleThatReadsAnother(t *testing.T) {
	rig := querytest.New(t, 2, epoch+100*archiveMinute)
	d := deskOn(t, rig)
	rig.Import(querytest.Series(t, epoch, time.Minute, `x{instance="a",depot="a",site="north"} 1x100
		r{depot="a",site="north"} 60x97 stale
		twice{depot="a",site="north"} 120x97 stale`)...)
	d.load("rules", `groups: [{name: g, interval: 1m, rules: [{record: r, expr: 'sum by (depot) (count_over_time(x[1h]))'}, {record: twice, expr: 2 * r}]}]`)
	points := engine.ToMatrix(must(d.Ask(`sum(twice)`, minutes(1, 95, time.Minute))).Value)[0].Floats
	if last := points[len(points)-1]; last.F != 120 {
		t.Errorf("a graph that begins with the import ends at %v", last.F)
	}
}
