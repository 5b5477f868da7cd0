package scraper

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

// expectNamedThroughout checks each second of a time, and not only that some part of it is named.
func (s *site) expectNamedThroughout(producer string, from, to int64) {
	s.Helper()
	for at := from; at <= to; at += 1000 {
		if !s.cluster.NamedAt(producer, at) {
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
	t.Parallel()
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
	t.Parallel()
	for _, kind := range []string{"plain", "stamped", "tracked"} {
		for _, name := range []string{"x@pod", "x@h"} {
			for _, overlap := range []time.Duration{33, 27, 5, -12, -27, -90} {
				t.Run(fmt.Sprint(kind, name, overlap*time.Second), func(t *testing.T) {
					withSite(t, func(s *site) { moveFailing(s, kind, name, 3, overlap*time.Second, false) })
				})
			}
			t.Run(fmt.Sprint(kind, name, "only for the new one"), func(t *testing.T) {
				withSite(t, func(s *site) { moveFailing(s, kind, name, 0, 5*time.Second, false) })
			})
		}
	}
	withSite(t, func(s *site) { moveFailing(s, "plain", "x@pod", 0, 5*time.Second, false) })
}

// The sign-off of the pod's series may be admitted before or after the word that their target has been removed.
func TestAFailingTargetThatMovesIsStillFailingThoughItsOldCollectorCannotBeTold(t *testing.T) {
	for _, relayTakes := range []time.Duration{0, time.Second, time.Minute} {
		for _, moves := range []bool{true, false} {
			withSite(t, func(s *site) {
				l := s.discover("10s", "/")
				l.run(5, "x@pod")
				l.fail(3)
				time.AfterFunc(relayTakes, s.cluster.HoldTurns())
				s.signOff()
				time.Sleep(30 * time.Second)
				if moves {
					newSite(s.T, s.cluster).discover("10s", "/").fail(10)
				} else {
					time.Sleep(100 * time.Second)
				}
				if state := s.cluster.NamedIn("pod", batch.Span{From: ago(6 * time.Second), To: ago(0)}); (state != "") != moves {
					s.Errorf("with a relay that takes %s, the pod is named as %q; its target has moved: %t", relayTakes, state, moves)
				}
			})
		}
	}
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
		s.sink.streams.SignOff = signOff
		if signOff {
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
			s.sink.streams.SignOff = signOff
			if signOff {
				s.stop()
				time.Sleep(5 * time.Minute)
			}
			time.Sleep(time.Minute)
			s.expectNamed("h", "")
			s.expectNamed("pod", "")
		})
	}
}

// twoTargets has the targets a and b feed the producer pod. They are scraped in the same millisecond, or else apart.
func (s *site) twoTargets(apart time.Duration, runA, runB func(*loop)) {
	s.job.HonorLabels = true
	a, b := s.discoverAs("a", "5s", "/"), s.discoverAs("b", "5s", "/")
	s.list(a.target, b.target)
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { runA(a) })
	time.Sleep(apart)
	runB(b)
}

func (s *site) loseFolder(part string) {
	s.stop()
	if err := os.RemoveAll(filepath.Join(s.dir, part)); err != nil {
		s.Fatal(err)
	}
	s.start()
}

func TestAFailingTargetThatItsCollectorHasForgottenIsNotEndedByAnother(t *testing.T) {
	for _, lost := range []string{"", "targets"} {
		for _, apart := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(lost, apart), func(t *testing.T) {
				withSite(t, func(s *site) {
					s.twoTargets(apart, func(a *loop) { a.run(5, "a@pod") }, func(b *loop) { b.run(5, "b@pod", "goes@pod") })
					s.loseFolder(lost)
					began := ago(0) + 1000
					s.twoTargets(apart, func(a *loop) { a.run(130, "a@pod") }, func(b *loop) {
						b.fail(120)
						s.expectNamedThroughout("pod", began, ago(5*time.Second))
						b.run(10, "b@pod")
					})
					s.expectNamed("pod", "")
					s.expectGone("b@pod", false)
				})
			})
		}
	}
}

