package ruler

import (
	"fmt"
	"slices"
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

// North sends the inputs too, and so its copies have its external label. An edge's series only may be copies.
func TestAStoppedCopyWithExternalLabelsWithholdsNothing(t *testing.T) {
	for site, isCopy := range map[string]bool{"north": true, "edge": false} {
		d := newDesk(t, epoch)
		d.load("f", `groups: [{name: g, rules: [{record: each, expr: 'max by (instance) (load)'}]}]`)
		const hosts = "load{instance='a',site='north'} 1\nload{instance='b',site='north'} 1\nload{instance='c',site='north'} 1"
		d.pushSteps(16, hosts+fmt.Sprintf("\neach{instance='a',site=%[1]q} 1\neach{instance='b',site=%[1]q} 1\neach{instance='c',site=%[1]q} 1", site))
		d.pushSteps(8, hosts)
		for _, expr := range []string{`sum(each)`, `sum(max_over_time(each[1m]))`} {
			a, err := d.Ask(expr, querytest.At(d.Now()))
			if isWhole := err == nil && slices.Equal(values(a), []float64{3}); isWhole != isCopy {
				t.Errorf("once %s has stopped, %s is %v, %v", site, expr, a.Value, err)
			}
		}
	}
}
