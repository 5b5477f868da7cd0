package scraper

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/stream"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func ago(d time.Duration) int64 { return time.Now().Add(-d).UnixMilli() }

func TestAFailedScrapeIsNamedThroughReloadsRestartsAndOutages(t *testing.T) {
	for kind, page := range map[string]func() []exposed{
		"plain":   func() []exposed { return page("x@other") },
		"stamped": func() []exposed { return []exposed{{name: "x@other", stamp: ago(time.Millisecond)}} },
	} {
		for event, happen := range map[string]func(s *site, l *loop) *loop{
			"nothing": func(_ *site, l *loop) *loop { return l },
			"reload": func(s *site, l *loop) *loop {
				l.fail(3)
				defer l.finish()
				return s.discover("2s", "/")
			},
			"a reload that breaks it": func(s *site, _ *loop) *loop { return s.discover("2s", "/typo") },
			"restart before it": func(s *site, _ *loop) *loop {
				s.stop()
				s.start()
				return s.discover("2s", "/")
			},
			"restart in an outage": func(s *site, l *loop) *loop {
				s.cluster.SetFault(shardtest.Away)
				l.fail(8)
				s.stop()
				s.list()
				s.cluster.SetFault(shardtest.None)
				s.start()
				time.Sleep(20 * time.Second) // Discovery is slow.
				s.expectNamed("other", "failing")
				return s.discover("2s", "/")
			},
		} {
			t.Run(kind+"/"+event, func(t *testing.T) {
				withSite(t, func(s *site) {
					l := s.discover("2s", "/")
					for range 10 {
						l.scrape(1, page())
					}
					s.expectEverNamed("other", "")
					l = happen(s, l)
					l.fail(600)
					s.expectNamed("other", "failing")
					for range 15 {
						l.scrape(1, page())
					}
					s.expectNamed("other", "")
				})
			})
		}
	}
}

func TestASeriesThatIsDatedTooFarAheadIsFailing(t *testing.T) {
	for _, ahead := range []time.Duration{2 * time.Minute, time.Hour} {
		withSite(t, func(s *site) {
			l := s.discover("2s", "/")
			for i := range 400 {
				l.scrape(1, []exposed{{name: "x", stamp: ago(time.Second - ahead*time.Duration(min(i/10, 1)))}})
			}
			s.expectNamed("h", "failing")
		})
	}
}

func TestAHealthyTargetWithTimestampsOfItsOwnIsNeverNamedOrSealedTooSoon(t *testing.T) {
	withSite(t, func(s *site) {
		l, random := s.discover("15s", "/"), rand.New(rand.NewPCG(1, 2))
		all, due := []exposed{{name: "constant", stamp: ago(time.Hour)}}, []int64{batch.Forever}
		for i := range 30 {
			all, due = append(all, exposed{name: fmt.Sprint("c", i), stamp: ago(time.Second)}), append(due, ago(0)+random.Int64N(10_000))
		}
		for n := range 100 {
			if n == 50 {
				s.stop()
				s.start()
				l = s.discover("15s", "/")
			}
			if n%20 == 19 { // A container stops.
				all = all[:len(all)-1]
			}
			sealed := s.cluster.Watermark()
			for i := range all {
				before := all[i].stamp
				for ; due[i] <= ago(0); due[i] += 10_000 + random.Int64N(10_000) {
					all[i].stamp = due[i]
				}
				if n > 0 && all[i].stamp != before && all[i].stamp <= sealed {
					t.Fatalf("scrape %d has a sample from %d ms under the watermark", n, sealed-all[i].stamp)
				}
			}
			if n > 0 && sealed < ago(25*time.Second) {
				t.Fatalf("at scrape %d the watermark is %d ms old", n, ago(0)-sealed)
			}
			l.scrape(1, all)
			s.expectEverNamed("h", "")
		}
	})
}

func TestATargetThatHasCaughtUpLacksNothingBeforeItsNewestSample(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("15s", "/")
		for range 4 {
			l.scrape(1, stamped(3*time.Minute, "x"))
		}
		newest := stamped(time.Second, "x")
		l.scrape(1, newest)
		synctest.Wait()
		if got := s.cluster.Watermark(); got != newest[0].stamp {
			t.Errorf("it is complete until %d ms after its newest sample", got-newest[0].stamp)
		}
	})
}

func TestScrapesThatAStampedSeriesHasMissedAreAGap(t *testing.T) {
	withSite(t, func(s *site) {
		for range 2 {
			s.stop()
			time.Sleep(15 * time.Second)
			s.start()
			l := s.discover("15s", "/")
			for range 4 {
				l.scrape(1, []exposed{{name: "x@other", stamp: ago(time.Second)}})
			}
		}
		s.expectEverNamed("other", "gap")
	})
}

