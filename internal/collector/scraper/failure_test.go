package scraper

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/wire/batch"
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
