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
	for _, every := range []int64{170, 240, 290, 400, 600} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			if err := pagesAsIdle(t, every); err != nil {
				t.Error(err)
			}
		})
	}
}

// The last backup is at second 100, and the window is 15 minutes. Only the host that makes them can explain that there are none.
func TestARuleOnRareEventsPagesUnlessTheHostThatHadThemIsSilent(t *testing.T) {
	for silent, want := range map[string][]string{"nobody": {"firing Idle "}, "idle": {"firing Idle "}, "busy": nil} {
		t.Run(silent, func(t *testing.T) {
			s := newStory(t, hostDown)
			hosts := func(backups int, silent string) (text string) {
				for host, value := range map[string]int{"busy": backups, "idle": 0, "other": 0} {
					if host != silent {
						text += fmt.Sprintf("backups_total{instance='%s'} %d\n", host, value)
					}
				}
				return text
			}
			s.until(100, 15, hosts(0, ""))
			s.until(800, 15, hosts(1, ""))
			s.load("rules", `groups: [{name: g, rules: [{alert: Idle, expr: 'sum(increase(backups_total[15m])) == 0', for: 30s}]}]`)
			s.until(1200, 15, hosts(1, silent))
			wantTold(t, s.told, want...)
		})
	}
}