func TestASeriesThatGoesWhileItsLoopIsReplacedGetsAStaleMarker(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for _, delay := range []time.Duration{0, 2 * time.Second} { // The first scrape comes before the review, or after it.
			withSite(t, func(s *site) {
				old := s.discover("10s", "/")
				old.run(3, "stays", "goes")
				if restart {
					s.stop()
					s.start()
				}
				l := s.discover("10s", "/")
				time.Sleep(delay)
				l.run(1, "stays")
				s.expectMarkers("goes", 1)
				if !restart {
					old.interval = 0
					old.finish()
				}
				l.run(3, "stays")
				s.expectMarkers("stays", 0)
				s.expectMarkers("up", 0)
				s.expectEverNamed("h", "")
			})
		}
	}
}

func TestARestartBetweenTwoScrapesMakesNobodyAbsent(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("2m", "/")
		l.interval = 5 * time.Second
		l.run(1, "x")
		for range 2 { // The second stop comes before any scrape, and is still no sign-off.
			s.stop()
			if err := os.RemoveAll(filepath.Join(s.dir, "targets")); err != nil { // The version before has none.
				t.Fatal(err)
			}
			s.start()
			l = s.discover("2m", "/")
			for range 55 {
				time.Sleep(time.Second)
				if state := s.cluster.Member("h").State; state != rosterview.Live || s.cluster.Watermark() < ago(10*time.Second) {
					t.Fatalf("it is %v, and complete to %d ms ago", state, ago(0)-s.cluster.Watermark())
				}
			}
		}
		time.Sleep(5 * time.Second)
		l.run(2, "x")
		s.expectEverNamed("h", "")
	})
}

func TestATargetThatIsNotDiscoveredAgainEndsOnlyIfThatIsSure(t *testing.T) {
	for markers, source := range []discovery.Config{nil, discovery.StaticConfig{}} {
		withSite(t, func(s *site) {
			s.discover("5s", "/").run(3, "x")
			s.stop()
			s.list()
			if source != nil {
				s.job.ServiceDiscoveryConfigs = discovery.Configs{source}
			}
			s.start()
			time.Sleep(time.Minute)
			s.expectMarkers("x", markers)
		})
	}
}

func TestARemovedTargetEndsAndLeavesNoFile(t *testing.T) {
	for _, interval := range []string{"1s", "1m"} {
		withSite(t, func(s *site) {
			l := s.discover(interval, "/")
			for range 10 {
				l.scrape(1, []exposed{{name: "x"}, {name: "up@pod", stamp: ago(time.Second)}})
			}
			s.list()
			time.Sleep(2 * time.Minute)
			s.expectMarkers("x", 1)
			for _, producer := range []string{"h", "pod"} {
				s.expectEverNamed(producer, "")
				if state := s.cluster.Member(producer).State; state != rosterview.Retired {
					t.Errorf("%s is %v", producer, state)
				}
			}
			if files, _ := os.ReadDir(filepath.Join(s.dir, "targets")); len(files) > 0 {
				t.Errorf("it leaves %v", files)
			}
		})
	}
}

func TestATargetThatMovesToAnotherCollectorGetsNoStaleMarkersUntilItLeavesBoth(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 10 * time.Second} {
		for _, tenths := range []time.Duration{1, 5, 9} {
			withSite(t, func(s *site) {
				other, done := newSite(s.T, s.cluster), make(chan bool)
				go func() {
					defer close(done)
					time.Sleep(interval * tenths / 10)
					other.discover(interval.String(), "/").run(40, "x")
				}()
				s.discover(interval.String(), "/").run(12, "x")
				s.list()
				<-done
				s.expectMarkers("x", 0)
				other.list()
				time.Sleep(time.Minute)
				s.expectMarkers("x", 1)
			})
		}
	}
}

func TestAGapAfterAFirstScrapeIsJudgedByTheTargetsInterval(t *testing.T) {
	withSite(t, func(s *site) {
		s.discover("1s", "/").run(1, "x")
		s.stop()
		time.Sleep(25 * time.Second)
		s.start()
		s.discover("1s", "/").run(10, "x")
		s.expectEverNamed("h", "gap")
	})
	withSite(t, func(s *site) {
		quick, done := newSite(s.T, s.cluster), make(chan bool)
		go func() {
			defer close(done)
			for range 50 {
				quick.sink.streams.Hold([]string{"h"}).Commit(scrapes{"h": {Samples: []stream.Sample{{Labels: named("quick"), T: ago(0)}}}})
				time.Sleep(5 * time.Second)
			}
		}()
		s.discover("80s", "/").run(3, "x")
		s.expectEverNamed("h", "")
		<-done
	})
}

