package main

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"vouch/internal/promql/plan"
	"vouch/tools/scale/world"
)

// BenchmarkBacklog has a region of BenchmarkStep's shard go dark for two minutes. Its hosts then send
// their scrapes in the order of time, as a Prometheus does, and each scrape gets a round of repairs. The figure is processor time for one late scrape.
//
// In a profile, -tagfocus=work=repair shows the rounds alone.
func BenchmarkBacklog(b *testing.B) {
	const dark, scrape = 120_000, 5000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f := world.NewFleet(1, 0.125)
	s := newStepper(b, f)
	summaries := s.first.Summaries()
	summaries.SetPlan(plan.Build(1, queriesOf(f), "instance", nil))
	s.check(summaries.CatchUp())
	all := s.producers
	isDark := func(h *racer) bool { return h.hosts[0].Region == all[0].hosts[0].Region }
	var repairing time.Duration
	late := 0
	for b.Loop() {
		s.producers = slices.DeleteFunc(slices.Clone(all), isDark)
		for range dark / 15_000 {
			s.step()
		}
		s.check(summaries.CatchUp())
		for at := s.now - dark + scrape; at <= s.now; at += scrape {
			var record [][]byte
			for _, h := range all {
				if isDark(h) {
					record = append(record, h.cut(at).AppendTo(nil))
				}
			}
			late += len(record)
			for some := range slices.Chunk(record, 32) {
				s.apply(s.first, some)
				repairing += labelled("repair", func() { s.check(summaries.Round().Do()) })
			}
		}
	}
	b.ReportMetric(repairing.Seconds()*1e6/float64(late), "repair-µs")
	b.ReportMetric(0, "ns/op")
	b.Logf("%d late scrapes: %+v", late, summaries.Counts())
}
