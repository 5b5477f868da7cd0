package scraper

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/prometheus/discovery"

	"vouch/internal/collector/shardtest"
)

// beforeTheBackup gives a site the target h and another that stays. Whatever follows is lost.
func (s *site) beforeTheBackup() (other *loop) {
	s.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
	h, other := s.discover("5s", "/"), s.discoverAs("other", "5s", "/")
	s.list(h.target, other.target)
	h.interval = 0
	for range 8 {
		h.run(1, "x")
		other.run(1, "x")
	}
	s.cluster.SetFault(shardtest.Lost)
	return other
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
	withSite(t, func(s *site) {
		other := s.beforeTheBackup()
		s.list(other.target)
		other.run(80, "x")
		var symptom error
		if s.pagesAfterRestore(func() { other.run(1, "x") }) {
			symptom = errors.New("it is taken to be down")
		}
		if symptom != nil {
			t.Error(symptom)
		}
	})
}

// To its first collector, this is the same story.
func TestAHostThatMovedAndDiedInTheTimeThatARestoreHasLostPages(t *testing.T) {
	withSite(t, func(s *site) {
		other := s.beforeTheBackup()
		own := newSite(s.T, s.cluster)
		h := own.discover("5s", "/")
		h.interval = 0
		s.list(other.target)
		for range 10 {
			h.run(1, "x")
			other.run(1, "x")
		}
		own.stop()
		other.run(10, "x")
		if !s.pagesAfterRestore(func() { other.run(1, "x") }) {
			t.Error("it is not taken to be down")
		}
	})
}
