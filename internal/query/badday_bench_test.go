package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
)

// A laggingFleet has hosts of 100 series that are scraped every 15 s. Every 5 s, each pushes the samples that are old enough.
type laggingFleet struct {
	*querytest.Rig
	lag  func(second int64) (seconds int64) // of a third of the hosts
	next []int64                            // by host, the time of its first unsent sample
}

func (f *laggingFleet) run(seconds int) {
	for range seconds {
		f.Advance(time.Second)
		second := (f.Now() - epoch) / 1000
		for host := int(second % 5); host < len(f.next); host += 5 {
			until := f.Now()
			if host < len(f.next)/3 {
				until -= 1000 * f.lag(second)
			}
			f.push(host, until)
		}
	}
	f.Backfill()
}

func (f *laggingFleet) push(host int, until int64) {
	var points []promql.FPoint
	for ; f.next[host] <= until; f.next[host] += 15_000 {
		points = append(points, promql.FPoint{T: f.next[host], F: float64(f.next[host])})
	}
	var all []promql.Series
	for i := 0; i < 100 && points != nil; i++ {
		name := []string{"load", "requests_total", "requests_total", "other"}[min(i, 3)]
		metric := labels.FromStrings("__name__", name, "code", fmt.Sprint(499+i), "instance", fmt.Sprint("host-", host), "region", fmt.Sprint(host%8))
		all = append(all, promql.Series{Metric: metric, Floats: points})
	}
	f.Push(all...)
}

// BenchmarkAThirdIsLate is BenchmarkAbsent with larger hosts, and with summaries that are kept up to date beside it.
func BenchmarkAThirdIsLate(b *testing.B) {
	for _, day := range []struct {
		name string
		lag  func(second int64) int64
	}{
		{"calm", func(int64) int64 { return 0 }},
		{"dark", func(second int64) int64 { return max(0, second-45) }},
		{"slow", func(int64) int64 { return 75 }},
		{"backlog", func(second int64) int64 { return max(0, 500-2*second) }},
	} {
		b.Run(day.name, func(b *testing.B) {
			f := &laggingFleet{querytest.New(b, 4, epoch), day.lag, make([]int64, 6000)}
			for host := range f.next {
				f.next[host] = epoch - 500_000 + int64(host)*7919%15_000
			}
			refreshes(b, f.Rig, f.run)
		})
	}
}
