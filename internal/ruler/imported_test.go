package ruler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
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
					t.Errorf("%s%s at minute %d is %v, and %v by itself", expr, mark, i+1, p.F, alone)
					break
				}
			}
		}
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
	if got := valueAt(d, `r{depot="b"}`, 80); got != 60 {
		t.Errorf("60 was imported, and the answer is %v", got)
	}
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

// Each site has imported 100 minutes, and the rule counts 31 of its samples at minute 30.
func TestImportedResultsStandOnlyForAllOfARulesInputs(t *testing.T) {
	const north, south = `r{site="north"} 60x97 stale` + "\n", `r{site="south"} 50x97 stale` + "\n"
	for _, c := range []struct {
		expr, results string
		want          float64
	}{
		{`sum(count_over_time(x[1h]))`, north + south, 110}, {`min(count_over_time(x[1h]))`, north + south, 50},
		{`sum(count_over_time(x[1h]))`, north, 62},
		{`sum(count_over_time(x{site="north"}[1h]))`, north + south, 60}, {`sum(count_over_time(x{site="north"}[10m]))`, north + south, 10},
		{`sum(count_over_time(x[10m]))`, north + south, 20}, {`sum(x)`, north + south, 2},
		{`sum(count_over_time(x[10m])) and on () vector(time() > bool ` + fmt.Sprint((epoch+25*archiveMinute)/1000) + `) > 0`, north + south, 20},
	} {
		rig := querytest.New(t, 2, epoch+100*archiveMinute)
		d := deskOn(t, rig)
		rig.Import(querytest.Series(t, epoch, time.Minute, `x{instance="a",site="north"} 1x100`+"\n"+`x{instance="b",site="south"} 1x100`+"\n"+c.results)...)
		d.load("rules", `groups: [{name: g, interval: 1m, rules: [{record: r, expr: '`+c.expr+`'}]}]`)
		if got := valueAt(d, `r`, 30); got != c.want {
			t.Errorf("%s is %v beside %q, want %v", c.expr, got, c.results, c.want)
		}
	}
}

func TestARulesStepsFollowItsImportedResults(t *testing.T) {
	rig := querytest.New(t, 2, epoch+100*archiveMinute)
	d := deskOn(t, rig)
	d.load("rules", hourlyRules)
	want := func(when string, value float64) {
		t.Helper()
		d.Advance(time.Second)
		if r, twice := valueAt(d, `r`, 30), valueAt(d, `twice`, 30); r != value || twice != 2*value {
			t.Errorf("%s, the rules give %v and %v, want %v", when, r, twice, value)
		}
	}
	rig.Import(querytest.Series(t, epoch, time.Minute, `x{instance="a",depot="a",site="north"} 1x100`)...)
	want("before its results are imported", 31)
	rig.Import(querytest.Series(t, epoch+30*archiveMinute+7000, time.Minute, `r{depot="a",site="north"} 60x67 stale`)...)
	want("then", 60)
	rig.Delete(`r`, batch.Span{From: epoch, To: d.Now()})
	want("once they are deleted", 31)
}

// The roster then no longer knows who has sent them.
func TestImportedResultsStandOnceTheirProducerHasLeft(t *testing.T) {
	rig := querytest.New(t, 2, epoch+100*archiveMinute)
	d := deskOn(t, rig)
	rig.Import(querytest.Series(t, epoch, time.Minute, `x{instance="a",depot="a",site="north"} 1x97 stale
		r{depot="a",site="north"} 60x97 stale`)...)
	d.Jump(d.Now() + 72*60*archiveMinute)
	d.Advance(40 * time.Minute)
	d.MoveDays(d.Now() - 24*60*archiveMinute)
	d.Advance(40 * time.Minute)
	for h := range 8 { // They take the places of those that have left.
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf(`y{instance="new%d"} 1`, h))...)
	}
	if got := valueAt(d, `r{__sender__="unknown"}`, 30); got != 60 {
		t.Fatalf("its producer has not left: %v", got)
	}
	d.load("rules", hourlyRules)
	if got := valueAt(d, `r`, 30); got != 60 {
		t.Errorf("60 was imported, and the answer is %v", got)
	}
}

func TestImportedResultsStandInAnArchive(t *testing.T) {
	d := deskOn(t, querytest.New(t, 2, epoch+60*archiveMinute))
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(3*time.Hour), func() int64 { return 0 }
	d.Import(querytest.Series(t, epoch, time.Minute, `x{instance="a",site="north"} 1x40 stale
		r{site="north"} 20x40 stale`)...)
	d.loadRetained("rules", "r", `sum(count_over_time(x[20m]))`, "400d")
	d.archiveAll()
	d.expire()
	if a := must(d.Ask(`r`, querytest.At(epoch+5*archiveMinute))); !slices.Equal(values(a), []float64{20}) || a.Certificate.Verifiable == nil {
		t.Errorf("20 was imported, and the answer is %v, with %q", a.Value, a.Warnings)
	}
}