// The producer carries on by a collector of its own, which knows nothing of the target.
func TestTheSeriesOfADeadCollectorWaitThoughTheirUpIsAnotherProducers(t *testing.T) {
	for _, back := range []bool{false, true} {
		withSite(t, func(s *site) {
			own := newSite(s.T, s.cluster)
			var wg sync.WaitGroup
			defer wg.Wait()
			wg.Go(func() { own.discoverAs("pod", "5s", "/").run(140, "y") })
			s.job.HonorLabels = true
			s.discover("5s", "/").run(5, "x@pod")
			s.loseFolder("")
			if back {
				s.discover("5s", "/").fail(120)
			} else {
				time.Sleep(10 * time.Minute)
			}
			s.expectNamed("pod", "absent")
		})
	}
}

func TestAFailureEndsThoughTheCollectorThatToldOfItHasLostItsFolder(t *testing.T) {
	for _, kind := range []string{"plain", "stamped", "tracked"} {
		for _, at := range []string{"", "@h", "@pod"} {
			t.Run(kind+at, func(t *testing.T) {
				withSite(t, func(s *site) {
					s.job.HonorLabels, s.job.TrackTimestampsStaleness = at != "", kind == "tracked"
					l, producer := s.discover("5s", "/"), named("x"+at).Get("instance")
					for range 5 {
						l.scrape(1, pageOf(kind, "x"+at, "goes"+at))
					}
					began := ago(0)
					l.fail(3)
					s.loseFolder("")
					l = s.discover("5s", "/")
					l.fail(120)
					recovered := ago(0)
					for range 6 {
						l.scrape(1, pageOf(kind, "x"+at))
					}
					s.expectNamed(producer, "")
					s.expectNamedThroughout(producer, began, recovered-2000)
				})
			})
		}
	}
}

// Either the two began to fail in the same millisecond, or the one that still does has gone to somebody else.
func TestAFailureOfALostFolderIsNotEndedByAnotherTargetsRecovery(t *testing.T) {
	for _, kind := range []string{"plain", "stamped"} {
		for _, apart := range []time.Duration{0, time.Second} {
			withSite(t, func(s *site) {
				run := func(name string, good, bad int) func(*loop) {
					return func(l *loop) {
						for range good {
							l.scrape(1, pageOf(kind, name))
						}
						l.fail(bad)
					}
				}
				s.twoTargets(apart, run("a@pod", 5, 3), run("b@pod", 5, 3))
				s.loseFolder("")
				if apart == 0 {
					s.twoTargets(0, run("a@pod", 100, 0), run("b@pod", 0, 100))
				} else {
					run("a@pod", 100, 0)(s.discoverAs("a", "5s", "/"))
				}
				s.expectNamed("pod", "failing")
			})
		}
	}
}

// The stream is the same, so its batches replace what the run before has said.
func TestAFailureGoesOnThoughItsCollectorHasLostTheFilesOfItsTargets(t *testing.T) {
	for _, kind := range []string{"plain", "stamped"} {
		withSite(t, func(s *site) {
			s.twoTargets(time.Second, func(a *loop) { a.run(8, "a@pod") }, func(b *loop) {
				for range 5 {
					b.scrape(1, pageOf(kind, "b@pod"))
				}
				b.fail(3)
			})
			s.loseFolder("targets")
			s.twoTargets(time.Second, func(a *loop) { a.run(110, "a@pod") }, func(b *loop) {
				b.fail(100)
				s.expectNamed("pod", "failing")
				b.run(10)
			})
			s.expectNamed("pod", "")
		})
	}
}

func TestAFailingTargetEndsWhenBothOfItsCollectorsSignOff(t *testing.T) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		for n, each := range []*site{s, newSite(s.T, s.cluster)} {
			wg.Go(func() {
				time.Sleep(time.Duration(n) * 2 * time.Second)
				l := each.discover("5s", "/")
				l.run(3, "x")
				l.fail(3)
				each.sink.streams.SignOff = true
				each.stop()
			})
		}
		wg.Wait()
		time.Sleep(time.Minute)
		s.expectNamed("h", "")
	})
}

