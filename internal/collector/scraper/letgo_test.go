package scraper

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"vouch/internal/wire/batch"
)

// The second replica goes on scraping the target for three intervals after the others have let it go.
func TestATargetThatACollectorAndOneOfAPairLetGoIsNeverCleanAndAbsent(t *testing.T) {
	var symptom error
	for _, interval := range []time.Duration{5 * time.Second, 15 * time.Second} {
		for phase := range time.Duration(25) {
			withSite(t, func(s *site) {
				var wg sync.WaitGroup
				start, gone := ago(0), 12*interval
				wg.Go(func() { s.asPrometheus(1, time.Second, turn{from: interval / 10, until: gone, interval: interval}) })
				wg.Go(func() {
					s.asPrometheus(2, time.Second, turn{from: phase/5*interval/5 + 170*time.Millisecond, until: gone + 3*interval, interval: interval})
				})
				s.asCollector(turn{from: phase%5*interval/5 + 30*time.Millisecond, until: gone, interval: interval}, "x")
				wg.Wait()
				for at := gone; at < gone+3*interval; at += 500 * time.Millisecond {
					if s.hides(start + at.Milliseconds()) {
						symptom = fmt.Errorf("at an interval of %v, it stays hidden %v after they let it go", interval, at-gone)
					}
				}
			})
		}
	}
	if symptom != nil {
		t.Error(symptom)
	}
}

// The pod is away for two intervals, and comes back at another address.
func TestAPodThatIsSoonBackAndFailingIsNamed(t *testing.T) {
	withSite(t, func(s *site) {
		const interval = 10 * time.Second
		var wg sync.WaitGroup
		wg.Go(func() { s.asCollector(turn{until: 59 * time.Second, interval: interval}, "x") })
		time.Sleep(79 * time.Second)
		s.discover(interval.String(), "/new").fail(7)
		wg.Wait()
		var symptom error
		if s.hides(ago(interval)) {
			symptom = errors.New("it is clean and absent after a minute of failures")
		}
		if symptom != nil {
			s.Error(symptom)
		}
	})
}

// Nothing fails. The two overlap for 30 s.
func TestAHealthyTargetThatMovesToASlowerPrometheusIsNotNamed(t *testing.T) {
	var symptom error
	for _, replicas := range [][]batch.HAReplica{{0}, {1, 2}} {
		for first := 30300 * time.Millisecond; first < 45*time.Second; first += 1100 * time.Millisecond {
			withSite(t, func(s *site) {
				var wg sync.WaitGroup
				defer wg.Wait()
				start := ago(0)
				s.asReplicas(&wg, replicas, turn{from: first, until: 600 * time.Second, interval: 15 * time.Second})
				wg.Go(func() { s.asCollector(turn{until: time.Minute, interval: 5 * time.Second}, "x") })
				time.Sleep(200 * time.Second)
				for at := start + 150_000; at < start+180_000; at += 1000 {
					if s.cluster.NamedAt("h", at) {
						symptom = fmt.Errorf("with replicas %v and a first scrape after %v, it is named at %d ms", replicas, first, at-start)
					}
				}
			})
		}
	}
	if symptom != nil {
		t.Error(symptom)
	}
}
