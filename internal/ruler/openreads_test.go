package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

func TestARuleOnRareEventsDoesNotPageForAHostThatIsCutOff(t *testing.T) {
	s := newStory(t, `alert: Idle, expr: 'sum(increase(jobs_total[5m])) < 0.5'`)
	const idle = `jobs_total{instance="idle"} 0`
	for jobs := range int64(4) {
		s.until(240*jobs+200, 5, fmt.Sprintf("%s\njobs_total{instance='busy'} %d", idle, jobs))
		if jobs == 1 {
			s.told, s.heard = nil, nil // Until the first job, the rule was right to fire.
		}
	}
	if err := s.unless("firing Idle", false); err != nil {
		t.Fatal(err)
	}
	s.until(1200, 5, idle)
	testkit.KnownIssue(t, "rules-misread-a-gap", s.unless("firing Idle", false))
}

func TestAnArchiveRepeatsNoSentSampleOnceThoseHaveExpired(t *testing.T) {
	d := newArchiveDesk(t)
	d.Push(querytest.Series(t, epoch+1000, 3*time.Minute, `r{depot="slow",instance="slow"} 1x5`)...)
	d.archiveAll()
	const expr, at = `count_over_time(r{depot="slow"}[6m])`, epoch + 10*archiveMinute
	d.wantValues(expr, at, "archive", 2)
	d.expire()
	testkit.KnownIssue(t, "an-archive-keeps-sent-series-at-its-own-interval", differs(values(must(d.Ask(expr, querytest.At(at)))), 2))
}
