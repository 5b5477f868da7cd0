package scraper

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"vouch/internal/collector/shardtest"
	"vouch/tools/testkit"
)

// A collector spools a new series, runs for a while on an empty folder, by when the series has gone, and then gets its own folder back.
// Only now does the cluster hear of the series. Its last value must not reach into the steps that were clean without it.
func TestASeriesThatOnlyAnOldSpoolHasIsNamedUntilItsMarker(t *testing.T) {
	play := func(s *site, spooled, failures int) {
		own, l := s.dir, s.discover("5s", "/")
		l.run(6, "stays")
		s.cluster.SetFault(shardtest.Away)
		l.run(spooled, "stays", "x")
		s.stop()
		stopped := ago(0)
		s.cluster.SetFault(shardtest.None)
		time.Sleep(21 * time.Second)

		s.dir = s.TempDir()
		s.start()
		l = s.discover("5s", "/")
		l.fail(failures)
		lacked := ago(0)
		l.run(12, "stays")
		s.stop()
		if _, known := s.cluster.Saved()[named("x").String()]; known {
			s.Fatal("the cluster has x before the spool is back")
		}

		s.dir = own
		s.start()
		s.discover("5s", "/").run(8, "stays")
		for step := stopped; step < ago(0); step += 1000 {
			if ended := step >= lacked && s.hides(step); !ended && !s.namedForX(step) {
				s.Fatalf("x is neither named nor ended %d ms after the first scrape without it", step-lacked)
			}
		}
		s.expectNamed("h", "")
		var symptom error
		if s.namedForX(lacked + 30_000) {
			symptom = errors.New("x is named though six good scrapes have lacked it")
		}
		testkit.KnownIssue(s, "an-old-spools-series-is-named", symptom)
	}
	for _, spooled := range []int{1, 6} {
		for _, failures := range []int{0, 4} {
			t.Run(fmt.Sprint(spooled, failures), func(t *testing.T) {
				withSite(t, func(s *site) { play(s, spooled, failures) })
			})
		}
	}
}
