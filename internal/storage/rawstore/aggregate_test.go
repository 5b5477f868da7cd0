package rawstore

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
)

func TestAnEmptyBucketIsNoChangeOfAGaugeHistogram(t *testing.T) {
	f := start(t)
	app := f.db.Appender(t.Context())
	for i := range int64(1000) {
		buckets := []float64{1, float64(i / 25 % 2)}
		h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Count: buckets[0] + buckets[1], PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: buckets}
		_, err := app.AppendHistogram(0, labels.FromStrings("__name__", "m"), (i+1)*15_000, nil, h)
		f.must(err)
	}
	f.must(app.Commit())
	f.spill()
	expr, _ := engine.Parse("changes(m[12h])")
	v, _, err := engine.Eval(t.Context(), expr, engine.Grid{Start: 6 * hour, End: 6 * hour}, engine.Input{Raw: f.db})
	f.must(err)
	if got := v.(promql.Vector)[0].F; got != 39 {
		t.Errorf("%v changes, want 39", got)
	}
}