// The collector that signs off has made the last scrape. The other has made some before it, at its own times or the same, or none yet.
func TestSigningOffLeavesHealthyTargetsToTheCollectorThatHasThemToo(t *testing.T) {
	for _, kind := range []string{"plain", "stamped", "tracked"} {
		for _, name := range []string{"x", "x@pod"} {
			for _, begins := range []time.Duration{15, 20, 46} {
				for _, dies := range []bool{false, true} {
					if name != "x" && begins > 40 || dies && begins != 15 {
						continue
					}
					t.Run(fmt.Sprint(kind, name, begins*time.Second, dies), func(t *testing.T) {
						withSite(t, func(s *site) { signOffBeside(s, kind, name, begins*time.Second, dies) })
					})
				}
			}
		}
	}
}

func signOffBeside(s *site, kind, name string, begins time.Duration, dies bool) {
	s.job.TrackTimestampsStaleness = kind == "tracked"
	other, l, producer := newSite(s.T, s.cluster), s.discover("10s", "/"), named(name).Get("instance")
	other.job.TrackTimestampsStaleness = kind == "tracked"
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		for i := range 5 {
			if i == 4 {
				l.interval = 4 * time.Second
			}
			l.scrape(1, pageOf(kind, name))
		}
		s.signOff()
	})
	time.Sleep(min(begins, 35*time.Second))
	next := other.discover("10s", "/")
	time.Sleep(begins - min(begins, 35*time.Second))
	for i := range 10 {
		if dies && i == 2 {
			next.interval = 9500 * time.Millisecond
		} else if dies && i == 3 {
			other.stop()
			time.Sleep(time.Minute)
			s.expectNamed(producer, "absent")
			return
		}
		next.scrape(1, pageOf(kind, name))
	}
	s.expectMarkers(name, 0)
	s.expectMarkers("up", 0)
	s.expectEverNamed(producer, "")
}

func TestSigningOffEndsTargetsThoughAnotherCollectorHasOthersOfTheirProducer(t *testing.T) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		defer wg.Wait()
		other := newSite(s.T, s.cluster)
		wg.Go(func() { other.discoverAs("gateway", "5s", "/").run(20, "y@h") })
		s.discover("5s", "/").run(5, "x")
		s.signOff()
		time.Sleep(time.Minute)
		s.expectMarkers("x", 1)
		s.expectEverNamed("h", "")
	})
}

// The producer has no up or marker of that time, so its newest sample is from before the outage.
func TestAnOutageStaysNamedOnceAHostWithTimestampsOfItsOwnHasEndedWithIt(t *testing.T) {
	for _, how := range []string{"removed", "recovers", "restarts"} {
		t.Run(how, func(t *testing.T) {
			withSite(t, func(s *site) {
				l := s.discover("5s", "/")
				for range 5 {
					l.scrape(1, stamped(time.Second, "x@pod"))
				}
				began := ago(0)
				if how == "restarts" {
					s.stop()
					time.Sleep(40 * time.Second)
					s.start()
					l = s.discover("5s", "/")
				} else {
					l.fail(8)
				}
				over := ago(5 * time.Second)
				if how == "removed" {
					s.list()
					time.Sleep(time.Minute)
				} else {
					l.run(12)
				}
				s.expectNamedThroughout("pod", began, over)
				s.expectNamed("pod", "")
			})
		})
	}
}

// The new collector has scraped the target, but does not again in the time that the old one waits.
func TestATargetMovesToASlowerCollector(t *testing.T) {
	for _, name := range []string{"x", "x@pod"} {
		for _, fails := range []bool{false, true} {
			t.Run(fmt.Sprint(name, fails), func(t *testing.T) {
				withSite(t, func(s *site) {
					other, l, producer := newSite(s.T, s.cluster), s.discover("5s", "/"), named(name).Get("instance")
					scrape := func(l *loop, scrapes int) {
						if fails {
							l.fail(scrapes)
						} else {
							l.run(scrapes, name)
						}
					}
					var wg sync.WaitGroup
					defer wg.Wait()
					wg.Go(func() {
						time.Sleep(22 * time.Second)
						scrape(other.discover("1m", "/"), 10)
					})
					l.run(3, name)
					scrape(l, 15)
					s.list()
					for n := 0; fails && n < 80; n++ {
						time.Sleep(5 * time.Second)
						s.expectNamedThroughout(producer, ago(time.Second), ago(0))
					}
					if !fails {
						time.Sleep(3 * time.Minute)
						s.expectMarkers(name, 0)
						s.expectNamed(producer, "")
					}
				})
			})
		}
	}
}

