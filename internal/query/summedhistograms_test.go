//go:build !race

// The race detector has a sync.Pool drop one in four of what is put back, so each fourth merge would allocate its scratch anew. .ci/untimed runs this.

package query_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/meter"
)

// The sums take 6 MiB, and a query may have 3. It should be refused before it has built them all.
func TestHistogramsFromSummariesAreInsideAQuerysBudget(t *testing.T) {
	const series, steps, buckets, expr = 16, 50, 1000, `sum by (route) (h)`
	r := querytest.NewWithMemory(t, 1, epoch, 128<<20)
	for i := range series {
		s := promql.Series{Metric: labels.FromStrings("__name__", "h", "route", fmt.Sprint(i), "instance", "a")}
		for j := range steps {
			s.Histograms = append(s.Histograms, promql.HPoint{T: epoch - int64(steps-1-j)*step, H: &histogram.FloatHistogram{
				Schema: 6, Count: buckets, PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: slices.Repeat([]float64{1}, buckets)}})
		}
		r.Push(s)
	}
	r.Advance(time.Second)
	r.Declare(plan.Query{Expr: expr, Step: millis(step), Range: time.Hour})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := r.Ask(expr, engine.Grid{Start: epoch - (steps-1)*step, End: epoch, Step: step}, querytest.From(certificate.Summary))
	runtime.ReadMemStats(&after)
	if !errors.Is(err, meter.ErrLimit) {
		t.Fatal(err)
	}
	if took := after.TotalAlloc - before.TotalAlloc; took > series*steps*buckets*8 {
		t.Errorf("it has taken %d MiB by then", took>>20)
	}
}
