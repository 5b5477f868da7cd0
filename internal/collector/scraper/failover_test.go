package scraper

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql"
)

// The servers scrape every 20 s, and are federated every 5 s. One dies, or loses the host.
func TestAFailoverOfASlowFederatedSeriesChangesNoCleanAnswer(t *testing.T) {
	t.Parallel()
	for _, turn := range []int64{300, 3000, 9000, 10_000, 12_000, 15_500, 19_700} {
		for _, stops := range []int{16, 17, 18, 19} {
			for _, fault := range []string{"first dies", "second dies", "none"} {
				t.Run(fmt.Sprint(turn, stops, fault), func(t *testing.T) {
					withSite(t, func(s *site) { s.failOver(turn, stops, fault) })
				})
			}
		}
	}
}

func (s *site) failOver(turn int64, stops int, fault string) {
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
		isOneTurn := pace/2 <= step && step <= pace*3/2
		if !isOneTurn || (fault == "none" && step != pace) {
			s.Errorf("a step of %d ms: %v", step, all)
		}
	}
	if len(all) < 5 {
		s.Errorf("it has only %v", all)
	}
	s.expectNamed("host", "")
}
