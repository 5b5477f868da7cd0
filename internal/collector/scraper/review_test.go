package scraper

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/shardtest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// neverNamed looks every second for a while, as a dashboard would. Some naming is later taken back.
func (s *site) neverNamed(producer string, span time.Duration) {
	s.Helper()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
		if state := s.cluster.Named(producer); state != "" {
			s.Errorf("%s is named as %s with %s to go", producer, state, time.Until(end))
			return
		}
	}
}

func stamped(age time.Duration, names ...string) (all []exposed) {
	for _, name := range names {
		all = append(all, exposed{name: name, stamp: ago(age)})
	}
	return all
}

// The library derives a target's turn from its URL, its interval and its timeout.
func TestAReloadThatMovesATargetsTurnLeavesNoGap(t *testing.T) {
	for _, c := range []struct {
		before, after string
		pause         time.Duration // from the reload, which comes just as a scrape is due, to the first scrape
		want          string
	}{{"1s", "1s", 900 * time.Millisecond, ""}, {"15s", "15s", 14 * time.Second, ""}, {"15s", "20s", 19 * time.Second, ""},
		{"1m", "1m", 59 * time.Second, ""}, {"1m", "30s", 29 * time.Second, ""}, {"15s", "15s", 30 * time.Second, "gap"}} {
		withSite(t, func(s *site) {
			l := s.discover(c.before, "/")
			for range 5 {
				l.scrape(1, append(page("x", "goes@pod"), stamped(time.Second, "y", "too@pod")...))
			}
			l = s.discover(c.after, "/other")
			if c.want == "" && c.pause > time.Second {
				s.neverNamed("h", c.pause)
			} else {
				time.Sleep(c.pause)
			}
			for range 12 {
				l.scrape(1, append(page("x"), stamped(time.Second, "y")...))
			}
			s.expectEverNamed("h", c.want)
			s.expectEverNamed("pod", c.want)
		})
	}
}

// The collector is stopped after one scrape of the new turn, and misses just the next.
func TestTheScrapeAfterATargetsTurnHasMovedIsDueAtItsUsualInterval(t *testing.T) {
	for pause := 8 * time.Second; pause < 15*time.Second; pause += 1700 * time.Millisecond {
		withSite(t, func(s *site) {
			all := func() []exposed { return append(page("x"), stamped(time.Second, "y@dated")...) }
			l := s.discover("15s", "/")
			for range 5 {
				l.scrape(1, all())
			}
			l = s.discover("15s", "/other")
			time.Sleep(pause)
			l.interval = 6 * time.Second
			missed := time.Now().Add(15 * time.Second)
			l.scrape(1, all())
			s.stop()
			time.Sleep(time.Until(missed.Add(14 * time.Second)))
			s.start()
			l = s.discover("15s", "/other")
			time.Sleep(time.Second)
			for range 5 {
				l.scrape(1, all())
			}
			for _, producer := range []string{"h", "dated"} {
				if got := s.cluster.NamedIn(producer, batch.Span{From: missed.UnixMilli() - 1, To: missed.UnixMilli()}); got != "gap" {
					t.Errorf("after a move of %s, %s is named as %q for the scrape that it has missed", pause, producer, got)
				}
			}
		})
	}
}

// With honor_labels, an exporter's series stay the same when its own address changes.
func TestARemovedTargetLeavesAloneTheSeriesThatAnotherHasTaken(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for _, pause := range []time.Duration{2 * time.Second, 22 * time.Second, 27 * time.Second} {
			withSite(t, func(s *site) {
				s.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
				l := s.discover("30s", "/")
				for range 3 {
					l.scrape(1, append(page("stays@node", "goes@node"), stamped(time.Second, "x@dated")...))
					l.interval = max(l.interval-15*time.Second, 5*time.Second)
				}
				if restart {
					s.stop()
					s.start()
				}
				l = s.discoverAs("new", "30s", "/")
				time.Sleep(pause)
				l.scrape(1, append(page("stays@node"), stamped(time.Second, "x@dated")...))
				s.expectMarkers("stays@node", 0)
				l.fail(20)
				s.expectMarkers("goes@node", 1)
				s.expectMarkers("up", 1)
				s.expectNamed("dated", "failing")
			})
		}
	}
}

