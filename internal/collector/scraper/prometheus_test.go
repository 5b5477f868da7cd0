package scraper

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

var marker = math.Float64frombits(value.StaleNaN)

// A turn is the times at which a scraper has the target h. It fails from failsAt on, unless that is 0.
type turn struct{ from, until, interval, failsAt time.Duration }

// push sends one sample of each of some series, dated at a time.
func (s *site) push(replica batch.HAReplica, at int64, v float64, names ...string) {
	b := batch.Batch{Producer: "h", Kind: batch.Push, HAReplica: replica}
	for _, name := range names {
		b.Samples.Add(named(name), []promql.FPoint{{T: at, F: v}}, nil)
	}
	if _, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
		s.Error(err)
	}
}

// asPrometheus pushes each scrape with a delay, and the markers of the removal over an interval after their time.
func (s *site) asPrometheus(replica batch.HAReplica, delay time.Duration, t turn) {
	live, at := []string{"up"}, t.from
	time.Sleep(t.from + delay)
	for ; at < t.until; at += t.interval {
		if t.failsAt == 0 || at < t.failsAt {
			live = []string{"up", "x"}
			s.push(replica, ago(delay), 1, live...)
		} else {
			if len(live) > 1 {
				s.push(replica, ago(delay), marker, "x")
			}
			live = live[:1]
			s.push(replica, ago(delay), 0, "up")
		}
		time.Sleep(t.interval)
	}
	removed := ago(delay) + 1
	time.Sleep(t.interval * 11 / 10)
	s.push(replica, removed, marker, live...)
}

// asCollector ends with the commit that a loop makes two intervals after its last scrape.
func (s *site) asCollector(t turn, names ...string) {
	time.Sleep(t.from)
	l, at := s.discover(t.interval.String(), "/"), t.from
	for ; at < t.until; at += t.interval {
		l.interval = min(t.interval, t.until-at)
		if t.failsAt == 0 || at < t.failsAt {
			l.run(1, names...)
		} else {
			l.fail(1)
		}
	}
	s.list()
	time.Sleep(at - t.until + t.interval*11/10)
	l.interval = 0
	l.finish()
}

// forMoves has a target leave one sender after 200 s for another, which has it from some time until 600 s. One is a
// collector, and the other a Prometheus or a pair. Each seed has other intervals, phases and delays. check runs meanwhile.
func forMoves(t *testing.T, adjust func(r *rand.Rand, old, next *turn), check func(s *site, start int64)) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withSite(t, func(s *site) {
				r := rand.New(rand.NewPCG(seed, 1))
				upTo := func(d time.Duration) time.Duration {
					return time.Duration(r.Int64N(int64(d))).Truncate(time.Millisecond)
				}
				interval := func() time.Duration { return []time.Duration{5, 15, 30, 60}[r.IntN(4)] * time.Second }
				pushed, scraped := turn{until: 200 * time.Second, interval: interval()}, turn{from: 70 * time.Second, until: 600 * time.Second, interval: interval()}
				adjust(r, &pushed, &scraped)
				if seed%2 == 0 {
					pushed, scraped = scraped, pushed
				}
				var wg sync.WaitGroup
				defer wg.Wait()
				for _, replica := range [][]batch.HAReplica{{0}, {1}, {1, 2}}[seed%3] {
					own, delay := pushed, upTo(4*time.Second)
					own.from += upTo(own.interval)
					wg.Go(func() { s.asPrometheus(replica, delay, own) })
				}
				scraped.from += upTo(scraped.interval)
				wg.Go(func() { s.asCollector(scraped, "x", "y") })
				check(s, ago(0))
			})
		})
	}
}

// hides reports whether a stale marker takes x out of answers at a time, with nobody named.
func (s *site) hides(at int64) bool {
	saved := s.cluster.Saved()[named("x").String()].Floats
	saved = slices.DeleteFunc(saved, func(p promql.FPoint) bool { return p.T > at })
	return len(saved) > 0 && value.IsStaleNaN(saved[len(saved)-1].F) && !s.namedForX(at)
}

// namedForX asks about x alone, since h may be named for its up, which no query for x would show.
func (s *site) namedForX(at int64) bool {
	return s.cluster.NamedFor(labels.MustNewMatcher(labels.MatchEqual, "__name__", "x"), "h", at)
}

