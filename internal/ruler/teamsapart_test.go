package ruler

import (
	"errors"
	"testing"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/roster/quota"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/alert"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

func TestATeamsDeadHostPagesThoughAnotherTeamHasItsInstance(t *testing.T) {
	s := newStory(t, `alert: HostDead, expr: 'vouch_producer_absent{depot="b"} or vouch_producer_incomplete{depot="b"}'`)
	s.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{}, nil, []string{`{depot="a"}`, `{depot="b"}`})
	const others = `up{instance="redis",job="j",depot="a"} 1`
	s.until(100, 5, others+"\n"+`up{instance="redis",job="j",depot="b"} 1`+"\n"+`up{instance="own",job="j",depot="b"} 1`)
	s.until(300, 5, others)
	if err := errors.Join(s.unless("firing HostDead bown", true), s.unless("firing HostDead bredis", true)); err != nil {
		t.Fatal(err)
	}
	for depot, want := range map[string]rosterview.State{"a": rosterview.Live, "b": rosterview.Absent} {
		fleet := must(s.Engine.FleetOf(t.Context(), teamOfDepots(depot)))
		if n := len(fleet); n == 0 || fleet[n-1].ID != "redis" || fleet[n-1].State != want {
			t.Errorf("the fleet of %s is %v", depot, fleet)
		}
	}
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
	if err := shown(); err != nil {
		t.Error(err)
	}
	d.pushSteps(4, `ALERTS{alertname="Hot",alertstate="firing",instance="g",depot="a"} 1`)
	for _, copies := range []string{`ALERTS{depot="a"}`, `ALERTS and on (depot) label_replace(vector(1), "depot", "a", "", "")`} {
		if err := differs(values(must(d.Ask(copies, querytest.At(d.Now()), querytest.MinCoverage(0))))); err != nil {
			t.Errorf("%s has the team's own copy: %v", copies, err)
		}
	}
}

func TestATeamsSeriesWithoutAnUpDoesNotMuteAnothersHost(t *testing.T) {
	for _, job := range []string{"j", "other"} {
		t.Run(job, func(t *testing.T) {
			s := newStory(t, `alert: HostDead, expr: 'vouch_producer_absent{depot="b",job="j"}'`)
			s.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{}, nil, []string{`{depot="a"}`, `{depot="b"}`})
			const own = `up{instance="redis",job="j",depot="b"} 1` + "\n" + `x{instance="redis",job="j",depot="b"} 1`
			others := `x{instance="redis",job="` + job + `",depot="a"} 1`
			s.until(50, 5, others+"\n"+own)
			s.until(150, 5, own)
			healthy := s.unless("firing HostDead", false)
			s.until(200, 5, others+"\n"+own)
			s.until(300, 5, others)
			dead := s.unless("firing HostDead bredis", true)
			s.until(400, 5, others+"\n"+own)
			if err := errors.Join(healthy, dead, s.unless("resolved HostDead bredis", true)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestATeamsAlertGoesOnFiringAsItsSelectorWidensAndNarrows(t *testing.T) {
	d := newDesk(t, epoch)
	exact := must(team.New(apiv1.Team{Name: "a", Selector: `{depot="a"}`}))
	for _, now := range []*team.Team{exact, teamOfDepots("a|b"), exact} {
		files := d.ledger.Rules().Successors(teamsFile(now, `{alert: Hot, expr: load > 5, for: 30s}`))
		d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: files}})
		d.pushSteps(16, `load{instance="h",depot="a"} 9`)
		if len(d.told) != 1 {
			t.Fatalf("under %s, the pages are %q", now.Selector, d.told)
		}
	}
}

func TestATeamsRetentionArchivesNoSeriesOfAnothers(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		d := newArchiveDesk(t)
		d.Push(querytest.Series(t, epoch+1000, time.Minute, `queue{depot="b",instance="broker"} 7x20`+"\n"+`queue{depot="d0",instance="own"} 8x20`)...)
		files := teamsFile(teamOfDepots("d0"), `{record: queue, expr: sum by (depot) (load), labels: {vouch_retention: 30d}}`)
		edit := &alert.Edit{Basis: d.ledger.Edited(), Put: files}
		edit.Terms = d.changeOf(d.ledger, edit.Against(d.ledger.Rules()))
		want := []float64{8}
		for i := range edit.Terms.Begin {
			if b := &edit.Terms.Begin[i]; isOld && b.Sent {
				b.Within, b.Unshared = "", false
				b.Expr = rulebook.Selector(rulebook.SentOnly(must(engine.ParseSelector(`queue`))))
				want = []float64{7, 8}
			}
		}
		d.apply(shardlog.Entry{Position: d.ledger.Position + 1, Data: statelog.EncodeQuickly(&entry{Record: alert.Record{Edit: edit}, Time: d.Now()})})
		d.archiveAll()
		d.expire()
		left := values(must(d.Ask(`sort(queue{instance!=""})`, querytest.At(epoch+10*archiveMinute), querytest.MinCoverage(0))))
		if err := differs(left, want...); err != nil {
			t.Errorf("with a term from format 6: %t: %v", isOld, err)
		}
	}
}

