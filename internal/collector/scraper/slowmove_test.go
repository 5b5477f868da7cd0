package scraper

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"vouch/internal/wire/batch"
)

// forSlowMoves has a target leave a sender at 5 s after 200 s, for one at a minute whose first scrape is at some time, and fails.
func forSlowMoves(t *testing.T, move func(s *site, replicas []batch.HAReplica, first time.Duration) error) {
	for _, replicas := range [][]batch.HAReplica{{0}, {1}, {1, 2}} {
		for first := 81300 * time.Millisecond; first < 140*time.Second; first += 4 * time.Second {
			withSite(t, func(s *site) {
				if err := move(s, replicas, first); err != nil {
					s.Errorf("with replicas %v and a first scrape after %v: %v", replicas, first, err)
				}
			})
		}
	}
}

func (s *site) asReplicas(wg *sync.WaitGroup, replicas []batch.HAReplica, t turn) {
	for _, replica := range replicas {
		t.from += 700 * time.Millisecond
		own := t
		wg.Go(func() { s.asPrometheus(replica, time.Second, own) })
	}
}

// moveToAPrometheus is such a move from a collector, to a Prometheus whose scrapes fail from some time on.
func (s *site) moveToAPrometheus(replicas []batch.HAReplica, first, failsAt time.Duration) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	start := ago(0)
	s.asReplicas(&wg, replicas, turn{first, 400 * time.Second, time.Minute, failsAt})
	wg.Go(func() { s.asCollector(turn{until: 200 * time.Second, interval: 5 * time.Second}, "x") })
	for time.Sleep(200 * time.Second); ago(0) < start+300_000; time.Sleep(2 * time.Second) {
		if s.hides(ago(0)) {
			return fmt.Errorf("it is hidden after %d ms", ago(0)-start)
		}
	}
	return nil
}

// atTheCollectorsTimes are the first scrapes that give the Prometheus the very milliseconds of the collector's.
var atTheCollectorsTimes = []time.Duration{89300 * time.Millisecond, 109300 * time.Millisecond, 129300 * time.Millisecond}

// The Prometheus has never reached the target, or only at its first scrape.
func TestATargetThatMovesToASlowerPrometheusThatHasFailedIsNeverCleanAndAbsent(t *testing.T) {
	for _, failsAt := range []time.Duration{1, 140 * time.Second} {
		forSlowMoves(t, func(s *site, replicas []batch.HAReplica, first time.Duration) error {
			if replicas[0] == 0 && slices.Contains(atTheCollectorsTimes, first) { // The next test has these.
				first += 100 * time.Millisecond
			}
			return s.moveToAPrometheus(replicas, first, failsAt)
		})
	}
}

// Each of its zeros is refused, as a second value for the time of one of the collector's scrapes.
func TestATargetThatMovesToAPrometheusThatFailsAtTheCollectorsOwnTimesIsNeverCleanAndAbsent(t *testing.T) {
	for _, first := range atTheCollectorsTimes {
		withSite(t, func(s *site) {
			if err := s.moveToAPrometheus([]batch.HAReplica{0}, first, 1); err != nil {
				s.Error(err)
			}
		})
	}
}

// The markers of the Prometheus's removal arrive just after those of the collector's first failure.
func TestATargetWhoseNextSenderFailsJustAsItMovesIsNeverCleanAndAbsent(t *testing.T) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		defer wg.Wait()
		start := ago(0)
		wg.Go(func() { s.asPrometheus(0, 3*time.Second, turn{until: 200 * time.Second, interval: 15 * time.Second}) })
		s.asCollector(turn{108 * time.Second, 400 * time.Second, time.Minute, 200 * time.Second}, "x")
		var symptom error
		if s.hides(start + 227_000) {
			symptom = errors.New("it stays hidden just before that failure")
		}
		if symptom != nil {
			s.Error(symptom)
		}
	})
}

// The collector fails twice while the Prometheus has the target, and then succeeds.
func TestATargetThatMovesToASlowerCollectorThatHasFailedIsNeverCleanAndAbsent(t *testing.T) {
	forSlowMoves(t, func(s *site, replicas []batch.HAReplica, first time.Duration) error {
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
	})
}

// The Prometheus has all of the collector's series, as a real one does, and the collector fails once more after that has left.
func TestALastValueIsNotCleanOnceTheSlowerCollectorThatItMovesToHasFailed(t *testing.T) {
	forSlowMoves(t, func(s *site, replicas []batch.HAReplica, first time.Duration) error {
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
	})
}

// The wait for the Prometheus is taken back when that lets the target go without having reached it.
func TestATargetThatGoesBeforeItsNextSenderHasReachedItIsNotNamedAfterwards(t *testing.T) {
	forSlowMoves(t, func(s *site, replicas []batch.HAReplica, first time.Duration) error {
		var wg sync.WaitGroup
		s.asReplicas(&wg, replicas, turn{first, 200 * time.Second, time.Minute, 1})
		s.asCollector(turn{until: 200 * time.Second, interval: 5 * time.Second}, "x")
		wg.Wait()
		time.Sleep(time.Minute)
		if s.namedForX(ago(0)) {
			return errors.New("it is still named")
		}
		return nil
	})
}
