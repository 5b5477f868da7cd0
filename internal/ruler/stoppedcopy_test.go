package ruler

import (
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

func TestAStoppedCopyWithholdsNoResultThatTakesItsPlace(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: total, expr: sum by (job) (load)}, {record: each, expr: 2 * load}, {record: above, expr: total + 1}]}]`)
	const hosts = "load{instance='a',job='j'} 1\nload{instance='b',job='j'} 1\nload{instance='c',job='j'} 1"
	d.pushSteps(16, hosts+"\ntotal{job='j'} 3\ntotal{job='edge'} 9\neach{instance='a',job='j'} 2\neach{instance='b',job='j'} 2\neach{instance='c',job='j'} 2")
	d.pushSteps(8, hosts)
	for expr, want := range map[string]float64{`total`: 3, `total offset 30s`: 3, `max_over_time(total[1m])`: 3, `above`: 4, `sum(each)`: 6} {
		a, err := d.Ask(expr, engine.Grid{Start: d.Now() - 45_000, End: d.Now(), Step: 15_000})
		if err != nil {
			t.Errorf("%s: %v", expr, err)
		} else if m := engine.ToMatrix(a.Value); len(m) != 1 || len(m[0].Floats) != 4 || m[0].Floats[3].F != want {
			t.Errorf("%s is %v, want %v", expr, m, want)
		}
	}
	if a, err := d.Ask(`total{job="edge"}`, querytest.At(d.Now())); err == nil {
		t.Errorf("a series for which no result stands is %v", a.Value)
	}
}