func TestNoSealPassesAScrapeThatIsDue(t *testing.T) {
	withSite(t, func(s *site) {
		s.discover("1s", "/").run(10, "x")
		due := ago(0)
		time.Sleep(8 * time.Second)
		if sealed := s.cluster.Watermark(); sealed >= due {
			t.Errorf("it is sealed to %d ms after the scrape that it has not made", sealed-due)
		}
	})
}

func TestASlowScrapeMakesNobodyAbsent(t *testing.T) {
	withSite(t, func(s *site) {
		l, done := s.discover("55s", "/"), make(chan bool)
		l.takes = 50 * time.Second
		l.run(1, "x")
		go func() {
			defer close(done)
			l.run(3, "x")
		}()
		for range 160 {
			time.Sleep(time.Second)
			if state := s.cluster.Member("h").State; state != rosterview.Live {
				t.Errorf("it is %v", state)
				break
			}
		}
		<-done
	})
}

func TestADamagedTargetsFileIsPassedOver(t *testing.T) {
	whole := (&target{identity: identity{labels: named("up")}, series: map[labels.Labels]*series{named("x"): {failedAt: 7}}}).encode()
	if got := decodeTarget(whole); got == nil || got.series[named("x")].failedAt != 7 {
		t.Fatalf("got %+v", got)
	}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		if decodeTarget(flipped) != nil || decodeTarget(whole[:i]) != nil {
			t.Errorf("damage at %d is not noticed", i)
		}
	}
}

// A Prometheus that is federated leaves out the series of a target that it fails to scrape, and has only its up.
func TestAFederatedTargetThatFailsHasNotEnded(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("5s", "/")
		federate := func(scrapes int, up exposed, names ...string) {
			for range scrapes {
				all := append(page(names...), up)
				for i := range all {
					all[i].stamp = ago(time.Second)
				}
				l.scrape(1, all)
			}
		}
		federate(5, exposed{name: "up@pod"}, "x@pod", "y@pod")
		federate(5, exposed{name: "up@pod"}, "x@pod")
		s.expectEverNamed("pod", "")
		federate(200, exposed{name: "up@pod", zero: true})
		s.expectNamed("pod", "failing")
		federate(5, exposed{name: "up@pod"})
		s.expectNamed("pod", "")
	})
}

func TestAStaleMarkerThatDiesWithItsCollectorIsWrittenAgain(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("1s", "/")
		l.run(10, "stays", "goes")
		s.cluster.SetFault(shardtest.Away)
		l.run(2, "stays")
		s.stop()
		spooled, _ := filepath.Glob(filepath.Join(s.dir, "spool", "*", "*_*")) // A collector that is killed spools nothing.
		for _, file := range spooled {
			if err := os.Remove(file); err != nil {
				t.Fatal(err)
			}
		}
		s.cluster.SetFault(shardtest.None)
		for range 2 { // The second restart has nothing to add.
			s.start()
			s.discover("1s", "/").run(30, "stays")
			s.expectMarkers("goes", 1)
			s.expectNamed("h", "")
			s.stop()
		}
	})
}

// Times Inf, an empty bucket is NaN. So partials that saw one would differ from what the shard computes.
func TestAScrapedHistogramLosesItsEmptyBucketsAsOnTheShard(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("2s", "/")
		a := s.sink.AppenderV2(scrape.ContextWithTarget(t.Context(), l.target)).(*appender)
		h := &histogram.Histogram{Count: 2, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []int64{1, -1, 1}}
		if _, err := a.Append(0, named("x"), 0, ago(0), 0, h, nil, storage.AOptions{}); err != nil {
			s.Fatal(err)
		}
		if got := a.scrapes.of("h").Samples[0].H.PositiveBuckets; !slices.Equal(got, []float64{1, 1}) {
			s.Errorf("its buckets are %v", got)
		}
	})
}

func TestSigningOffEndsATargetUnlessItHasMoved(t *testing.T) {
	for _, c := range []struct {
		fails, moved bool
		markers      int
	}{{markers: 1}, {fails: true, markers: 1}, {moved: true}} {
		withSite(t, func(s *site) {
			l := s.discover("10s", "/")
			l.run(3, "x")
			if c.fails {
				l.fail(3)
			}
			if c.moved {
				next := newSite(s.T, s.cluster).discover("10s", "/")
				next.interval = 7 * time.Second
				next.run(1, "x")
			}
			s.sink.streams.SignOff = true
			s.sink.signOff()
			s.stop()
			s.expectMarkers("x", c.markers)
			if state := s.cluster.Member("h").State; (state == rosterview.Retired) == c.moved {
				t.Errorf("%+v: it is %v", c, state)
			}
			s.expectEverNamed("h", map[bool]string{true: "failing"}[c.fails])
		})
	}
}
