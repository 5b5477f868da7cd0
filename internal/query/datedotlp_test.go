package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// exportCAdvisor is an OpenTelemetry Collector that scrapes five containers every 15 s, of which each is measured every 10 to 20 s.
func (s *scene) exportCAdvisor(seed uint64, until int, has func(turn, container int) bool, lost int) {
	rng := rand.New(rand.NewPCG(seed, 0))
	var last, next [5]int64
	for i := range next {
		next[i] = fromStart(-20) + rng.Int64N(10_000)
	}
	for turn := 15; turn <= until; turn += 15 {
		s.until(turn)
		b := &batch.Batch{Producer: "a", Stream: 7, MarksStarts: true}
		add := func(at int64, text string) {
			for _, series := range querytest.Series(s.t, at, 0, text) {
				b.Samples.Add(series.Metric, series.Floats, nil)
			}
		}
		oldest := fromStart(turn)
		for i := range next {
			for ; next[i] < fromStart(turn); next[i] += 10_000 + rng.Int64N(10_000) {
				last[i] = next[i]
			}
			if has(turn, i) {
				add(last[i], fmt.Sprintf("x{instance='a',container='%d'} 1", i))
				oldest = min(oldest, last[i])
			}
		}
		add(fromStart(turn), fmt.Sprint(scrapeOf, len(b.Samples.Ends)))
		add(oldest, "target_info{instance='a'} 1")
		add(fromStart(turn), "target_info{instance='a'} 1")
		if turn != lost {
			s.Send(b)
		}
	}
}

func TestACAdvisorBehindACollectorIsNamedOnlyForALostExport(t *testing.T) {
	for seed := range uint64(30) {
		for _, lost := range []int{0, 300} {
			t.Run(fmt.Sprint(seed, "/", lost), func(t *testing.T) {
				s := newScene(t)
				s.exportCAdvisor(seed, 600, func(turn, container int) bool { return container > 0 || turn < 450 }, lost)
				a, _ := s.Ask(`sum(count_over_time(x[9m]))`, querytest.At(fromStart(590)), querytest.MinCoverage(0))
				if named := a.Certificate.Producers.Absent; len(named) > 0 != (lost > 0) {
					t.Errorf("it names %+v", named)
				}
			})
		}
	}
}