func TestARecordedSeriesDoesNotPageAHostThatTeamsShare(t *testing.T) {
	for others, pages := range map[string]bool{``: false, `,depot="c"`: false, `,cluster="elsewhere"`: true} {
		t.Run(others, func(t *testing.T) {
			s := newStory(t, `alert: HostDead, expr: vouch_producer_absent`)
			s.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{}, nil, []string{`{depot="a"}`})
			const ups = `up{instance="node",job="j",depot="a"} 1` + "\n" + `up{instance="node",job="k",depot="b"} 1`
			s.until(100, 5, ups+"\n"+`recorded{instance="node"`+others+`} 1`)
			s.until(600, 5, ups)
			if err := s.unless("firing HostDead", pages); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestTheClustersRetentionAndATeamsEachKeepWhatWasSent(t *testing.T) {
	d := newArchiveDesk(t)
	d.Push(querytest.Series(t, epoch+1000, time.Minute, `queue{depot="b",instance="broker"} 7x20`+"\n"+`queue{depot="d0",instance="own"} 8x20`)...)
	const text = `{record: queue, expr: sum by (depot) (load), labels: {vouch_retention: 30d}}`
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: teamsFile(teamOfDepots("d0"), text)}})
	d.archiveAll()
	d.load("all.yml", `groups: [{name: g, rules: [`+text+`]}]`)
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: teamsFile(teamOfDepots("d0|d1"), text)}})
	d.archiveAll()
	d.expire()
	if err := differs(values(must(d.Ask(`sort(queue{instance!=""})`, querytest.At(epoch+10*archiveMinute), querytest.MinCoverage(0)))), 7, 8); err != nil {
		t.Error(err)
	}
}

func TestAHostThatTeamsShareHasAProducerUpForEach(t *testing.T) {
	s := newStory(t, `alert: HostDead, expr: vouch_producer_absent`)
	s.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{}, nil, []string{`{depot="a"}`, `{depot="b"}`})
	want := func(expr string, value float64) {
		got, err := s.Ask(expr, querytest.At(s.Now()-10_000), querytest.MinCoverage(0))
		if err == nil {
			err = differs(values(got), value)
		}
		if err != nil {
			t.Errorf("%s: %v", expr, err)
		}
	}
	const stays, join = `up{instance="node",job="j",depot="a"} 1`, `up{depot="a"} * on (instance) group_left () min by (instance) (vouch_producer_up)`
	s.until(100, 5, stays+"\n"+`up{instance="node",job="k",depot="b"} 1`)
	want(join, 1)
	s.until(200, 5, stays)
	want(join, 0)
	want(`sum(vouch_producer_up)`, 1)
	want(`vouch_producer_up{depot="a"}`, 1)
	want(`vouch_producer_up{job="k"}`, 0)
	want(`sum(vouch_producer_up{depot=~"a|b"})`, 1)
	want(`sum(min by (depot) (vouch_producer_up))`, 1)
}