func TestATargetEndsWhenBothOfItsCollectorsLetItGo(t *testing.T) {
	for _, name := range []string{"x", "x@pod"} {
		for _, interval := range []time.Duration{10 * time.Second, 30 * time.Second} {
			for _, apart := range []time.Duration{0, time.Second, 6 * time.Second} {
				t.Run(fmt.Sprint(name, interval, apart), func(t *testing.T) {
					withSite(t, func(s *site) {
						var wg sync.WaitGroup
						for n, each := range []*site{s, newSite(s.T, s.cluster)} {
							wg.Go(func() {
								every := []time.Duration{10 * time.Second, interval}[n]
								time.Sleep(time.Duration(n) * apart)
								l := each.discover(every.String(), "/")
								l.run(int(time.Minute/every), name)
								l.interval = 0
								l.run(1, name)
								each.list()
							})
						}
						wg.Wait()
						time.Sleep(90 * time.Second)
						s.expectMarkers(name, 1)
						s.expectNamed(named(name).Get("instance"), "")
						s.expectNamed("h", "")
					})
				})
			}
		}
	}
}

func (s *site) signOff() {
	s.sink.streams.SignOff = true
	s.sink.signOff()
	s.stop()
}

// Either collector may have made the last scrape.
func TestSigningOffDoesNotEndATargetThatAnotherCollectorFindsFailing(t *testing.T) {
	for _, kind := range []string{"plain", "stamped", "tracked"} {
		for _, name := range []string{"x", "x@h", "x@pod"} {
			for _, begins := range []time.Duration{52 * time.Second, 58 * time.Second} {
				t.Run(fmt.Sprint(kind, name, begins), func(t *testing.T) {
					withSite(t, func(s *site) {
						s.job.TrackTimestampsStaleness = kind == "tracked"
						other, l, producer := newSite(s.T, s.cluster), s.discover("10s", "/"), named(name).Get("instance")
						var wg sync.WaitGroup
						defer wg.Wait()
						wg.Go(func() {
							for range 5 {
								l.scrape(1, pageOf(kind, name))
							}
							l.fail(3)
							l.interval = 7500 * time.Millisecond
							l.fail(1)
							s.signOff()
						})
						time.Sleep(begins)
						began, next := ago(0), other.discover("10s", "/")
						next.fail(60)
						s.expectNamedThroughout(producer, began, ago(0))
						for range 4 {
							next.scrape(1, pageOf(kind, name))
						}
						s.expectNamed(producer, "")
					})
				})
			}
		}
	}
}

func TestATargetIsFailingIfOnlyTheSlowerCollectorThatItMovesToCannotReachIt(t *testing.T) {
	for _, kind := range []string{"plain", "stamped", "tracked"} {
		for _, name := range []string{"x", "x@h", "x@pod"} {
			t.Run(kind+name, func(t *testing.T) {
				withSite(t, func(s *site) {
					s.job.TrackTimestampsStaleness = kind == "tracked"
					other, l := newSite(s.T, s.cluster), s.discover("5s", "/")
					var wg sync.WaitGroup
					defer wg.Wait()
					wg.Go(func() {
						for range 18 {
							l.scrape(1, pageOf(kind, name))
						}
						s.list()
					})
					removed := ago(-90 * time.Second)
					time.Sleep(22 * time.Second)
					other.discover("1m", "/").fail(12)
					s.expectNamedThroughout(named(name).Get("instance"), removed+1000, ago(0))
				})
			})
		}
	}
}

