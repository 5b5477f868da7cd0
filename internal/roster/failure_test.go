package roster_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
)

// Comparing a series with an up makes its labels, so allocations count the comparisons.
func TestFailingTargetsCostInProportionToTheirNumber(t *testing.T) {
	const targets = 1000
	var series []labels.Labels
	for i := range 2 * targets {
		series = append(series, labels.FromStrings("__name__", []string{"up", "x"}[i%2], "instance", "a", "job", "j", "target", fmt.Sprint(i/2)))
	}
	r, now := roster.New("instance"), int64(rostertest.Start)
	push := func(series []labels.Labels, values func(labels.Labels) float64) {
		now += 1000
		r.Begin(r.Position()+1, now)
		rostertest.Push(r, now, series, values)
		r.Publish()
	}
	for range 3 {
		push(series, rostertest.One)
	}
	allocations := testing.AllocsPerRun(1, func() {
		push(series, func(l labels.Labels) float64 {
			if l.Get("__name__") == "up" {
				return 0
			}
			return math.Float64frombits(value.StaleNaN)
		})
	})
	if allocations > 100*targets {
		t.Errorf("a push for %d failing targets took %.0f allocations", targets, allocations)
	}
}
