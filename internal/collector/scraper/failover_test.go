package scraper

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/tools/testkit"
)

// The servers scrape every 20 s, and are federated every 5 s. One dies, or loses the host.
func TestAFailoverOfASlowFederatedSeriesChangesNoCleanAnswer(t *testing.T) {
	t.Parallel()
	for _, turn := range []int64{300, 3000, 9000, 10_000, 12_000, 15_500, 19_700} {
		for _, stops := range []int{16, 17, 18, 19} {
			for _, fault := range []string{"first dies", "second dies", "none"} {
				t.Run(fmt.Sprint(turn, stops, fault), func(t *testing.T) {
					withSite(t, func(s *site) {
						skip := s.failOver(turn, stops, fault)
						isKnown := turn == 12_000 && stops == 16 && fault == "first dies"
						if isKnown {
							testkit.KnownIssue(s, "a-federated-failover-can-skip-a-turn", skip)
						} else if skip != nil {
							s.Error(skip)
						}
					})
				})
			}
		}
	}
}

// failOver returns a step that is too long, if there is one.
func (s *site) failOver(turn int64, stops int, fault string) (skip error) {
	const pace, scrapes = 20_000, 32
	s.cutReplicas()
	saved := func() []promql.FPoint { return s.cluster.Saved()[named("rises@host").String()].Floats }
	since, covered, known := ago(0)+45_000, int64(0), 0
	run := func(server federated, dies bool) func(*loop) {
		return func(l *loop) {
			for n := range scrapes {
				if dies && n >= stops {
					l.fail(1)
				} else {
					l.fetch(1, server)
				}
			}
		}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range scrapes * 5 {
			time.Sleep(time.Second)
			synctest.Wait()
			all := saved()
			if len(all) > known && all[known].T <= covered && all[known].T > since {
				s.Errorf("a sample has come %d ms behind a clean answer", covered-all[known].T)
			}
			known = len(all)
			if !s.cluster.NamedAt("host", s.cluster.Watermark()) {
				covered = s.cluster.Watermark()
			}
		}
	}()
	s.twoTargets(2*time.Second, run(federated{name: "a", interval: pace}, fault == "first dies"), run(federated{name: "b", interval: pace, turn: turn}, fault == "second dies"))
	<-done
	all := slices.DeleteFunc(saved(), func(p promql.FPoint) bool { return p.T <= since })
	for n, p := range all[1:] {
		step := p.T - all[n].T
		if step < pace/2 || (fault == "none" && step != pace) {
			s.Errorf("a step of %d ms: %v", step, all)
		} else if step > pace*3/2 {
			skip = fmt.Errorf("a step of %d ms: %v", step, all)
		}
	}
	if len(all) < 5 {
		s.Errorf("it has only %v", all)
	}
	s.expectNamed("host", "")
	return skip
}

// mixedScrapes federates a pair whose first server dies after some scrapes, and counts the times at which a host has only one of two series.
func (s *site) mixedScrapes(pace, turn int64, stops int) (mixed int) {
	const scrapes = 32
	s.cutReplicas()
	s.twoTargets(2*time.Second, func(a *loop) {
		a.fetch(min(stops, scrapes), federated{name: "a", interval: pace})
		a.fail(scrapes - min(stops, scrapes))
	}, func(b *loop) { b.fetch(scrapes, federated{name: "b", interval: pace, turn: turn}) })
	seriesAt := map[int64]int{}
	for _, name := range []string{"rises@host", "falls@host"} {
		for _, p := range s.cluster.Saved()[named(name).String()].Floats {
			seriesAt[p.T]++
		}
	}
	if len(seriesAt) < 5 {
		s.Errorf("it has only %v", seriesAt)
	}
	for _, count := range seriesAt {
		if count != 2 {
			mixed++
		}
	}
	return mixed
}

func TestAHealthyFederatedPairHasEachScrapeWhole(t *testing.T) {
	for _, turn := range []int64{300, 3000, 6000, 7500, 8500, 9500, 12_000} {
		withSite(t, func(s *site) {
			if mixed := s.mixedScrapes(15_000, turn, math.MaxInt); mixed != 0 {
				s.Errorf("%d ms apart, %d scrapes are saved in part", turn, mixed)
			}
		})
	}
}

func TestAFederatedPairsFailoverHasEachScrapeWhole(t *testing.T) {
	withSite(t, func(s *site) {
		mixed := s.mixedScrapes(5000, 2500, 16)
		testkit.KnownIssue(s, "a-federated-failover-mixes-two-scrapes", testkit.SymptomIf(mixed != 0, "%d scrapes are saved in part", mixed))
	})
}
