package ruler

import (
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/tools/testkit"
)

func TestATeamsDeadHostPagesThoughAnotherTeamHasItsInstance(t *testing.T) {
	s := newStory(t, `alert: HostDead, expr: 'vouch_producer_absent{depot="b"} or vouch_producer_incomplete{depot="b"}'`)
	const others = `up{instance="redis",job="j",depot="a"} 1`
	s.until(100, 5, others+"\n"+`up{instance="redis",job="j",depot="b"} 1`+"\n"+`up{instance="own",job="j",depot="b"} 1`)
	s.until(300, 5, others)
	if err := s.unless("firing HostDead bown", true); err != nil {
		t.Fatal(err)
	}
	testkit.KnownIssue(t, "teams-reach-each-other", s.unless("firing HostDead bredis", true))
}

func TestATeamsRuleDoesNotHideAnothersPushedAlertOfThatName(t *testing.T) {
	d := newDesk(t, epoch)
	shown := func() error {
		d.pushSteps(4, `ALERTS{alertname="Hot",alertstate="firing",instance="h",depot="b"} 1`)
		return differs(values(must(d.Ask(`ALERTS{depot="b"}`, querytest.At(d.Now())))), 1)
	}
	if err := shown(); err != nil {
		t.Fatal(err)
	}
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: teamsFile(teamOfDepots("a"), `{alert: Hot, expr: load > 5}`)}})
	testkit.KnownIssue(t, "teams-reach-each-other", shown())
}