func TestATargetMovesToASlowerPrometheus(t *testing.T) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		wg.Go(func() {
			s.discover("5s", "/").run(18, "x")
			s.list()
			time.Sleep(30 * time.Second)
			saved := s.cluster.Saved()[named("x").String()].Floats
			if value.IsStaleNaN(saved[len(saved)-1].F) && !s.cluster.NamedAt("h", ago(5*time.Second)) {
				s.Error("a stale marker hides it, and nobody is named")
			}
		})
		time.Sleep(22 * time.Second)
		for range 4 {
			b := batch.Batch{Producer: "h", Kind: batch.Push}
			for _, name := range []string{"up", "x"} {
				b.Samples.Add(named(name), []promql.FPoint{{T: ago(0), F: 1}}, nil)
			}
			if _, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
				s.Error(err)
			}
			time.Sleep(time.Minute)
		}
		wg.Wait()
	})
}

// The next collector has the target, and scrapes it again or lets it go too.
func TestATargetWhoseTimestampsAreTrackedMovesToASlowerCollector(t *testing.T) {
	for _, scrapes := range []int{2, 5} {
		withSite(t, func(s *site) {
			other := newSite(s.T, s.cluster)
			s.job.TrackTimestampsStaleness, other.job.TrackTimestampsStaleness = true, true
			var wg sync.WaitGroup
			defer wg.Wait()
			wg.Go(func() {
				time.Sleep(22 * time.Second)
				l := other.discover("1m", "/")
				for range scrapes {
					l.scrape(1, pageOf("tracked", "x"))
				}
				other.list()
			})
			l := s.discover("5s", "/")
			for range 20 {
				l.scrape(1, pageOf("tracked", "x"))
			}
			s.list()
			time.Sleep(30 * time.Second)
			if s.hides(ago(0)) {
				s.Error("a stale marker hides it, and nobody is named")
			}
			time.Sleep(150 * time.Second)
			s.expectNamed("h", "")
		})
	}
}

// A reload can replace a target's loop just before discovery drops it. Its markers are then dated long after its last scrape.
func TestATargetThatIsReloadedAwayMovesToASlowerCollector(t *testing.T) {
	for _, begins := range []time.Duration{22 * time.Second, 28 * time.Second} { // Either has made the last scrape.
		withSite(t, func(s *site) {
			other := newSite(s.T, s.cluster)
			var wg sync.WaitGroup
			wg.Go(func() {
				time.Sleep(begins)
				other.discover("1m", "/").run(4, "x")
			})
			s.discover("5s", "/").run(18, "x")
			s.discover("5s", "/")
			time.Sleep(15 * time.Second)
			s.list()
			wg.Wait()
			s.expectMarkers("x", 0)
			s.expectNamed("h", "")
		})
	}
}

// The first leaves x to the second, which signs off without having had it. The first's marker has waited, and now holds.
func TestASeriesEndsIfItsSuccessorSignsOffToo(t *testing.T) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		other := newSite(s.T, s.cluster)
		wg.Go(func() {
			time.Sleep(17 * time.Second)
			other.discover("5s", "/")
			time.Sleep(10 * time.Second)
			other.sink.streams.SignOff = true
			other.sink.signOff()
			other.stop()
		})
		s.discover("5s", "/").run(5, "x")
		s.sink.streams.SignOff = true
		s.sink.signOff()
		s.stop()
		wg.Wait()
		next := newSite(s.T, s.cluster).discoverAs("renamed", "5s", "/")
		next.run(12, "y@h")
		s.expectMarkers("x", 1)
		s.expectNamed("h", "")
	})
}

