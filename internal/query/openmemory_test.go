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

// Each pod lives for five minutes of the graph's four hours.
func TestAGraphThatRawSamplesAnswerIsNotRefusedForItsSummaries(t *testing.T) {
	const pods, expr = 340, `topk(5, sum by (pod) (cpu))`
	r := querytest.NewWithMemory(t, 1, epoch, 128<<20)
	for p := range int64(pods) {
		born := epoch - 240*minute + p*230/pods*minute
		r.Push(querytest.Series(t, born, time.Minute, fmt.Sprintf(`cpu{instance="h",pod="%d"} %[1]dx4 stale`, p))...)
	}
	r.Advance(time.Second)
	r.Declare(plan.Query{Expr: expr, Step: time.Minute, Range: 4 * time.Hour})
	g := engine.Grid{Start: epoch - 240*minute, End: epoch - minute, Step: minute}
	if _, err := r.Ask(expr, g, querytest.MinCoverage(0), querytest.From(certificate.Exact)); err != nil {
		t.Fatal(err)
	}
	if _, err := r.Ask(expr, g, querytest.MinCoverage(0)); err != nil {
		t.Error(err)
	}
}
