package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// pushScraped sends a producer's part of a scrape that began shortly before a second.
func (s *scene) pushScraped(producer string, at int, lines string) {
	b := batch.Batch{Producer: producer, Kind: batch.Push}
	for _, series := range querytest.Series(s.t, fromStart(at)-137, 0, lines) {
		b.Samples.Add(series.Metric, series.Floats, nil)
	}
	s.Send(&b)
}

func TestATurnThatIsRelayedLateDoesNotDateARetirementBack(t *testing.T) {
	s := newScene(t)
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 7}
	for at := 5; at <= 30; at += 5 {
		s.until(at)
		s.pushScraped("a", at, "x{instance='a'} 1")
	}
	s.until(120)
	s.Send(&batch.Batch{Producer: "a", Kind: batch.Retire})
	s.Send(&batch.Batch{Producer: "a", Kind: batch.Push, Turns: []batch.Turn{{Target: 2, At: fromStart(30) - 137, Outcome: batch.ScrapeOK, Binds: true}}})
	s.wantNamed(`sum(x)`, 90, true)
}

// The stale markers of the failed scrape have come, and its up is in a queue that has stalled.
func TestAPushgatewaysFailureIsNotCleanFromItsFirstScrapeOn(t *testing.T) {
	const own = "up{instance='pushgateway',job='p'} 1\ngo_threads{instance='pushgateway',job='p'} 1"
	const count = "\nscrape_samples_post_metric_relabeling{instance='pushgateway',job='p'} 2"
	for _, counted := range []bool{true, false} {
		for _, scrapes := range []int{1, 2, 8} {
			t.Run(fmt.Sprint(counted, " ", scrapes), func(t *testing.T) {
				s := newScene(t)
				up := own
				if counted {
					up += count
				}
				s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 7}
				failure := 30 + 15*scrapes
				for at := 30; at <= failure+20; at++ {
					s.until(at)
					if at == failure {
						s.pushScraped("a", at, "x{instance='a'} stale")
					} else if at < failure && at%15 == 0 {
						s.pushScraped("pushgateway", at, up)
						s.pushScraped("a", at, "x{instance='a'} 1")
					}
					a, err := s.Ask(`sum(x)`, querytest.At(s.Now()))
					if err == nil && a.Certificate.Producers.AbsentCount == 0 && int64(a.Certificate.Watermark*1000) >= fromStart(failure) {
						t.Fatalf("at %d s, a sum without the series is clean", at)
					}
					s.MatchFailures()
				}
			})
		}
	}
}

// To wait for both would hold up every answer at each ending of a sender that has no up.
func TestAPushgatewayWhoseUpHasNeverComeEndsLikeASenderWithoutOne(t *testing.T) {
	other := stint{series: "y{instance='a'} 1", from: 1000, to: 70_000, every: 7000}
	values := stint{series: "x{instance='a'} 1", from: 5000, to: 55_000, every: 5000}
	marker := stint{series: "x{instance='a'} stale", from: 60_000, to: 60_000, every: 1}
	reached := stint{series: "up{instance='pushgateway'} 1", from: 5000, to: 55_000, every: 5000, lost: turnsAfter(0)}
	failed := stint{series: "up{instance='pushgateway'} 0", from: 60_000, to: 70_000, every: 5000, lost: turnsAfter(0)}
	s := twins(t, []stint{other, values, marker, reached, failed}, []stint{other, values, marker})
	s.wantNamed(`sum(x)`, 62, false)
}