func TestATargetThatMovesToOrFromAPrometheusIsNeverCleanAndAbsent(t *testing.T) {
	t.Parallel()
	forMoves(t, func(*rand.Rand, *turn, *turn) {}, func(s *site, start int64) {
		for time.Sleep(190 * time.Second); ago(0) < start+400_000; time.Sleep(2 * time.Second) {
			if s.hides(ago(0)) {
				s.Errorf("it is hidden after %d ms", ago(0)-start)
				return
			}
		}
		for at := start + 190_000; at < start+390_000; at += 1000 {
			if s.hides(at) {
				s.Errorf("it stays hidden at %d ms", at-start)
				return
			}
		}
	})
}

// The old sender may have failed too, and the next may come only when that has let the target go.
func TestATargetThatMovesToOrFromAPrometheusIsFailingIfItsNextSenderCannotReachIt(t *testing.T) {
	t.Parallel()
	forMoves(t, func(r *rand.Rand, old, next *turn) {
		old.failsAt, next.failsAt = time.Duration(r.IntN(2))*130*time.Second, 1
		next.from += time.Duration(r.IntN(3)) * 100 * time.Second
	}, func(s *site, start int64) {
		time.Sleep(590 * time.Second)
		s.expectNamedThroughout("h", start+340_000, start+580_000)
	})
}

// The first replica fails to scrape it until it lets it go. The other goes on failing.
func TestAFailingTargetIsStillFailingIfOnlyOneOfAPairLetsItGo(t *testing.T) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		defer wg.Wait()
		for n, until := range []time.Duration{100 * time.Second, 900 * time.Second} {
			wg.Go(func() {
				s.asPrometheus(batch.HAReplica(n+1), 0, turn{time.Duration(n) * 2 * time.Second, until, 5 * time.Second, 50 * time.Second})
			})
		}
		time.Sleep(800 * time.Second)
		s.expectNamedThroughout("h", ago(740*time.Second), ago(0))
	})
}

// atEachPhase runs a test at several times in the period of the collector's batches.
func atEachPhase(t *testing.T, test func(s *site)) {
	for phase := time.Duration(0); phase < 5*time.Second; phase += 500 * time.Millisecond {
		withSite(t, func(s *site) {
			time.Sleep(phase)
			test(s)
		})
	}
}

// The shard holds the second replica's last value, and weighs it only with the next request, which has the first one's markers.
func TestATargetThatGoesWhileAPairAndACollectorHaveItIsNotCounted(t *testing.T) {
	atEachPhase(t, func(s *site) {
		var wg sync.WaitGroup
		wg.Go(func() {
			s.asCollector(turn{from: 20 * time.Second, until: 61 * time.Second, interval: 5 * time.Second}, "x")
		})
		time.Sleep(200 * time.Millisecond)
		s.push(1, ago(0), 1, "up", "x")
		for range 13 {
			time.Sleep(2400 * time.Millisecond)
			s.push(2, ago(0), 1, "up", "x")
			time.Sleep(2600 * time.Millisecond)
			s.push(1, ago(0), 1, "up", "x")
		}
		time.Sleep(5 * time.Second)
		s.push(1, ago(0), marker, "up", "x")
		s.push(2, ago(2600*time.Millisecond), marker, "up", "x")
		wg.Wait()
		time.Sleep(time.Minute)
		s.expectEnded("x")
	})
}

// A Prometheus that is stopped leaves no markers, so the collector's do not show that the target has gone for both.
func TestATargetThatGoesJustAsItsPrometheusIsStoppedIsNotCounted(t *testing.T) {
	for _, pushes := range []int{10, 13} {
		atEachPhase(t, func(s *site) {
			var wg sync.WaitGroup
			wg.Go(func() {
				s.asCollector(turn{from: 20 * time.Second, until: 61 * time.Second, interval: 5 * time.Second}, "x")
			})
			time.Sleep(2 * time.Second)
			s.pushEvery5s("1111111111111"[:pushes])
			wg.Wait()
			time.Sleep(2 * time.Minute)
			s.expectNamed("h", "absent")
		})
	}
}

