package ruler

import (
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// These tests show open bugs that lose a page, or raise a false one. Each first holds a control to the right result.

func TestRetiringDeadHostsResolvesNoPageForTooFew(t *testing.T) {
	s := newStory(t, `alert: TooFew, expr: 'sum(up) < 2'`)
	const lives, dies = `up{instance="lives",job="db"} 1`, `up{instance="dies",job="db"} 1`
	s.until(60, 5, lives+"\n"+dies)
	s.until(200, 5, lives)
	wantTold(t, s.told, "firing TooFew ")
	s.Retire("dies")
	s.until(230, 5, lives)
	testkit.KnownIssue(t, "retiring-brings-last-values-back", s.unless("resolved", false))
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
	got := cleanCount(true)
	testkit.KnownIssue(t, "retiring-takes-hosts-that-are-sending", testkit.SymptomIf(len(got) == 1 && got[0] < 4, "a clean answer has %v of 4 samples", got))
}

// At second 0, a collector takes over from a Prometheus 2, which had spelt the bound 1.0 as 1. It scrapes at other moments.
func TestAQuantileIsSteadyWhileItsBoundsAreRespelt(t *testing.T) {
	t.Parallel()
	told := func(respelt string) []string {
		_, told := watchScript(t, 90, func(second int64, say func(string, ...any)) {
			one, turn := "1", int64(0)
			if second > 0 {
				one, turn = respelt, 10
			}
			if second%15 != turn {
				return
			}
			say("up{instance='h'} 1")
			if second == 10 && one != "1" {
				say("took_bucket{instance='h',le='1'} stale")
			}
			for le, percent := range map[string]int64{"0.5": 80, one: 95, "+Inf": 100} {
				say("took_bucket{instance='h',le='%s'} %d", le, percent*(second+1000))
			}
		}, `alert: Slow, expr: 'histogram_quantile(0.9, sum by (le) (rate(took_bucket[1m]))) > 0.95'`)
		return told
	}
	wantTold(t, told("1"))
	testkit.KnownIssue(t, "respelt-bounds-make-quantiles-spike", differs(told("1.0")))
}
