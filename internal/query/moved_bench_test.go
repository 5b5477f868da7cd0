package query_test

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
)

// BenchmarkHeapWithPods keeps 32 days on the disk, and reports the heap at days 40 and 400. Each pod has three series, and one in ten a failed scrape.
func BenchmarkHeapWithPods(b *testing.B) {
	for _, daily := range []int{500, 10_000} { // The second takes hours.
		b.Run(fmt.Sprint(daily), func(b *testing.B) {
			r := querytest.New(b, 1, midnight(0))
			r.Limits.Keep = 400 * 24 * time.Hour
			for day := range int64(400) {
				for pod := range daily {
					if pod%(daily/2) == 0 {
						r.Jump(midnight(day) + 10*minuteMillis + int64(pod)*(dayMillis-60*minuteMillis)/int64(daily))
					}
					r.Push(lifeOf(fmt.Sprintf("pod-%03d-%05d", day, pod), r.Now(), pod%10 == 0)...)
				}
				r.MoveDays(midnight(day - 31))
				r.Checkpoint()
				if day == 39 || day == 399 {
					var m runtime.MemStats
					runtime.GC()
					runtime.GC()
					runtime.ReadMemStats(&m)
					b.ReportMetric(float64(m.HeapAlloc)/1e6, fmt.Sprint("MB-at-day-", day+1))
				}
			}
		})
	}
}

func lifeOf(pod string, until int64, fails bool) (all []promql.Series) {
	stale := math.Float64frombits(value.StaleNaN)
	for _, metric := range []string{"up", "x", "y"} {
		s := promql.Series{Metric: labels.FromStrings("__name__", metric, "instance", pod, "job", "web")}
		for i, v := range []float64{1, 1, 1, 1, stale} {
			if fails && i == 2 {
				v = map[bool]float64{false: stale}[metric == "up"]
			}
			s.Floats = append(s.Floats, promql.FPoint{T: until - int64(4-i)*15_000, F: v})
		}
		all = append(all, s)
	}
	return all
}
