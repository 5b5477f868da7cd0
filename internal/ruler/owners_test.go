package ruler

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

func teamOfDepots(pattern string) *team.Team {
	return must(team.New(apiv1.Team{Name: "a", Selector: fmt.Sprintf(`{depot=~%q}`, pattern)}))
}

func teamsFile(t *team.Team, rules string) map[string]rule.File {
	return map[string]rule.File{t.Prefix() + "f": must(rule.Defaults{}.ParseFor(context.Background(), t, []byte(`groups: [{name: g, rules: [`+rules+`]}]`)))}
}

func (d *desk) pushSteps(steps int, text string) {
	for range steps {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(d.t, d.Now(), 0, text)...)
		d.catchUp()
	}
}

// An earlier release took this expression to keep the team's label, and may have saved it.
func TestATeamsRuleMakesNothingOfAnothersWhateverItsText(t *testing.T) {
	d := newDesk(t, epoch)
	files := teamsFile(teamOfDepots("a.*"), `{record: r, expr: load}, {alert: Forged, expr: load}`)
	for i := range 2 {
		files["@a/f"].Groups[0].Rules[i].Expr = `label_replace(vector(0), "depot", "b", "", "") * scalar(load{depot=~"a.*"}) or load{depot=~"a.*"}`
	}
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: files}})
	d.pushSteps(4, `load{instance="h",depot="a"} 1`)
	d.wantValues(`count(r)`, d.Now(), "", 1)
	wantTold(t, d.told, "firing Forged ah")
}

func TestWhatIsNotATeamsIsNoCopyOfItsRule(t *testing.T) {
	d := newDesk(t, epoch)
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: teamsFile(teamOfDepots("a.*"), `{record: queue, expr: sum by (depot) (load)}`)}})
	const sent = "load{instance='h',depot='a'} 1\nqueue{instance='broker'} 1000"
	d.pushSteps(4, sent)
	d.wantValues(`sum(queue)`, d.Now(), "", 1001)
	d.pushSteps(4, sent+"\nqueue{depot='a',site='old'} 1")
	d.wantValues(`sum(queue)`, d.Now(), "copies", 1001)
}

func TestAFileThatWasLoadedUnderAnOldSelectorFollowsTheNew(t *testing.T) {
	r, _ := start(t, openLog(t), "a")
	wide, narrow := teamOfDepots("a|b"), teamOfDepots("a")
	if err := r.cfg.Control.ChangePolicy(t.Context(), team.Change{Put: &narrow.Team}); err != nil {
		t.Fatal(err)
	}
	late := teamsFile(wide, `{alert: Load, expr: load}`)
	if old := r.rules.Load().With(late, nil).Rules[0]; r.evaluator.TeamOf(old).Owns(labels.FromStrings("depot", "b")) {
		t.Error("its alerts are held to the old selector")
	}
	if err := r.edit(t.Context(), func(*rule.Set) alert.Edit { return alert.Edit{Put: late} }); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the rule follows", func() bool { return r.rules.Load().Rules[0].Expr == `load{depot=~"a"}` })
}

func TestATeamsAnswerNamesNothingOfAnothers(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: share, expr: load / on () group_left sum(load)},
  {record: owned, expr: 'sum by (instance) (load) * on (instance) group_left (depot) label_replace(load, "depot", "$1", "depot", "(.*)")'}]}]`)
	const alive = "load{instance='own-1',depot='a'} 1"
	d.pushSteps(8, alive+"\nload{instance='own-2',depot='a'} 1\nload{instance='zebra-1',depot='zebra'} 1\nload{instance='zebra-2',depot='zebra'} 1"+
		"\nload{instance='shared',depot='zebra'} 1\nload{instance='shared',depot='a'} 1")
	d.pushSteps(6, alive+"\nload{instance='shared',depot='a'} 1")
	owner := teamOfDepots("a")
	for _, expr := range []string{"share", "owned", "sum by (instance) (owned)", "load"} {
		for _, coverage := range []float64{0, 0.9} {
			req := query.Request{Expr: must(owner.ConfineFor(t.Context(), expr)), Grid: querytest.At(d.Now()), Options: query.Defaults()}
			req.MinCoverage = coverage
			a, err := d.Engine.Query(team.With(t.Context(), owner), req)
			reply := fmt.Sprint(string(must(json.Marshal(a.Certificate))), a.Warnings, err)
			if strings.Contains(reply, "zebra") || !strings.Contains(reply, "own-2") {
				t.Errorf("%s: %s", expr, reply)
			}
			if whole, _ := d.Engine.Query(t.Context(), req); whole.Certificate.Producers.AbsentCount != a.Certificate.Producers.AbsentCount {
				t.Errorf("%s does not count all that it lacks: %s", expr, reply)
			}
		}
	}
}
