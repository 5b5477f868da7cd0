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

func TestAnArchiveTakesInAnImportThatCameJustBeforeARestart(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `load{instance="imported",depot="d9"} 42x5 stale`)...)
	a := &archiving{Ruler: d.Ruler, name: "r", through: d.ledger.Archives["r"].Through()}
	a.noteRevisions(t.Context(), d.rules.Load().Recordings)
	a.noteRevisions(t.Context(), d.rules.Load().Recordings)
	testkit.KnownIssue(t, "archives-miss-some-steps", differs([]bool{a.revised != 0}, true))
}

func TestArchivedNamesakesKeepToTheirOwnSteps(t *testing.T) {
	d := newArchiveDesk(t)
	d.load("slow", `groups: [{name: g, interval: 5m, rules: [{record: r, expr: sum(load), labels: {depot: all}}]}]`)
	d.archiveAll()
	got := values(must(d.Ask(`count_over_time(r{depot="all"}[10m])`, querytest.At(epoch+25*archiveMinute), querytest.MinCoverage(0))))
	testkit.KnownIssue(t, "archives-miss-some-steps", differs(got, 2))
}

func TestAPushedTargetThatDiesPagesHalfAMinuteAfterItsScrapeWasDue(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(240, 60, hostUp)
	s.until(240+60+45, 0, "")
	testkit.KnownIssue(t, "dead-pushed-targets-page-late", differs([]int{len(s.heard)}, 1))
}