func TestARemovedTargetWhoseTimestampsAreTrackedIsNeverNamed(t *testing.T) {
	withSite(t, func(s *site) {
		s.job.TrackTimestampsStaleness = true
		l := s.discover("30s", "/")
		for range 5 {
			l.scrape(1, stamped(time.Second, "x"))
		}
		s.list()
		s.neverNamed("h", 2*time.Minute)
		s.expectMarkers("x", 1)
	})
}

func TestAFailingTargetThatDiscoveryLosesForAMomentIsStillFailing(t *testing.T) {
	for _, failed := range []int{0, 3} {
		withSite(t, func(s *site) {
			l := s.discover("15s", "/")
			for range 5 {
				l.scrape(1, stamped(time.Second, "x@pod"))
			}
			l.fail(failed)
			l.interval = 0
			l.scrape(float64(1-min(failed, 1)), stamped(time.Second, "x@pod")[:1-min(failed, 1)])
			s.list()
			time.Sleep(3 * time.Second)
			l = s.discover("15s", "/")
			time.Sleep(12 * time.Second)
			l.fail(40)
			s.expectNamed("pod", "failing")
		})
	}
}

func TestACopyOfAFolderEndsNoSeriesOfTheCollectorThatItCameFrom(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("1m", "/")
		l.interval = 10 * time.Second
		l.run(1, "x")
		clone := newSite(s.T, s.cluster)
		clone.stop()
		if err := os.RemoveAll(clone.dir); err != nil {
			t.Fatal(err)
		}
		if err := os.CopyFS(clone.dir, os.DirFS(s.dir)); err != nil {
			t.Fatal(err)
		}
		clone.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
		clone.start()
		time.Sleep(30 * time.Second)
		s.expectMarkers("x", 0)
		if state := s.cluster.Member("h").State; state != rosterview.Live {
			t.Errorf("it is %v", state)
		}
	})
}

func TestASeriesWhoseTimestampsGoBackIsNamedUntilTheyHaveCaughtUp(t *testing.T) {
	// A collector that has restarted does not know that they have gone back, but only that they are very old.
	for restartAt, want := range map[int]string{-1: "failing", 5: "down", 10: "down"} {
		withSite(t, func(s *site) {
			l := s.discover("15s", "/")
			for i := range 5 + 70 {
				if i == restartAt {
					s.stop()
					s.start()
					l = s.discover("15s", "/")
				}
				l.scrape(1, stamped(time.Second+20*time.Minute*time.Duration(min(i/5, 1)), "x"))
			}
			s.expectNamed("h", want)
			for range 30 {
				l.scrape(1, stamped(time.Second, "x"))
			}
			s.expectNamed("h", "")
		})
	}
}

func TestATrackedSeriesIsFailingUntilASampleComesAfterItsMarker(t *testing.T) {
	withSite(t, func(s *site) {
		s.job.TrackTimestampsStaleness = true
		l, dormant := s.discover("15s", "/"), stamped(time.Hour, "dormant")
		for range 5 {
			l.scrape(1, append(stamped(20*time.Second, "x"), dormant...))
		}
		l.fail(1)
		l.scrape(1, append(stamped(20*time.Second, "x"), dormant...))
		s.expectNamed("h", "failing")
		for range 5 {
			l.scrape(1, append(stamped(20*time.Second, "x"), dormant...))
		}
		s.expectNamed("h", "")
	})
}

