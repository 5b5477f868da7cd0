package scraper

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/batch"
)

// A host whose clock runs fast has targets that date their samples ahead of the cluster's time.
func TestScrapesThatAreMissedAreNamedAtTheTimesThatTheirSamplesWouldHave(t *testing.T) {
	for event, miss := range map[string]func(*site, *loop) *loop{
		"restart": func(s *site, _ *loop) *loop {
			s.stop()
			time.Sleep(20 * time.Second)
			s.start()
			return s.discover("10s", "/")
		},
		"pause":   func(_ *site, l *loop) *loop { time.Sleep(20 * time.Second); return l },
		"failure": func(_ *site, l *loop) *loop { l.fail(2); return l },
	} {
		for _, ahead := range []time.Duration{0, 5 * time.Second, 40 * time.Second} {
			t.Run(fmt.Sprint(event, "/", ahead), func(t *testing.T) {
				withSite(t, func(s *site) {
					l := s.discover("10s", "/")
					run := func() (first, next int64) {
						first = ago(time.Millisecond - ahead)
						for range 12 {
							l.scrape(1, stamped(time.Millisecond-ahead, "x@other"))
						}
						return first, ago(time.Millisecond - ahead)
					}
					_, missed := run()
					l = miss(s, l)
					resumed, end := run()
					synctest.Wait()
					for _, at := range []int64{missed + 1, missed + 10_000, resumed - 1} {
						if s.cluster.NamedIn("other", batch.Span{From: at - 1, To: at}) == "" {
							t.Errorf("it is not named %d ms after its first missing sample", at-missed)
						}
					}
					if got := s.cluster.NamedIn("other", batch.Span{From: resumed + 1, To: end}); got != "" {
						t.Errorf("once it is back, it is named as %s", got)
					}
				})
			})
		}
	}
}

func TestATargetWhoseClockHasAlwaysBeenFarAheadIsNamed(t *testing.T) {
	for _, tracks := range []bool{false, true} {
		withSite(t, func(s *site) {
			s.job.TrackTimestampsStaleness = tracks
			l := s.discover("10s", "/")
			for range 60 {
				l.scrape(1, stamped(-2*time.Minute, "x"))
			}
			s.expectNamedThroughout("h", ago(9*time.Minute), ago(20*time.Second))
			for range 6 {
				l.scrape(1, stamped(time.Second, "x"))
			}
			s.expectNamed("h", "")
		})
	}
}
