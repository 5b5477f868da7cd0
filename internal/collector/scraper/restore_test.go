package scraper

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/discovery"

	"vouch/internal/collector/shardtest"
	"vouch/internal/storage/roster"
	"vouch/tools/testkit"
)

// beforeTheBackup gives a site the target h and another that stays. Whatever follows is lost.
func (s *site) beforeTheBackup(up float64) (h, other *loop) {
	s.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
	h, other = s.discover("5s", "/"), s.discoverAs("other", "5s", "/")
	s.list(h.target, other.target)
	h.interval = 0
	for i := range 8 {
		if i < 5 || up == 1 {
			h.scrape(1, append(page("x", "x@pod"), stamped(time.Second, "dated")...))
		} else {
			h.fail(1)
		}
		other.run(1, "x")
	}
	s.cluster.SetFault(shardtest.Lost)
	return h, other
}

// pagesAfterRestore reports whether h is taken to be down at any of the next minute's rounds of scrapes.
func (s *site) pagesAfterRestore(round func()) (pages bool) {
	s.cluster.SetFault(shardtest.None)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		round()
		pages = pages || s.cluster.Pages("h")
	}
	return pages
}

func TestATargetWhoseRemovalARestoreHasLostPagesNobody(t *testing.T) {
	for _, up := range []float64{1, 0} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(up, restarts), func(t *testing.T) {
				withSite(t, func(s *site) {
					_, other := s.beforeTheBackup(up)
					s.list(other.target)
					other.run(80, "x")
					if restarts {
						s.stop()
						s.start()
						other = s.discoverAs("other", "5s", "/")
					}
					other.run(2, "x")
					lost := ago(time.Second)
					if s.pagesAfterRestore(func() { other.run(1, "x") }) {
						t.Error("it is taken to be down")
					}
					for _, producer := range []string{"h", "pod"} {
						if state := s.cluster.Member(producer).State; state != roster.Retired {
							t.Errorf("%s is %v", producer, state)
						}
						if before, after := s.cluster.NamedAt(producer, lost), s.cluster.NamedAt(producer, ago(50*time.Second)); !before || after {
							t.Errorf("%s is named for the lost time: %t, and after it: %t", producer, before, after)
						}
					}
					s.expectMarkers("up", 1)
					s.expectMarkers("dated", 1)
					s.expectMarkers("x@pod", 2-int(up))
				})
			})
		}
	}
}

func TestARepeatedSignOffEndsNoTargetThatIsStillScraped(t *testing.T) {
	for _, moves := range []bool{false, true} {
		withSite(t, func(s *site) {
			_, other := s.beforeTheBackup(1)
			s.list(other.target)
			other.run(10, "x")
			h := s.discover("5s", "/")
			s.list(h.target, other.target)
			if moves {
				s.list(other.target)
				h = newSite(s.T, s.cluster).discover("5s", "/")
			}
			h.interval = 0
			round := func() {
				h.scrape(1, append(page("x", "x@pod"), stamped(time.Second, "dated")...))
				other.run(1, "x")
			}
			round()
			round()
			if s.pagesAfterRestore(round) {
				t.Error("it is taken to be down")
			}
			s.expectNamed("h", "")
			for _, name := range []string{"up", "x", "x@pod", "dated"} {
				s.expectMarkers(name, 0)
			}
		})
	}
}

// The collector that it has come from repeats a sign-off that the backup has already.
func TestAHostThatDiedInTheTimeThatARestoreHasLostPages(t *testing.T) {
	withSite(t, func(s *site) {
		_, other := s.beforeTheBackup(1)
		s.cluster.SetFault(shardtest.None)
		s.list(other.target)
		other.run(10, "x")
		own := newSite(s.T, s.cluster)
		h := own.discover("5s", "/")
		h.interval = 0
		for range 5 {
			h.run(1, "x")
			other.run(1, "x")
		}
		s.cluster.SetFault(shardtest.Lost)
		own.stop()
		other.run(10, "x")
		if !s.pagesAfterRestore(func() { other.run(1, "x") }) {
			t.Error("it is not taken to be down")
		}
	})
}

func TestATargetThatWentWithItsCollectorBeforeARestorePagesNobody(t *testing.T) {
	withSite(t, func(s *site) {
		s.beforeTheBackup(1)
		s.list()
		time.Sleep(time.Minute)
		s.stop()
		var symptom error
		if s.pagesAfterRestore(func() { time.Sleep(5 * time.Second) }) {
			symptom = errors.New("it is taken to be down")
		}
		testkit.KnownIssue(t, "a-restore-loses-a-removal", symptom)
	})
}