func TestASeriesThatIsDatedAheadKeepsNoOtherFromEnding(t *testing.T) {
	for _, ahead := range []time.Duration{2 * time.Minute, time.Hour} {
		withSite(t, func(s *site) {
			l := s.discover("15s", "/")
			for i := range 40 {
				all := stamped(time.Second-ahead*time.Duration(min(i/5, 1)), "x")
				if i < 20 {
					all = append(all, stamped(time.Second, "y@pod")...)
				}
				if i == 10 {
					l.fail(1)
				}
				l.scrape(1, all)
			}
			s.expectNamed("h", "failing")
			s.expectNamed("pod", "")
		})
	}
}

func TestACollectorThatIsKilledAtItsFirstScrapeRemembersTheRunBefore(t *testing.T) {
	withSite(t, func(s *site) {
		s.discover("1s", "/").run(5, "stays", "goes")
		s.stop()
		s.start()
		l := s.discover("1s", "/")
		l.interval = 0
		l.run(1, "stays")
		s.stop()
		s.start()
		s.discover("1s", "/").run(10, "stays")
		s.expectMarkers("goes", 1)
	})
}

func TestAPrometheusThatLetsGoOfATargetHidesNoSamplesOfItsCollector(t *testing.T) {
	withSite(t, func(s *site) {
		push := func(name string, t int64, v float64) {
			b := batch.Batch{Producer: "h", Kind: batch.Push}
			b.Samples.Add(named(name), []promql.FPoint{{T: t, F: v}}, nil)
			if verdicts, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil || verdicts[0].Outcome != batch.Saved {
				s.Fatal(verdicts, err)
			}
		}
		l := s.discover("15s", "/")
		for range 5 {
			l.run(1, "x")
			push("x", ago(5*time.Second), 1)
			push("unscraped", ago(5*time.Second), 1)
		}
		removed := ago(0) + 10_000
		l.run(2, "x")
		for _, name := range []string{"x", "unscraped"} {
			push(name, removed, math.Float64frombits(value.StaleNaN))
		}
		s.expectMarkers("x", 0)
		s.expectMarkers("unscraped", 1)
	})
}

func TestASeriesThatGoesWhileItsCollectorLosesItsFolderEnds(t *testing.T) {
	for _, lost := range []string{"", "targets"} { // All of it, or all but what tells the collector from others.
		for _, goes := range []exposed{{name: "goes"}, {name: "goes@h"}, {name: "goes@pod"}, {name: "goes", stamp: 1}} {
			for _, failures := range []int{0, 80} {
				t.Run(fmt.Sprint(lost, goes, failures), func(t *testing.T) {
					withSite(t, func(s *site) {
						producer, l := named(goes.name).Get("instance"), s.discover("5s", "/")
						for range 5 {
							goes.stamp = min(goes.stamp, 1) * ago(time.Second)
							l.scrape(1, append(page("stays", "stays@pod"), goes))
						}
						s.stop()
						if err := os.RemoveAll(filepath.Join(s.dir, lost)); err != nil {
							t.Fatal(err)
						}
						s.start()
						l = s.discover("5s", "/")
						l.fail(failures)
						if failures > 0 && s.cluster.NamedIn(producer, batch.Span{From: ago(6 * time.Second), To: ago(0)}) == "" {
							t.Error("it is not named while its target fails")
						}
						l.run(6, "stays", "stays@pod")
						s.expectNamed(producer, "")
						s.expectGone(goes.name, true)
						s.expectMarkers("stays@pod", 0)
						if failures == 0 {
							s.expectMarkers(goes.name, 1)
							s.expectEverNamed(producer, "")
						}
					})
				})
			}
		}
	}
}

// The collector is back at once, and may seal before its first scrape. That comes at any time after the last.
func TestASeriesEndsWhateverTurnItsTargetGetsWithANewFolder(t *testing.T) {
	for pause := 2 * time.Second; pause < 30*time.Second; pause += 3 * time.Second {
		t.Run(pause.String(), func(t *testing.T) {
			withSite(t, func(s *site) {
				l := s.discover("15s", "/")
				l.run(3, "stays", "goes")
				l.interval = 0
				l.run(1, "stays", "goes")
				s.stop()
				s.dir = t.TempDir()
				s.start()
				l = s.discover("15s", "/")
				time.Sleep(pause)
				l.run(4, "stays")
				s.expectNamed("h", "")
				s.expectMarkers("goes", 1)
				s.expectMarkers("stays", 0)
			})
		})
	}
}

