package e2e_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

// BenchmarkBucket has 400 days of one host's counters, every 15 s, among the series of 200 others. It takes 20 minutes, with -benchtime 1x.
func BenchmarkBucket(b *testing.B) {
	const days = 400
	front, source, rng := startBucketFront(b), b.TempDir(), rand.New(rand.NewPCG(1, 0))
	began := (time.Now().UnixMilli()/dayMs - days - 3) * dayMs
	var all []pastSeries
	for i := range 201 * 4 {
		total := 0.0
		s := pastSeries{labels: labels.FromStrings("__name__", "cpu_total", "cpu", fmt.Sprint(i%4), "instance", fmt.Sprint("host-", i/4)), first: began, every: dayMs / 8,
			float: func(int64) float64 { total += float64(rng.IntN(1000)); return total }}
		if i < 4 {
			s.every = 15_000
		}
		s.count = days*dayMs/s.every - 1
		all = append(all, s)
	}
	writePast(b, source, all)
	c := harness.Up(b, "--shards", "1", "--retention", "500d", "--object-store", bucketURL, "--local-retention", "2d")
	importInto(b, c, source)
	for metricOf(b, c, "vouch_bucket_objects") < 3*days {
		time.Sleep(time.Second)
	}
	graph := func(ctx context.Context, expr string) (harness.Response, error) {
		params := url.Values{"query": {expr}, "start": {fmt.Sprint(began/1000 + 86400)}, "end": {fmt.Sprint((began+days*dayMs)/1000 - 60)}, "step": {"8h"}}
		return harness.Do(ctx, "GET", c.Query[0]+"/api/v1/query_range?"+params.Encode(), nil)
	}
	front.delay.Store(int64(30 * time.Millisecond))
	for name, expr := range map[string]string{"series": `rate(cpu_total{instance="host-0",cpu="0"}[8h])`, "host": `sum(rate(cpu_total{instance="host-0"}[8h]))`} {
		c.Up.Stop(syscall.SIGTERM)
		c.Resume()
		asked := time.Now()
		if reply, err := graph(b.Context(), expr); err != nil || reply.StatusCode != http.StatusOK {
			b.Fatal(err, reply.Text)
		}
		b.ReportMetric(time.Since(asked).Seconds(), "s/cold-"+name)
	}

	// Calm and hung times take turns, since the machine may change. In the hung ones, eight readers ask for old graphs every second.
	took := map[string][]time.Duration{}
	for round := range 12 {
		state, readers := "calm", 0
		front.set(nil)
		if round%2 == 1 {
			front.set(&trap{})
			state, readers = "hung", 8
		}
		ctx, stop := context.WithTimeout(b.Context(), 8*time.Second)
		var reading sync.WaitGroup
		for i := range readers {
			reading.Go(func() {
				for pause.For(ctx, time.Second) {
					graph(ctx, fmt.Sprintf(`cpu_total{instance="host-%d"}`, 10*round+i))
				}
			})
		}
		for pause.For(ctx, 10*time.Millisecond) {
			sent := time.Now()
			err := harness.Write(b.Context(), c.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", "fresh", "instance", "recent"), T: sent.UnixMilli()})
			acked := time.Now()
			_, refused := c.Ask(0, `sum(count_over_time(fresh[1m]))`, "min_coverage", "0")
			if err != nil || refused != nil {
				b.Fatal(err, refused)
			}
			took["ack-"+state], took["query-"+state] = append(took["ack-"+state], acked.Sub(sent)), append(took["query-"+state], time.Since(acked))
		}
		reading.Wait()
		stop()
	}
	for name, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "ms/p99-"+name)
	}
}
