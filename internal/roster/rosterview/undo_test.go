package rosterview_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
)

func TestSeriesThatKeepEndingAndResumingExpireCutsRatherThanFillTheMemory(t *testing.T) {
	r, series := roster.New("instance"), []labels.Labels(nil)
	for i := range 10_000 {
		series = append(series, labels.FromStrings("__name__", "x", "instance", "a", "n", fmt.Sprint(i)))
	}
	for second := range uint64(296) {
		r.Begin(second+1, rostertest.Start+1000*int64(second))
		rostertest.Push(r, r.Clock(), series, func(labels.Labels) float64 { return math.Float64frombits(second % 2 * value.StaleNaN) })
		r.Publish()
		if second == 200 && !r.View().Keeps(1) {
			t.Fatal("a cut has expired while there was room")
		}
	}
	if r.View().Keeps(1) || !r.View().Keeps(200) {
		t.Errorf("that it keeps the first cut is %v, and a recent one %v", r.View().Keeps(1), r.View().Keeps(200))
	}
}
