package ruler

import (
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

func TestRetiringDeadHostsResolvesNoPageForTooFew(t *testing.T) {
	s := newStory(t, `alert: TooFew, expr: 'sum(up) < 2'`)
	const lives, dies = `up{instance="lives",job="db"} 1`, `up{instance="dies",job="db"} 1`
	s.until(60, 5, lives+"\n"+dies)
	s.until(200, 5, lives)
	wantTold(t, s.told, "firing TooFew ")
	s.Retire("dies")
	s.until(230, 5, lives)
	s.until(400, 5, lives)
	wantTold(t, s.told, "firing TooFew ")
}

// Two sites have a host of one name. One site is switched off, and the other's samples come 40 s late.
func TestRetiringASilentSiteLeavesItsNamesakeWaitedFor(t *testing.T) {
	t.Parallel()
	cleanCount := func(retires bool) []float64 {
		d := newDesk(t, epoch)
		for second := 15; second <= 600; second += 15 {
			d.Advance(15 * time.Second)
			d.Push(querytest.Series(t, d.Now()-40_000, 0, `up{instance="db",site="new"} 1`)...)
			if second <= 480 {
				d.Push(querytest.Series(t, d.Now()-40_000, 0, `up{instance="db",site="old"} 1`)...)
			}
		}
		if named := must(d.Ask(`up`, querytest.At(d.Now()), querytest.MinCoverage(0))).Certificate.Producers.Absent; len(named) != 1 || named[0].State != "absent" {
			t.Fatalf("only the absent are retired by a selector, and the answer names %v", named)
		}
		if retires {
			d.Retire("db")
		}
		d.Advance(5 * time.Second)
		if a, err := d.Ask(`count_over_time(up{site="new"}[1m])`, querytest.At(d.Now())); err == nil && a.Certificate.Producers.AbsentCount == 0 {
			return values(a)
		}
		return nil
	}
	must(0, differs(cleanCount(false), 4))
	must(0, differs(cleanCount(true), 4))
}
