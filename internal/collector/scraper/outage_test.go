package scraper

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/collector/shardtest"
)

// A collector of 0.3 that starts while the cluster is away spools in an older format, which has no notes. In each story,
// 1 and 0 are scrapes by their ups, the cluster is away between the brackets, and R is a restart of the collector.
func TestAFailureOfAStampedSeriesIsNamedThoughSomeScrapesHaveNoNotes(t *testing.T) {
	t.Parallel()
	play := func(s *site, story, name, interval string) {
		type scrape struct {
			at     int64
			failed bool
		}
		var scrapes []scrape
		l := s.discover(interval, "/")
		for i, event := range "11111" + story + "111" {
			switch event {
			case '[':
				s.cluster.SetFault(shardtest.Away)
			case ']':
				s.cluster.SetFault(shardtest.None)
				time.Sleep(l.interval / 4)
			case 'R':
				s.stop()
				s.cluster.DropNotes()
				s.start()
				l = s.discover(interval, "/")
			case '0':
				scrapes = append(scrapes, scrape{ago(0), true})
				l.fail(1)
			case '1':
				scrapes = append(scrapes, scrape{ago(0), false})
				l.scrape(1, stamped(time.Duration(500+i%3*400)*time.Millisecond, name))
			}
		}
		producer := named(name).Get("instance")
		for i, one := range scrapes {
			for step := one.at; one.failed && step < scrapes[i+1].at-1500; step += 500 {
				if !s.cluster.NamedAt(producer, step) {
					s.Fatalf("%s is not named %d ms after scrape %d, which failed", producer, step-one.at, i)
				}
			}
		}
		s.expectNamed(producer, "")
	}
	for _, story := range []string{"[1000R0]000", "[10R0]0", "0[R00]0", "[0R0]", "[0R1]", "[0R10]0", "[R0]0", "[R0]", "[R1]0", "[R11]00", "[R101]"} {
		for _, tracks := range []bool{true, false} {
			for _, name := range []string{"x", "x@pod"} {
				for _, interval := range []string{"8s", "1m"} {
					t.Run(fmt.Sprint(story, tracks, name, interval), func(t *testing.T) {
						withSite(t, func(s *site) {
							s.job.TrackTimestampsStaleness = tracks
							play(s, story, name, interval)
						})
					})
				}
			}
		}
	}
}
