package slabs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
)

// BenchmarkLooksInABacklog times what a writer does besides evaluating, while 500 hosts are 10 to 40 s late and 5,000 views wait for them.
func BenchmarkLooksInABacklog(b *testing.B) {
	const hosts, depots, metrics, looks = 500, 100, 50, 10
	f := querytest.New(b, 1, epoch)
	var all []plan.Query
	for i := range depots * metrics {
		all = append(all, panel(fmt.Sprintf(`sum(x{depot="%d",n="%d"})`, i%depots, i/depots)))
	}
	f.Declare(all...)
	s := f.Shards[0].Summaries()
	s.Tend(false, 0)
	var forSteps, forRounds time.Duration
	second := func(n int) {
		f.Advance(time.Second)
		for host := n % 5; host < hosts; host += 5 {
			lines := make([]string, metrics)
			for i := range lines {
				lines[i] = fmt.Sprintf(`x{instance="%d",depot="%d",n="%d"} 1`, host, host/(hosts/depots), i)
			}
			f.Push(querytest.Series(b, f.Now()-10_000-int64(host)*30_000/hosts, time.Second, strings.Join(lines, "\n"))...)
		}
		for range looks {
			began := time.Now()
			steps := s.NewSteps()
			forSteps += time.Since(began)
			_ = steps.Do()
		}
		began := time.Now()
		round := s.Round()
		forRounds += time.Since(began)
		_ = round.Do()
	}
	for n := range 60 {
		second(n)
	}
	f.Backfill()
	forSteps, forRounds = 0, 0
	for n := 0; b.Loop(); n++ {
		second(n)
	}
	b.ReportMetric(float64(forSteps.Microseconds())/float64(b.N*looks), "µs/look")
	b.ReportMetric(float64(forRounds.Microseconds())/float64(b.N), "µs/sweep")
}
