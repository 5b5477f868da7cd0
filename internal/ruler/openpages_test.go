package ruler

import (
	"testing"

	"vouch/internal/ruler/rule"
	"vouch/tools/testkit"
)

// These tests show open bugs that lose a page, or raise a false one. Each first holds a control to the right result.

func TestAnOutageSkipsNoStepOfADelayedNameBesideThePresent(t *testing.T) {
	t.Parallel()
	ours, _ := delayedQueue{outage: span{500, 600}}.firings(t, `total > 20`, `total > 2 * sum(prompt)`)
	if ours["firing R0 "] == 0 {
		t.Fatal("the name alone does not page")
	}
	testkit.KnownIssue(t, "an-outage-skips-delayed-steps-beside-the-present", testkit.SymptomIf(ours["firing R1 "] == 0, "nobody is paged"))
}

func TestASentSeriesDoesNotWaitForItsRecordedNamesake(t *testing.T) {
	t.Parallel()
	ours, theirs := delayedQueue{}.firings(t, `sum(near_depth) > 40`, `sum(also_sent) > 40`)
	if ours["firing R0 "] != theirs["firing R0 "] {
		t.Fatalf("the pages come at %v, and in Prometheus at %v", ours, theirs)
	}
	late := ours["firing R1 "] - theirs["firing R1 "]
	testkit.KnownIssue(t, "a-sent-series-waits-for-its-recorded-namesake", testkit.SymptomIf(late > 0, "it pages %d s late", late))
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

func TestASelectorWithoutANameSeesNothingOfTheShadow(t *testing.T) {
	s := newStory(t, `alert: Many, expr: 'count({job="web"}) > 2'`)
	const hosts = "load{job='web',instance='a'} 10\nload{job='web',instance='b'} 10"
	s.until(30, 5, hosts)
	wantTold(t, s.heard)
	put := map[string]rule.File{"trial": fileOf(true, `record: total, expr: sum by (job) (load)`)}
	if s.checkShadow(s.ledger, s.ledger.Rules().With(put, nil), put, nil) == nil {
		s.loadUnchecked("trial", put["trial"])
	}
	s.until(60, 5, hosts)
	testkit.KnownIssue(t, "a-selector-without-a-name-sees-the-shadow", s.unless("firing Many", false))
}