func TestARemovedTargetEndsAtTheFirstScrapeThatWasNotMade(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 5 * time.Second, 15 * time.Second, time.Minute} {
		withSite(t, func(s *site) {
			s.asCollector(turn{until: 3*interval + interval/2, interval: interval}, "x")
			time.Sleep(time.Minute)
			saved := s.cluster.Saved()[named("x").String()].Floats
			if n := len(saved); !value.IsStaleNaN(saved[n-1].F) || saved[n-1].T != saved[n-2].T+interval.Milliseconds() {
				s.Errorf("at an interval of %v, it ends with %v", interval, saved[n-2:])
			}
			s.expectEverNamed("h", "")
		})
	}
}

// The Prometheus reaches it once more after the collector has marked it as failing.
func TestATargetThatGoesAfterOnlyItsCollectorHasFailedIsNotCounted(t *testing.T) {
	atEachPhase(t, func(s *site) {
		var wg sync.WaitGroup
		wg.Go(func() {
			s.asCollector(turn{20 * time.Second, 70 * time.Second, 15 * time.Second, 60 * time.Second}, "x")
		})
		s.asPrometheus(0, 0, turn{from: 2 * time.Second, until: 73 * time.Second, interval: 5 * time.Second})
		wg.Wait()
		time.Sleep(10 * time.Minute)
		s.expectEnded("x")
	})
}

// A pod dies, and discovery drops it a moment later. The marker of its up comes while its other series are still waited for.
func TestAFailingTargetThatAPrometheusLetsGoIsNotNamedAfterwards(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Second, 4 * time.Second} {
		for _, beside := range []bool{false, true} {
			atEachPhase(t, func(s *site) {
				var wg sync.WaitGroup
				if beside {
					wg.Go(func() {
						s.asCollector(turn{20 * time.Second, 61 * time.Second, 5 * time.Second, 50 * time.Second}, "x")
					})
				}
				s.asPrometheus(0, delay, turn{2 * time.Second, 63 * time.Second, 5 * time.Second, 50 * time.Second})
				wg.Wait()
				time.Sleep(90 * time.Second)
				if s.cluster.NamedAt("h", ago(0)) {
					s.Errorf("it is still named, with a delay of %v", delay)
				}
			})
		}
	}
}

func TestAHostBehindHonorLabelsIsFailingIfItsTargetLeavesAPrometheusForACollectorThatCannotReachIt(t *testing.T) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		wg.Go(func() {
			for _, v := range append(slices.Repeat([]float64{1}, 12), marker) {
				b := batch.Batch{Producer: "pod", Kind: batch.Push}
				b.Samples.Add(named("x@pod"), []promql.FPoint{{T: ago(0), F: v}}, nil)
				if _, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
					s.Error(err)
				}
				s.push(0, ago(0), v, "up")
				time.Sleep(5 * time.Second)
			}
		})
		time.Sleep(22 * time.Second)
		s.discover("5s", "/").fail(30)
		wg.Wait()
		var symptom error
		if !s.cluster.NamedAt("pod", ago(5*time.Second)) {
			symptom = errors.New("nobody is named")
		}
		if symptom != nil {
			s.Error(symptom)
		}
	})
}

// A pair's markers come so late that the pod is absent by then, and that of x is not from the replica that ended its up.
// It is held for a moment, in case that replica's scrape has failed, and nothing more will come.
func TestATargetThatAPairEndsInTurnsIsNotNamedAfterwards(t *testing.T) {
	atEachPhase(t, func(s *site) {
		const interval, apart = 15 * time.Second, 2 * time.Second
		for range 8 {
			s.push(1, ago(0), 1, "up", "x")
			time.Sleep(apart)
			s.push(2, ago(0), 1, "up", "x")
			time.Sleep(interval - apart)
		}
		first, second := ago(0)+1, ago(-apart)+1
		time.Sleep(apart + interval*11/10)
		s.push(1, first, marker, "up")
		s.push(2, second, marker, "x")
		time.Sleep(time.Second)
		s.push(1, first, marker, "x")
		s.push(2, second, marker, "up")
		time.Sleep(90 * time.Second)
		if s.cluster.NamedAt("h", ago(0)) {
			s.Error("it is still named")
		}
	})
}