func TestNoUnfilledWindowReplacesSeveralSitesResults(t *testing.T) {
	d := deskOn(t, querytest.New(t, 2, epoch+100*archiveMinute))
	d.Import(querytest.Series(t, epoch, time.Minute, `x{instance="a",site="north"} 1x100
		x{instance="b",site="south"} 1x100
		r{site="north"} 60x97 stale
		r{site="south"} 50x97 stale`)...)
	d.load("rules", `groups: [{name: g, interval: 1m, rules: [{record: r, expr: 'avg(count_over_time(x[1h]))'}]}]`)
	a, err := d.Ask(`min(r)`, querytest.At(epoch+30*archiveMinute))
	isWrong := err == nil && slices.Equal(values(a), []float64{31})
	testkit.KnownIssue(t, "several-sites-imported-ratios-are-replaced", testkit.SymptomIf(isWrong, "60 and 50 were imported, and the answer is 31"))
}

// An import ends with no stale marker, and the samples go on. Its Prometheus may have evaluated less often than the rule does.
func TestTheLastImportedResultStandsForOneInterval(t *testing.T) {
	rig := querytest.New(t, 2, epoch+100*archiveMinute)
	d := deskOn(t, rig)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a",depot="a",site="north"} 1x100`)...)
	d.load("rules", hourlyRules)
	for i, last := range []int64{30, 33} {
		rig.Import(querytest.Series(t, epoch+(last-3)*archiveMinute+7000, 3*time.Minute, `r{depot="a",site="north"} 60 60`)...)
		d.Advance(time.Second)
		for minute := int64(27); minute < 40; minute++ {
			want := float64(minute + 1)
			if minute <= last+1 {
				want = 60
			}
			if r, twice := valueAt(d, `r`, minute), valueAt(d, `twice`, minute); r != want || twice != 2*want {
				t.Errorf("after import %d, the rules give %v and %v at minute %d, want %v", i, r, twice, minute, want)
			}
		}
	}
}

// The results are of host a alone, and no label tells that from b. Each host has 31 samples at minute 30.
func TestOneSourcesImportedResultDoesNotPassForTheWhole(t *testing.T) {
	for _, c := range []struct {
		expr, result, b string
		want            float64
	}{
		{`sum(count_over_time(x[1h]))`, "31", "imported", 62}, {`sum(count_over_time(x[1h]))`, "31", "pushed", 62},
		{`avg(avg_over_time(x[1h]))`, "1", "pushed", 2}, {`avg(avg_over_time(x[1h]))`, "7", "not there", 7},
	} {
		for _, mark := range []string{"", `,site="north"`} {
			rig := querytest.New(t, 2, epoch+100*archiveMinute)
			d := deskOn(t, rig)
			rig.Import(querytest.Series(t, epoch, time.Minute, fmt.Sprintf("x{instance='a',job='j'%s} 1x100\nr{job='j'%[1]s} %sx97 stale", mark, c.result))...)
			b := querytest.Series(t, epoch, time.Minute, fmt.Sprintf(`x{instance="b",job="j"%s} 3x100`, mark))
			switch c.b {
			case "imported":
				rig.Import(b...)
			case "pushed":
				d.Push(b...)
			}
			d.load("rules", `groups: [{name: g, interval: 1m, rules: [{record: r, expr: '`+c.expr+` by (job)'}]}]`)
			if got := valueAt(d, `r`, 30); got != c.want {
				t.Errorf("%s%s is %v where b is %s, want %v", c.expr, mark, got, c.b, c.want)
			}
		}
	}
}

// The same bytes in one import, from a Prometheus that had more of both hosts, would make the imported value right.
func TestOneOfTwoUnlabelledImportsDoesNotGiveTheAverageOfBoth(t *testing.T) {
	d := deskOn(t, querytest.New(t, 2, epoch+100*archiveMinute))
	d.Import(querytest.Series(t, epoch, time.Minute, "x{instance='a'} 1x100\nr 1x97 stale")...)
	d.Import(querytest.Series(t, epoch, time.Minute, `x{instance="b"} 3x100`)...)
	d.load("rules", `groups: [{name: g, interval: 1m, rules: [{record: r, expr: 'avg(avg_over_time(x[1h]))'}]}]`)
	got := valueAt(d, `r`, 30)
	testkit.KnownIssue(t, "several-sites-imported-ratios-are-replaced", testkit.SymptomIf(got == 1, "the average of 1 and 3 is %v", got))
}
