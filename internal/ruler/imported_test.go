package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

// The import has 100 minutes of samples, and of the results of a rule whose window is an hour. Those are 1000 where the window is full.
func TestImportedResultsStandWhereTheSamplesDoNotFillTheWindow(t *testing.T) {
	for _, mark := range []string{"", `,site="north"`} {
		rig := querytest.New(t, 2, epoch+100*archiveMinute)
		rig.FoundAt(rig.Now())
		d := deskOn(t, rig)
		d.Push(querytest.Series(t, epoch, time.Minute, fmt.Sprintf(`x{instance="a",depot="a"%[1]s} 1x100
			x{instance="b",depot="b"%[1]s} 1x100`, mark))...)
		results := querytest.Series(t, epoch, time.Minute, fmt.Sprintf(`r{depot="a"%s} 60x59 1000x38 stale`, mark))
		for i := range 60 { // Prometheus evaluates at times of its own.
			results[0].Floats[i].T += 7000
		}
		d.Push(results...)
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
