package query_test

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/meter"
)

// mostLive returns how far the heap's live bytes rose during some work. Looking too seldom can only miss a peak.
func mostLive(work func()) (most int64) {
	live := func() int64 {
		runtime.GC()
		s := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(s)
		return int64(s[0].Value.Uint64())
	}
	before, done := live(), make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
				most = max(most, live()-before)
			}
		}
	})
	work()
	close(done)
	watcher.Wait()
	return most
}

// The samples take 50 MiB once they are decoded, and a query may have 3. The raw store also reads 8 ahead.
func TestHistogramsAreInsideAQuerysBudget(t *testing.T) {
	const series, samples, buckets, every = 16, 400, 1000, 10_000
	r := querytest.NewWithMemory(t, 1, epoch, 128<<20)
	for i := range series {
		s := promql.Series{Metric: labels.FromStrings("__name__", "h", "route", fmt.Sprint(i), "instance", "a")}
		for j := range samples {
			n := float64(j + 1)
			s.Histograms = append(s.Histograms, promql.HPoint{T: epoch - int64(samples-1-j)*every, H: &histogram.FloatHistogram{
				Schema: 6, Count: n * buckets, Sum: n, PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: slices.Repeat([]float64{n}, buckets)}})
		}
		r.Push(s)
	}
	all, now := engine.Grid{Start: epoch - (samples-20)*every, End: epoch, Step: every}, querytest.At(epoch)
	cases := []struct {
		expr string
		grid engine.Grid
		fits bool
	}{
		{`histogram_quantile(0.99, sum(rate(h[1m])))`, all, false}, {`h`, all, false}, {`h[2h]`, now, false}, {`rate(h[30m])`, all, false},
		{`last_over_time(h{route="1"}[1h:100ms])`, now, false}, {`sum_over_time(rate(h[1m])[2h:10s])`, now, false}, {`h @ end()`, all, false},
		{`count by (route) (h offset 1m @ end()) * on () group_left sum(h @ end())`, all, false},
		{`histogram_quantile(0.99, sum(rate(h[1m])))`, engine.Grid{Start: epoch - 5*every, End: epoch, Step: every}, true},
		{`histogram_quantile(0.99, sum(rate(h[1h])))`, now, true},
	}
	for _, where := range []string{"memory", "a file"} {
		for _, c := range cases {
			var err error
			most := mostLive(func() { _, err = r.Ask(c.expr, c.grid, querytest.From(certificate.Exact)) })
			if most > 32<<20 || c.fits && err != nil || !c.fits && !errors.Is(err, meter.ErrLimit) {
				t.Errorf("from %s, %s held %d MiB: %v", where, c.expr, most>>20, err)
			}
		}
		r.Checkpoint()
	}
}
