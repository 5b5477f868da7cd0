package query_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

// Had each of these series lived through the whole window, there would be billions of samples.
func TestAQuerysCostIsThatOfTheSeriesThatWereAlive(t *testing.T) {
	const span = 20 * 3600_000
	r := querytest.New(t, 1, epoch)
	var all []promql.Series
	for i := range int64(12_000) {
		born := epoch - span + i*span/12_000
		all = append(all, promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "a", "pod", fmt.Sprint(i)),
			Floats: []promql.FPoint{{T: born, F: 1}, {T: born + 100, F: 1}, {T: born + 200, F: 1}}})
	}
	r.Push(all...)
	expr, _ := engine.Parse("sum(quantile_over_time(0.5, x[20h]))")
	samples, points := engine.Work(expr, querytest.At(epoch), engine.Input{}, r.Shards[0].CountSeries(t.Context()), 100)
	if samples < 35_000 || samples > 37_000 || points > 12_000 {
		t.Errorf("the estimate is %d samples and %d points, and there are 36,000 and 12,000", samples, points)
	}
}
