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

func TestAGoodScrapeAtTheVeryTimeOfTheOthersFailureIsShown(t *testing.T) {
	for _, delay := range []string{"late=0", "late=2", "arrives=130"} {
		got := tell(t, "push 15..60/15,105..200/15 by=a : up x samples=1", "push 75 by=a : up=0 x=stale samples=0", "push 90 by=a : up=0 samples=0",
			"push 30..60/15 by=b late=1 : up x samples=1", "push 75..200/15 by=b "+delay+" : up x samples=1", "ask 200 at=125 : x[100s]")
		if !strings.HasPrefix(got, "200: x=[30 45 60 75 90 105 120],") {
			t.Errorf("with %s: %s", delay, got)
		}
	}
}

// tell plays some commands, and returns what the last one prints.
func tell(t *testing.T, commands ...string) (last string) {
	s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
	for _, command := range commands {
		last = s.do(command)
	}
	return last
}

// An alert comes and goes every 50 s, and both replicas slow its rule from 5 s to 10 s.
func TestASlowerRuleNamesNoLaterAlert(t *testing.T) {
	const pending, firing = `ALERTS{alertname="Flap",alertstate="pending"}`, `ALERTS{alertname="Flap",alertstate="firing"}`
	pushes := []string{"push 5..600/5 by=a : up samples=1 x", "push 7..600/5 by=b : up samples=1 x"}
	for n, sender := range []string{"a", "b"} {
		quick, slow := 13+3*n, 113+6*n
		pushes = append(pushes,
			fmt.Sprintf("push %d..99/50,%d..99/50,%d..550/50 by=%s : %s=1", quick, quick+5, slow, sender, pending),
			fmt.Sprintf("push %d..99/50,%d..560/50 by=%s : %s=stale %s=1", quick+10, slow+10, sender, pending, firing),
			fmt.Sprintf("push %d..99/50,%d..99/50,%d..99/50,%d..570/50 by=%s : %s=1", quick+15, quick+20, quick+25, slow+20, sender, firing),
			fmt.Sprintf("push %d..99/50,%d..580/50 by=%s : %s=stale", quick+30, slow+30, sender, firing))
	}
	named := tell(t, append(pushes, "until 300", "named 200..290 : ALERTS")...)
	testkit.KnownIssue(t, "a-slower-rule-names-later-alerts", testkit.SymptomIf(named != "never", "%s", named))
	if got := tell(t, append(pushes, "ask 600 at=139 : sum(count_over_time(ALERTS[11s]))")...); !strings.HasPrefix(got, "600: 2,") {
		t.Errorf("both replicas' evaluations are shown: %s", got)
	}
}

// Only the replica that is shown cannot reach the host.
func TestOneReplicasFailedScrapesLeaveNoTraceInResults(t *testing.T) {
	pushes := []string{"push 5..60/5 by=a : up samples=1 x", "push 65 by=a : up=0 x=stale samples=0", "push 70..120/5 by=a : up=0 samples=0",
		"push 7..120/5 by=b : up samples=1 x", "push 13..120/5 by=a : host:rate", "push 16..120/5 by=b : host:rate", "until 120"}
	named := tell(t, append(pushes, "named 20..110 : host:rate")...)
	testkit.KnownIssue(t, "a-cut-off-replica-shows-in-results", testkit.SymptomIf(named != "never", "%s", named))
}
