package scraper

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// expectNamedThroughout checks each second of a time, and not only that some part of it is named.
func (s *site) expectNamedThroughout(producer string, from, to int64) {
	s.Helper()
	for at := from; at <= to; at += 1000 {
		if s.cluster.NamedIn(producer, batch.Span{From: at - 1, To: at}) == "" {
			s.Errorf("%s is not named %d ms into a failure of %d ms", producer, at-from, to-from)
			return
		}
	}
}

// Each run gives a failing series a stale marker of its own.
func TestARestartKeepsTheOutageOfATargetWhoseTimestampsAreTracked(t *testing.T) {
	for _, failures := range []int{0, 6} {
		t.Run(fmt.Sprint(failures), func(t *testing.T) {
			withSite(t, func(s *site) {
				s.job.TrackTimestampsStaleness = true
				l := s.discover("5s", "/")
				for range 5 {
					l.scrape(1, stamped(2*time.Second, "x@pod"))
				}
				began := ago(0)
				l.fail(failures)
				s.stop()
				time.Sleep(20 * time.Second)
				s.start()
				l = s.discover("5s", "/")
				l.fail(6)
				s.expectNamedThroughout("pod", began, ago(5*time.Second))
				recovered := ago(0)
				for range 5 {
					l.scrape(1, stamped(2*time.Second, "x@pod"))
				}
				s.expectNamedThroughout("pod", began, recovered-3000)
				s.expectNamed("pod", "")
			})
		})
	}
}

// The new collector never has a sample of x. Its first scrape comes before the removal, or after the old one's stale markers.
func TestAFailingTargetThatMovesIsStillFailing(t *testing.T) {
	for _, kind := range []string{"plain", "stamped", "tracked"} {
		for _, failures := range []int{0, 3} {
			for _, overlap := range []time.Duration{33, 27, 5, -4, -12, -27} {
				for _, signOff := range []bool{false, true} {
					if signOff && (failures == 0 || overlap < 20) {
						continue
					}
					t.Run(fmt.Sprint(kind, failures, overlap*time.Second, signOff), func(t *testing.T) {
						withSite(t, func(s *site) { moveFailing(s, kind, "x", failures, overlap*time.Second, signOff) })
					})
				}
			}
		}
	}
}

// With honor_labels, the new collector does not even know which producers its target has.
func TestAFailingTargetThatMovesIsStillFailingForOtherProducers(t *testing.T) {
	for _, kind := range []string{"plain", "stamped", "tracked"} {
		for _, name := range []string{"x@pod", "x@h"} {
			for _, overlap := range []time.Duration{33, 27, 5} {
				t.Run(fmt.Sprint(kind, name, overlap*time.Second), func(t *testing.T) {
					withSite(t, func(s *site) { moveFailing(s, kind, name, 3, overlap*time.Second, false) })
				})
			}
		}
	}
	withSite(t, func(s *site) { moveFailing(s, "plain", "x@pod", 0, 5*time.Second, false) })
}

func TestAFailingTargetThatMovesIsStillFailingThoughItsOldCollectorCannotBeTold(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("10s", "/")
		l.run(5, "x@pod")
		l.fail(3)
		s.list()
		time.Sleep(30 * time.Second)
		newSite(s.T, s.cluster).discover("10s", "/").fail(10)
		var symptom error
		if s.cluster.NamedIn("pod", batch.Span{From: ago(6 * time.Second), To: ago(0)}) == "" {
			symptom = errors.New("nobody is named")
		}
		testkit.KnownIssue(s, "a-failing-target-that-is-moved-in-haste", symptom)
	})
}

func TestATargetThatFailsJustAfterItHasMovedIsFailing(t *testing.T) {
	for _, name := range []string{"x", "x@pod"} {
		withSite(t, func(s *site) {
			other, l := newSite(s.T, s.cluster), s.discover("30s", "/")
			var wg sync.WaitGroup
			defer wg.Wait()
			wg.Go(func() {
				for i := range 4 {
					l.interval = time.Duration(min(3-i, 1)) * l.interval
					l.scrape(1, pageOf("stamped", name))
				}
				s.list()
			})
			time.Sleep(15 * time.Second)
			next := other.discover("30s", "/")
			for range 4 {
				next.scrape(1, pageOf("stamped", name))
			}
			next.fail(20)
			s.expectNamed(named(name).Get("instance"), "failing")
		})
	}
}

func pageOf(kind string, names ...string) []exposed {
	if kind == "plain" {
		return page(names...)
	}
	return stamped(time.Second, names...)
}

func moveFailing(s *site, kind, name string, failures int, overlap time.Duration, signOff bool) {
	s.job.TrackTimestampsStaleness = kind == "tracked"
	other, l, producer := newSite(s.T, s.cluster), s.discover("10s", "/"), named(name).Get("instance")
	removed := time.Now().Add(time.Duration(5+failures)*l.interval - 3*time.Second)
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		for i := range 5 + failures {
			l.interval = min(l.interval, time.Until(removed))
			if i < 5 {
				l.scrape(1, pageOf(kind, name, "goes"+name))
			} else {
				l.fail(1)
			}
		}
		if s.sink.streams.SignOff = signOff; signOff {
			s.stop()
		}
		s.list()
	})
	time.Sleep(time.Until(removed.Add(-min(overlap, time.Duration(failures)*10*time.Second+5*time.Second))))
	next := other.discover("10s", "/")
	next.fail(60)
	s.expectNamed(producer, "failing")
	s.expectNamedThroughout(producer, removed.UnixMilli()+3000, ago(10*time.Second))
	for range 4 {
		next.scrape(1, pageOf(kind, name))
	}
	s.expectNamed(producer, "")
	s.expectNamedThroughout(producer, removed.UnixMilli()+3000, ago(time.Minute))
}

func TestAFailingTargetThatNoOtherCollectorHasEndsWithItsOwn(t *testing.T) {
	for _, signOff := range []bool{false, true} {
		withSite(t, func(s *site) {
			other := newSite(s.T, s.cluster)
			var wg sync.WaitGroup
			defer wg.Wait()
			wg.Go(func() { other.discoverAs("gateway", "5s", "/").run(100, "y@h") })
			l := s.discover("5s", "/")
			l.scrape(1, append(page("x", "x@pod"), stamped(time.Second, "dated", "dated@pod")...))
			l.fail(4)
			s.list()
			if s.sink.streams.SignOff = signOff; signOff {
				s.stop()
				time.Sleep(5 * time.Minute)
			}
			time.Sleep(time.Minute)
			s.expectNamed("h", "")
			s.expectNamed("pod", "")
		})
	}
}
