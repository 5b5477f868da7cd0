package ruler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// differs returns nil if two lists are the same.
func differs[T comparable](got []T, want ...T) error {
	if slices.Equal(got, want) {
		return nil
	}
	return fmt.Errorf("got %v, want %v", got, want)
}

func TestAHostThatDiesAsAnotherOfItsKindIsAddedPages(t *testing.T) {
	t.Parallel()
	pods := []pod{{name: "dead", runs: span{-1000, 0}}, {name: "added", runs: span{-60, 1000}}}
	_, told := watchPods(t, pods, 120, hostDown)
	testkit.KnownIssue(t, "a-newcomer-hides-a-death", differs(told, "firing Down dead at 45"))
}

func TestABareRangeOfARecordedNameHasWhatWasSent(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: r, expr: sum(x), labels: {site: hq}}]}]`)
	d.Push(querytest.Series(t, epoch-15_000, 15*time.Second, `x{instance="h"} 1 1`+"\n"+`r{site="edge"} 41 41`)...)
	a := must(d.Ask(`r[1m]`, querytest.At(epoch)))
	if len(a.Warnings) == 0 && len(engine.ToMatrix(a.Value)) != 2 {
		t.Errorf("%v is clean", a.Value)
	}
	testkit.KnownIssue(t, "ranges-of-recorded-and-sent-series", differs([]int{len(engine.ToMatrix(a.Value))}, 2))
}

func TestAPushedTargetThatDiesPagesHalfAMinuteAfterItsScrapeWasDue(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(240, 60, hostUp)
	s.until(240+60+45, 0, "")
	testkit.KnownIssue(t, "dead-pushed-targets-page-late", differs([]int{len(s.heard)}, 1))
}

// The edge's only external label is one that the hosts here have too.
func TestARuleSeesTheResultsOfAnEdgeThatSharesItsLabels(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 0, func(_ int64, say func(string, ...any)) {
		say("x{instance='h',region='eu',site='hq'} 1\nr{region='eu'} 40")
	}, `record: r, expr: sum(x)`, `alert: High, expr: r > 10`)
	testkit.KnownIssue(t, "an-edge-that-looks-like-a-copy", differs(told, "firing High at -105"))
}
