package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

func TestAnArchiveRepeatsNoSentSampleOnceThoseHaveExpired(t *testing.T) {
	d := newArchiveDesk(t)
	d.Push(querytest.Series(t, epoch+1000, 3*time.Minute, `r{depot="slow",instance="slow"} 1x5`)...)
	d.archiveAll()
	const expr, at = `count_over_time(r{depot="slow"}[6m])`, epoch + 10*archiveMinute
	d.wantValues(expr, at, "archive", 2)
	d.expire()
	d.wantValues(expr, at, "archive", 2)
}

// pagesAsIdle has a host finish a job every so many seconds, and be cut off just before the next.
func pagesAsIdle(t *testing.T, every int64) error {
	s := newStory(t, fmt.Sprintf(`alert: Idle, expr: 'sum(increase(jobs_total[%ds])) < 0.5'`, every+60))
	const idle = `jobs_total{instance="idle"} 0`
	for jobs := range int64(4) {
		s.until(every*jobs+every-40, 5, fmt.Sprintf("%s\njobs_total{instance='busy'} %d", idle, jobs))
		if jobs == 1 {
			s.told, s.heard = nil, nil // Until the first job, the rule was right to fire.
		}
	}
	if err := s.unless("firing Idle", false); err != nil {
		t.Fatal(err)
	}
	s.until(s.second+600, 5, idle)
	return s.unless("firing Idle", false)
}

func TestARuleOnRareEventsDoesNotPageForAHostThatIsCutOff(t *testing.T) {
	for _, every := range []int64{170, 240, 290} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			if err := pagesAsIdle(t, every); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestARuleOnEventsThatAreTenMinutesApartPagesForAHostThatIsCutOff(t *testing.T) {
	if pagesAsIdle(t, 600) == nil {
		t.Error("it has not paged; take the limit out of docs/known-issues.md")
	}
}
