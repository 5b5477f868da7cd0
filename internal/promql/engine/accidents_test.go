package engine_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/teststorage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
)

// These tests show that Prometheus has no one answer for some histograms, which is why Vouch's may differ from a given server's.

// Two samples have the same observations, and the second lists an empty bucket too. One chunk pads them alike, and two do not.
func TestPrometheusCountsAnEmptyBucketAsAChangeOnlyBetweenChunks(t *testing.T) {
	const chunksEnd = 24 * 60 * minute
	for first, want := range map[int64]float64{chunksEnd - 10*minute: 0, chunksEnd - minute: 1} {
		db := teststorage.New(t)
		app := db.Appender(t.Context())
		for i, buckets := range [][]float64{{3}, {3, 0}} {
			h := &histogram.FloatHistogram{Count: 3, PositiveSpans: []histogram.Span{{Length: uint32(len(buckets))}}, PositiveBuckets: buckets}
			if _, err := app.AppendHistogram(0, labels.FromStrings("__name__", "h"), first+int64(i)*minute, nil, h); err != nil {
				t.Fatal(err)
			}
		}
		if err := app.Commit(); err != nil {
			t.Fatal(err)
		}
		got, _, err := enginetest.Stock(t)(t.Context(), db, `changes(h[5m])`, engine.Grid{Start: first + minute, End: first + minute})
		if err != nil || got.(promql.Vector)[0].F != want {
			t.Errorf("from %d it has %v changes, %v, want %v", first, got, err, want)
		}
	}
}

// One zero bucket ends inside a bucket of another's coarser schema. Prometheus adds series in the order in which it first saw them.
func TestASumOfUnlikeZeroBucketsDependsOnTheOrderOfSeriesOnlyInPrometheus(t *testing.T) {
	one := func(index int32) ([]histogram.Span, []float64) {
		return []histogram.Span{{Offset: index, Length: 1}}, []float64{1}
	}
	coarse, wide, fine := &histogram.FloatHistogram{Count: 1}, &histogram.FloatHistogram{Schema: 1, ZeroThreshold: 1.414213562373095, Count: 1, ZeroCount: 1},
		&histogram.FloatHistogram{Schema: 1, Count: 1}
	coarse.PositiveSpans, coarse.PositiveBuckets = one(5)
	fine.PositiveSpans, fine.PositiveBuckets = one(1)
	all, ours, theirs := []*histogram.FloatHistogram{coarse, wide, fine}, map[string]bool{}, map[string]bool{}
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}} {
		db := teststorage.New(t)
		app := db.Appender(t.Context())
		for _, i := range order {
			if _, err := app.AppendHistogram(0, labels.FromStrings("__name__", "h", "host", fmt.Sprint(i)), 0, nil, all[i].Copy()); err != nil {
				t.Fatal(err)
			}
		}
		if err := app.Commit(); err != nil {
			t.Fatal(err)
		}
		ours[eval.Describe(t.Context(), db, `sum(h)`, engine.Grid{})] = true
		theirs[enginetest.Stock(t).Describe(t.Context(), db, `sum(h)`, engine.Grid{})] = true
	}
	for sum := range ours {
		if len(ours) != 1 || len(theirs) != 2 || !theirs[sum] {
			t.Errorf("Vouch gives %v, and Prometheus %v", ours, theirs)
		}
	}
}