func TestASeriesEndsThoughItsCollectorLosesItsFolderTwice(t *testing.T) {
	withSite(t, func(s *site) {
		s.discover("5s", "/").run(5, "stays", "goes")
		for _, scrapes := range []int{1, 8} {
			s.stop()
			s.dir = t.TempDir()
			s.start()
			s.discover("5s", "/").run(scrapes, "stays")
		}
		s.expectNamed("h", "")
		s.expectMarkers("goes", 1)
	})
}

// Each run marks a failing series anew, and remembers only that marker. The second run's dies with it.
func TestAFailureGoesOnThoughItsCollectorsLastMarkerWasLost(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("15s", "/")
		l.run(3, "x@pod", "goes@pod")
		l.fail(2)
		s.stop()
		s.cluster.SetFault(shardtest.Away)
		s.start()
		l = s.discover("15s", "/")
		l.interval = time.Second
		l.fail(1)
		s.stop()
		segments, _ := filepath.Glob(filepath.Join(s.dir, "spool", "*", "*"))
		for _, segment := range segments {
			if err := os.Remove(segment); err != nil {
				t.Fatal(err)
			}
		}
		s.cluster.SetFault(shardtest.None)
		s.start()
		l = s.discover("15s", "/")
		time.Sleep(14 * time.Second)
		s.expectNamed("pod", "failing")
		l.fail(2)
		s.expectNamed("pod", "failing")
		l.run(2, "x@pod")
		s.expectNamed("pod", "")
	})
}

// The targets' files are not synced, so a power cut can leave them as they were before the failure.
func TestAFailureGoesOnThoughItsCollectorHasForgottenIt(t *testing.T) {
	withSite(t, func(s *site) {
		l, files, old := s.discover("15s", "/"), filepath.Join(s.dir, "targets"), t.TempDir()
		l.run(3, "x@pod", "goes@pod")
		err := os.CopyFS(old, os.DirFS(files))
		l.fail(2)
		s.stop()
		if err = errors.Join(err, os.RemoveAll(files), os.Rename(old, files)); err != nil {
			t.Fatal(err)
		}
		s.start()
		l = s.discover("15s", "/")
		time.Sleep(19 * time.Second)
		s.expectNamed("pod", "failing")
		l.fail(2)
		s.expectNamed("pod", "failing")
		l.run(2, "x@pod")
		s.expectNamed("pod", "")
	})
}

// The collector's batches are acknowledged by a cluster that is then lost, and the shard is as it was before them.
func TestASeriesWhoseMarkerARestoreHasLostEnds(t *testing.T) {
	withSite(t, func(s *site) {
		l := s.discover("5s", "/")
		l.run(5, "stays", "goes")
		s.cluster.SetFault(shardtest.Lost)
		l.run(1, "stays", "goes")
		l.run(10, "stays")
		s.cluster.SetFault(shardtest.None)
		l.run(6, "stays")
		s.expectNamed("h", "")
		s.expectEverNamed("h", "gap")
		s.expectMarkers("goes", 1)
		s.expectMarkers("stays", 0)
	})
}

