package scraper

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// forSlowMoves has a target leave a sender at 5 s after 200 s, for one at a minute whose first scrape is at some time, and fails.
func forSlowMoves(t *testing.T, move func(s *site, replicas []batch.HAReplica, first time.Duration) error) (symptom error) {
	for _, replicas := range [][]batch.HAReplica{{0}, {1}, {1, 2}} {
		for first := 81300 * time.Millisecond; first < 140*time.Second; first += 4 * time.Second {
			withSite(t, func(s *site) {
				if err := move(s, replicas, first); err != nil {
					symptom = fmt.Errorf("with replicas %v and a first scrape after %v: %w", replicas, first, err)
				}
			})
		}
	}
	return symptom
}

func (s *site) asReplicas(wg *sync.WaitGroup, replicas []batch.HAReplica, t turn) {
	for _, replica := range replicas {
		t.from += 700 * time.Millisecond
		own := t
		wg.Go(func() { s.asPrometheus(replica, time.Second, own) })
	}
}

func TestATargetThatMovesToASlowerPrometheusThatHasFailedIsNeverCleanAndAbsent(t *testing.T) {
	testkit.KnownIssue(t, "a-move-to-a-slower-sender-that-has-failed", forSlowMoves(t, func(s *site, replicas []batch.HAReplica, first time.Duration) error {
		var wg sync.WaitGroup
		defer wg.Wait()
		start := ago(0)
		s.asReplicas(&wg, replicas, turn{first, 400 * time.Second, time.Minute, 1})
		wg.Go(func() { s.asCollector(turn{until: 200 * time.Second, interval: 5 * time.Second}, "x") })
		for time.Sleep(200 * time.Second); ago(0) < start+300_000; time.Sleep(2 * time.Second) {
			if s.hides(ago(0)) {
				return fmt.Errorf("it is hidden after %d ms", ago(0)-start)
			}
		}
		return nil
	}))
}

// The collector fails twice while the Prometheus has the target, and then succeeds.
func TestATargetThatMovesToASlowerCollectorThatHasFailedIsNeverCleanAndAbsent(t *testing.T) {
	testkit.KnownIssue(t, "a-move-to-a-slower-sender-that-has-failed", forSlowMoves(t, func(s *site, replicas []batch.HAReplica, first time.Duration) error {
		var wg sync.WaitGroup
		defer wg.Wait()
		start := ago(0)
		s.asReplicas(&wg, replicas, turn{until: 200 * time.Second, interval: 5 * time.Second})
		time.Sleep(first)
		l := s.discover("1m", "/")
		l.fail(2)
		l.run(3, "x")
		for at := start + 200_000; at < start+300_000; at += 1000 {
			if s.hides(at) {
				return fmt.Errorf("it stays hidden at %d ms", at-start)
			}
		}
		return nil
	}))
}

// The Prometheus has all of the collector's series, as a real one does, and the collector fails once more after that has left.
func TestALastValueIsNotCleanOnceTheSlowerCollectorThatItMovesToHasFailed(t *testing.T) {
	testkit.KnownIssue(t, "a-move-to-a-slower-sender-that-has-failed", forSlowMoves(t, func(s *site, replicas []batch.HAReplica, first time.Duration) error {
		var wg sync.WaitGroup
		defer wg.Wait()
		for n, replica := range replicas {
			wg.Go(func() {
				time.Sleep(time.Duration(n) * 700 * time.Millisecond)
				all := []string{"up", "x", "scrape_samples_post_metric_relabeling"}
				for range 40 {
					s.push(replica, ago(0), 1, all...)
					time.Sleep(5 * time.Second)
				}
				time.Sleep(5500 * time.Millisecond)
				s.push(replica, ago(5499*time.Millisecond), marker, all...)
			})
		}
		time.Sleep(first)
		l := s.discover("1m", "/")
		l.fail(3)
		reached := ago(0)
		l.run(3, "x")
		for at := reached - 60_000; at < reached; at += 1000 {
			if !s.namedForX(at) {
				return fmt.Errorf("it is clean %d ms before the first scrape that succeeded", reached-at)
			}
		}
		return nil
	}))
}
