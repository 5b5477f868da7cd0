package shard_test

import (
	"fmt"
	"math"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// BenchmarkChurn reports the memory for each live series, hour by hour, while every pod is replaced each half an hour.
func BenchmarkChurn(b *testing.B) {
	const interval, scrapesOfPod, hours = 60_000, 30, 3
	for b.Loop() {
		db := openRaw(b)
		s, pods := shard.New(label, db), make([]batch.Batch, *fleetHosts)
		for scrape := range hours * 60 {
			for i := range pods {
				now := start + int64(scrape*interval+i*interval/len(pods))
				s.Begin(s.WorkingRoster().Position()+1, now)
				if replaced := (scrape+i)%scrapesOfPod == 0; replaced || scrape == 0 {
					replacePod(b, s, &pods[i], scrape*len(pods)+i, now)
				} else {
					admitAt(b, s, &pods[i], now)
				}
			}
			if scrape%5 == 4 {
				must(0, s.Publish())
				must(0, must(db.Mark()).Save(rawstore.State{}))
				must(0, db.Compact(b.Context()))
			}
			if scrape%60 == 59 {
				b.ReportMetric(liveHeap()/float64(len(pods)*fleetSeries), fmt.Sprint("hour", scrape/60+1, "-B/series"))
			}
		}
		db.Close()
	}
}

func replacePod(b *testing.B, s *shard.Shard, pod *batch.Batch, number int, now int64) {
	for i := range pod.Samples.Floats {
		pod.Samples.Floats[i] = math.Float64frombits(value.StaleNaN)
	}
	if pod.Producer != "" {
		admitAt(b, s, pod, now)
	}
	*pod = batch.Batch{Producer: fmt.Sprint("host-", number)}
	for i := range fleetSeries {
		pod.Samples.Add(fleetLabels(number, i), []promql.FPoint{{F: 1}}, nil)
	}
	admitAt(b, s, pod, now)
	pod.Samples.SeriesList = nil
}

func liveHeap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}