func TestAnOutageStaysNamedOnceTwoCollectorsHaveLetItsTargetGo(t *testing.T) {
	for _, offset := range []time.Duration{1, 4} {
		for _, waits := range [][2]time.Duration{{0, 0}, {0, 3}, {3, 0}, {0, 8}, {8, 0}, {5, 0}} { // Either may let it go first.
			t.Run(fmt.Sprint(offset, waits), func(t *testing.T) {
				withSite(t, func(s *site) {
					var wg sync.WaitGroup
					began := ago(0) + 35_000
					for n, each := range []*site{s, newSite(s.T, s.cluster)} {
						wg.Go(func() {
							time.Sleep(time.Duration(n) * offset * time.Second)
							l := each.discover("5s", "/")
							l.run(5, "x@pod")
							l.fail(7)
							l.interval = time.Millisecond + waits[n]*time.Second/2
							l.fail(2)
							each.list()
						})
					}
					wg.Wait()
					time.Sleep(time.Minute)
					s.expectNamedThroughout("pod", began, began+20_000)
				})
			})
		}
	}
}

// The Prometheus may have dropped the job, or be cut off and still scrape.
func TestASignOffDoesNotEndWhatAPrometheusHasStoppedSendingWithoutAWord(t *testing.T) {
	signOffAfterAMove(t, false)
}

func TestASignOffEndsWhatAPrometheusHasMarkedStale(t *testing.T) {
	signOffAfterAMove(t, true)
}

func signOffAfterAMove(t *testing.T, marks bool) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		wg.Go(func() {
			time.Sleep(2 * time.Second)
			for n := range 8 {
				v := 1.0
				if marks && n == 7 {
					v = math.Float64frombits(value.StaleNaN)
				}
				b := batch.Batch{Producer: "h", Kind: batch.Push}
				for _, name := range []string{"up", "x"} {
					b.Samples.Add(named(name), []promql.FPoint{{T: ago(0), F: v}}, nil)
				}
				if _, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
					s.Error(err)
				}
				time.Sleep(5 * time.Second)
			}
		})
		time.Sleep(20 * time.Second)
		s.discover("5s", "/").run(12, "x")
		wg.Wait()
		s.sink.streams.SignOff = true
		s.sink.signOff()
		s.stop()
		time.Sleep(10 * time.Minute)
		if isNamed := s.cluster.NamedAt("h", ago(5*time.Second)); isNamed == marks {
			s.Errorf("it is named: %t", isNamed)
		}
	})
}

// pushEvery5s is a Prometheus that has the target h. Each of its turns is a value, or a stale marker for an x.
func (s *site) pushEvery5s(turns string) {
	for i, turn := range turns {
		b, v := batch.Batch{Producer: "h", Kind: batch.Push}, 1.0
		if turn == 'x' {
			v = math.Float64frombits(value.StaleNaN)
		}
		for _, name := range []string{"up", "x", "scrape_samples_post_metric_relabeling"} {
			b.Samples.Add(named(name), []promql.FPoint{{T: ago(0), F: v}}, nil)
		}
		if _, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
			s.Error(err)
		}
		time.Sleep(5*time.Second + time.Duration(i%3)*7*time.Millisecond)
	}
}

func (s *site) expectEnded(name string) {
	s.Helper()
	if saved := s.cluster.Saved()[named(name).String()].Floats; !value.IsStaleNaN(saved[len(saved)-1].F) {
		s.Errorf("the last value of %s has no marker", name)
	}
	s.expectNamed("h", "")
}

// It depends on how the two scrapers' turns and the collector's batches fall, so the pusher's turn takes each place in the interval.
func TestATargetThatGoesWhileAPrometheusAndACollectorHaveItIsNotCounted(t *testing.T) {
	for _, turns := range []string{"111111111x", "1111111111x", "11111111111x"} { // Either may let it go first.
		for offset := 13 * time.Millisecond; offset < 5*time.Second; offset += 250 * time.Millisecond {
			t.Run(fmt.Sprint(turns, offset), func(t *testing.T) {
				withSite(t, func(s *site) {
					var wg sync.WaitGroup
					wg.Go(func() {
						time.Sleep(offset)
						s.pushEvery5s(turns)
					})
					time.Sleep(20 * time.Second)
					s.discover("5s", "/").run(6, "x")
					s.list()
					wg.Wait()
					time.Sleep(time.Minute)
					s.expectEnded("x")
				})
			})
		}
	}
}

