package roster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// The replica that is shown ends x at second 120, and the other goes on with it.
func TestAFailoverNamesNoStepThatWasClean(t *testing.T) {
	s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
	s.do("push 5..115/5 by=a : up samples=2 x y")
	s.do("push 120 by=a : up samples=1 x=stale y")
	s.do("push 125..160/5 by=a : up samples=1 y")
	s.do("push 7..162/5 by=b : up samples=2 x y")
	if got := s.do("ask 129 at=124 : x"); !strings.HasSuffix(strings.TrimSpace(got), "empty, clean") {
		t.Fatal(got)
	}
	got := s.do("ask 160 at=124 : x")
	testkit.KnownIssue(t, "a-failover-names-a-step-that-was-clean", testkit.SymptomIf(!strings.Contains(got, "clean"), "%s", got))
}

func TestNoScrapeStaysHiddenIfBothReplicasWereAwayAroundARestart(t *testing.T) {
	found := newMixedPair("away", 39).play(t)
	if slices.ContainsFunc(found, func(failure string) bool { return failure != "hidden" }) {
		t.Fatal(found)
	}
	testkit.KnownIssue(t, "a-rivals-scrape-can-stay-hidden", testkit.SymptomIf(len(found) > 0, "a good scrape is hidden"))
}

// Nine teams each have a pair, which sends a total that has no instance.
func TestPairsThatShareNoSeriesLeaveEachOtherRoom(t *testing.T) {
	r := querytest.New(t, 1, querytest.Epoch)
	const teams = 9
	var refused []string
	for n := range 2 * teams {
		s := querytest.Series(t, r.Now(), 0, fmt.Sprintf(`total{team="%d"} 1`, n/2))[0]
		b := &batch.Batch{Kind: batch.Push, Sender: fmt.Sprint("replica-", n)}
		b.HAReplica = batch.HAReplicaOf([]byte(b.Sender))
		b.Samples.Add(s.Metric, s.Floats, nil)
		if v := r.Send(b); v.Refused > 0 {
			refused = append(refused, b.Sender)
		}
	}
	if len(refused) > 1 {
		t.Fatalf("%v are refused", refused)
	}
	testkit.KnownIssue(t, "other-teams-replicas-lock-a-team-out", testkit.SymptomIf(len(refused) > 0, "%v is refused", refused))
}