// A second target, which is not discovered again, has series with just the labels of the first's.
func TestATargetsScrapeDoesNotEndTheSeriesOfAnother(t *testing.T) {
	withSite(t, func(s *site) {
		other, l := s.discoverAs("gateway", "4s", "/"), s.discover("1s", "/")
		s.list(l.target, other.target)
		for range 5 {
			a := s.sink.AppenderV2(scrape.ContextWithTarget(s.Context(), other.target))
			for _, set := range []labels.Labels{named("x"), other.named("up")} {
				if _, err := a.Append(0, set, 0, ago(0), 1, nil, nil, storage.AOptions{}); err != nil {
					t.Fatal(err)
				}
			}
			if err := a.Commit(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second / 2)
			l.run(3, "stays")
			time.Sleep(time.Second / 2)
		}
		s.stop()
		s.dir = t.TempDir()
		s.start()
		began := ago(0)
		s.discover("1s", "/").run(60, "stays")
		for at := began + 5000; at < ago(5*time.Second); at += 1000 {
			if !s.cluster.NamedFor(labels.MustNewMatcher(labels.MatchEqual, "__name__", "x"), "h", at) {
				t.Fatalf("x is not named %d ms after the restart", at-began)
			}
		}
		s.expectNamed("h", "absent")
	})
}

func TestACollectorDoesNotEndTheSeriesOfAnotherThatHasTheSameTarget(t *testing.T) {
	withSite(t, func(s *site) {
		twin := newSite(s.T, s.cluster)
		one, other := s.discover("5s", "/"), twin.discover("5s", "/")
		var wg sync.WaitGroup
		wg.Go(func() { one.run(10, "both", "one") })
		time.Sleep(12 * time.Second)
		other.run(20, "both")
		wg.Wait()
		s.expectNamedThroughout("h", ago(55*time.Second), ago(10*time.Second)) // The other has taken the turn, and so answers lack it.
	})
}

func TestAFailureIsNamedThoughItsCollectorHasLostItsFolderAndItsSeriesHaveAnotherJob(t *testing.T) {
	withSite(t, func(s *site) {
		s.discover("15s", "/").run(5, "x@h")
		s.stop()
		time.Sleep(2 * time.Minute)
		s.dir = t.TempDir()
		s.start()
		l := s.discover("15s", "/")
		l.fail(40)
		s.expectNamed("h", "failing")
		l.run(25)
		s.expectNamed("h", "")
	})
}

func TestTheTimeBetweenLateHistoryAndAStampedSeriesFirstScrapeIsAGap(t *testing.T) {
	for pause, want := range map[time.Duration]string{20 * time.Second: "", 3 * time.Minute: "gap"} {
		withSite(t, func(s *site) {
			b, last := batch.Batch{Producer: "pod", Kind: batch.Push}, ago(pause)
			b.Samples.Add(named("x@pod"), []promql.FPoint{{T: last - 30_000}, {T: last - 15_000}, {T: last}}, nil)
			if _, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
				t.Fatal(err)
			}
			l := s.discover("15s", "/")
			for range 5 {
				l.scrape(1, stamped(5*time.Second, "x@pod"))
			}
			s.expectEverNamed("pod", want)
		})
	}
}

// The collector does not scrape between the last push and the marker. It has done so one, two or three pushes before.
func TestAPrometheusThatLetsGoOfATargetHidesNoSamplesOfASlowerCollector(t *testing.T) {
	for pushes := 13; pushes <= 15; pushes++ {
		withSite(t, func(s *site) {
			var wg sync.WaitGroup
			wg.Go(func() {
				time.Sleep(55 * time.Second)
				s.discover("1m", "/").run(5, "x")
			})
			for n := range pushes + 1 {
				v, b := 1.0, batch.Batch{Producer: "h", Kind: batch.Push}
				if n == pushes {
					v = math.Float64frombits(value.StaleNaN)
				}
				for _, name := range []string{"scrape_samples_post_metric_relabeling", "up", "x"} {
					b.Samples.Add(named(name), []promql.FPoint{{T: ago(0), F: v}}, nil)
				}
				if verdicts, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil || verdicts[0].Outcome != batch.Saved {
					s.Error(verdicts, err)
				}
				time.Sleep(10 * time.Second)
			}
			wg.Wait()
			s.expectMarkers("x", 0)
			s.expectNamed("h", "")
		})
	}
}
