package scraper

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

func TestATargetWhoseClockHasAlwaysBeenOverTenMinutesAheadIsNamed(t *testing.T) {
	named := func(ahead time.Duration) (state string) {
		withSite(t, func(s *site) {
			l := s.discover("10s", "/")
			for range 12 {
				l.scrape(1, stamped(-ahead, "x"))
			}
			synctest.Wait()
			now := time.Now().UnixMilli()
			state = s.cluster.NamedIn("h", batch.Span{From: now - 60_000, To: now})
		})
		return state
	}
	if named(2*time.Minute) == "" {
		t.Fatal("two minutes name nobody")
	}
	var symptom error
	if named(time.Hour) == "" {
		symptom = errors.New("its samples are dropped, and nobody is named")
	}
	testkit.KnownIssue(t, "some-refusals-name-nobody", symptom)
}