func TestATargetIsFailingIfItMovesFromAPrometheusToASlowerCollectorThatCannotReachIt(t *testing.T) {
	for turns := 12; turns < 18; turns++ { // It depends on who has scraped last.
		withSite(t, func(s *site) {
			var wg sync.WaitGroup
			wg.Go(func() { s.pushEvery5s(strings.Repeat("1", turns) + "x") })
			time.Sleep(22 * time.Second)
			s.discover("15s", "/").fail(8)
			wg.Wait()
			if !s.cluster.NamedAt("h", ago(20*time.Second)) {
				s.Error("it is not named, though its up is 0")
			}
		})
	}
}

func TestATargetMovesToAPrometheusThatOnceHadLetItGo(t *testing.T) {
	withSite(t, func(s *site) {
		var wg sync.WaitGroup
		wg.Go(func() {
			time.Sleep(4 * time.Second)
			s.pushEvery5s("111111x111111111")
		})
		time.Sleep(20 * time.Second)
		s.discover("5s", "/").run(8, "x")
		s.list()
		wg.Wait()
		s.expectMarkers("x", 0)
	})
}

func TestAHostIsNotFailingOnceTwoCollectorsHaveLetItsTargetGo(t *testing.T) {
	var symptom error
	for _, scrapes := range []int{0, 4} { // It may have recovered by then.
		withSite(t, func(s *site) {
			var wg sync.WaitGroup
			for n, each := range []*site{s, newSite(s.T, s.cluster)} {
				wg.Go(func() {
					time.Sleep(time.Duration(n) * time.Second)
					l := each.discover("5s", "/")
					l.run(5, "x@pod")
					l.fail(7)
					l.run(scrapes, "x@pod")
					each.list()
				})
			}
			wg.Wait()
			time.Sleep(90 * time.Second)
			if s.cluster.NamedAt("pod", ago(5*time.Second)) {
				symptom = errors.New("it is still named")
			}
			time.Sleep(5 * time.Minute)
			s.expectNamed("pod", "")
		})
	}
	if symptom != nil {
		t.Error(symptom)
	}
}

// The old collector's last scrape succeeds, and the other's, a second later, fails.
func TestATargetWhoseTimestampsAreTrackedIsFailingIfItFailsJustAsItMoves(t *testing.T) {
	withSite(t, func(s *site) {
		other, fails := newSite(s.T, s.cluster), ago(-101*time.Second)
		s.job.TrackTimestampsStaleness, other.job.TrackTimestampsStaleness = true, true
		var wg sync.WaitGroup
		wg.Go(func() {
			l := s.discover("5s", "/")
			for range 21 {
				l.scrape(1, pageOf("tracked", "x"))
			}
			s.list()
		})
		time.Sleep(21 * time.Second)
		l := other.discover("5s", "/")
		for range 16 {
			l.scrape(1, pageOf("tracked", "x"))
		}
		l.fail(12)
		wg.Wait()
		if s.hides(fails + 2000) {
			s.Error("nobody is named for its first seconds")
		}
	})
}

// The first new collector dies before it has sealed a scrape, so only a later one can show what the target lacks. Those fail too.
func TestAFailingTargetIsNotEndedThoughItsCollectorLosesItsFolderTwice(t *testing.T) {
	for _, name := range []string{"x", "x@h", "x@pod"} {
		for _, lives := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
			for _, first := range []time.Duration{0, 50 * time.Second} {
				t.Run(fmt.Sprint(name, lives, first), func(t *testing.T) {
					withSite(t, func(s *site) {
						s.job.HonorLabels = name != "x"
						s.discover("1m", "/").run(4, name)
						s.loseFolder("")
						s.list()
						began := ago(0)
						time.Sleep(time.Minute)
						l := s.discover("1m", "/")
						l.interval = lives
						l.fail(1)
						s.loseFolder("")
						s.list()
						time.Sleep(3*time.Minute - lives - first)
						l = s.discover("1m", "/")
						time.Sleep(first)
						l.fail(10)
						s.expectNamedThroughout(named(name).Get("instance"), began+1000, ago(5*time.Second))
					})
				})
			}
		}
	}
}