// The collector says that the series has ended, and sends its marker only some seconds later. The next push may come before both.
func TestATargetWhoseTimestampsAreTrackedMovesToAPrometheus(t *testing.T) {
	for _, replicas := range [][]batch.HAReplica{{0}, {1, 2}} {
		for after := 200 * time.Millisecond; after < 5*time.Second; after += 1100 * time.Millisecond {
			atEachPhase(t, func(s *site) {
				s.job.TrackTimestampsStaleness = true
				var wg sync.WaitGroup
				for n, replica := range replicas {
					wg.Go(func() {
						from := 20*time.Second + after + time.Duration(n)*1700*time.Millisecond
						s.asPrometheus(replica, time.Duration(n)*time.Second, turn{from: from, until: 100 * time.Second, interval: 5 * time.Second})
					})
				}
				l, start := s.discover("5s", "/"), ago(0)
				for range 7 {
					l.scrape(1, pageOf("tracked", "x"))
				}
				s.list()
				wg.Wait()
				for at := start; at < start+90_000; at += 100 {
					if s.hides(at) {
						s.Errorf("it is hidden at %d ms, with %v pushing %v after the collector", at-start, replicas, after)
						break
					}
				}
				time.Sleep(time.Minute)
				s.expectEnded("x")
			})
		}
	}
}

// The first loop's last commit comes when the second has been stopped too.
func TestATargetThatFlapsAndGoesEndsAtTheFirstScrapeThatWasNotMade(t *testing.T) {
	withSite(t, func(s *site) {
		const interval = 15 * time.Second
		var wg sync.WaitGroup
		wg.Go(func() { s.asCollector(turn{until: 3*interval + time.Second, interval: interval}, "x") })
		s.asCollector(turn{from: 4*interval - 5*time.Second, until: 4*interval + 5*time.Second, interval: interval}, "x")
		wg.Wait()
		time.Sleep(time.Minute)
		saved := s.cluster.Saved()[named("x").String()].Floats
		if n := len(saved); !value.IsStaleNaN(saved[n-1].F) || saved[n-1].T != saved[n-2].T+interval.Milliseconds() {
			s.Errorf("it ends with %v", saved[n-2:])
		}
	})
}

// A pod is back under its labels, and fails its first scrapes as it starts.
func TestATargetThatAPairHasLetGoIsNotNamedForThatTimeWhenItReturns(t *testing.T) {
	for _, next := range []batch.HAReplica{1, 2, 3} {
		for _, delay := range []time.Duration{0, 4 * time.Second} {
			atEachPhase(t, func(s *site) {
				const interval = 15 * time.Second
				start := ago(0)
				var wg sync.WaitGroup
				wg.Go(func() { s.asPrometheus(1, delay, turn{until: 5 * interval, interval: interval}) })
				wg.Go(func() { s.asPrometheus(2, 0, turn{from: 2 * time.Second, until: 5 * interval, interval: interval}) })
				s.asPrometheus(next, 0, turn{9 * interval, 12 * interval, interval, 1})
				wg.Wait()
				if s.cluster.NamedAt("h", start+7*interval.Milliseconds()) {
					s.Errorf("when it is back for replica %d, it is named for the time it was gone", next)
				}
			})
		}
	}
}

// The first replica is restarted after its last scrape, and so sends no markers. The second's are dated just after that scrape.
func TestATargetThatGoesAsOneOfAPairRestartsIsNotNamedAfterwards(t *testing.T) {
	withSite(t, func(s *site) {
		const interval = 15 * time.Second
		var wg sync.WaitGroup
		wg.Go(func() { s.asPrometheus(2, 0, turn{from: 5 * time.Second, until: 7 * interval, interval: interval}) })
		for range 8 {
			s.push(1, ago(0), 1, "up", "x")
			time.Sleep(interval)
		}
		wg.Wait()
		time.Sleep(10 * time.Minute)
		var symptom error
		if s.cluster.NamedAt("h", ago(0)) || s.cluster.Pages("h") {
			symptom = errors.New("it is taken for dead")
		}
		if symptom != nil {
			s.Error(symptom)
		}
	})
}
