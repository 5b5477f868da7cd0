package ruler

import (
	"errors"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

func fileOf(inShadow bool, rules ...string) rule.File {
	f := must(rule.Parse([]byte("groups: [{name: g, interval: 5s, rules: [{" + strings.Join(rules, "}, {") + "}]}]")))
	f.Shadow = inShadow
	return f
}

// loadUnchecked is for a file that was there first, or that an earlier release has taken.
func (d *desk) loadUnchecked(name string, f rule.File) {
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Afresh: true, Put: map[string]rule.File{name: f}}})
	d.Declare(planned(d.rules.Load(), d.KnownRecordings().Book(), nil)...)
}

const twoLoads = "load{instance='a'} 10\nload{instance='b'} 10"

func TestAFileInTheShadowChangesNoLiveAlert(t *testing.T) {
	s := newStory(t, `record: total, expr: avg(load)`, `alert: Overloaded, expr: total > 15`, `alert: Many, expr: count(total) > 1`)
	s.until(30, 5, twoLoads)
	s.loadUnchecked("copy", fileOf(true, `record: total, expr: sum(load)`, `record: total, expr: 2 * load`))
	s.until(60, 5, twoLoads)
	wantTold(t, s.heard)
	s.wantValues(`total`, s.Now(), "", 10)
	if trial := s.rules.Load().Rules[0]; trial.File != "copy" || s.Health(trial).Error == "" {
		t.Errorf("%s does not say that it records nothing", trial.Place())
	}
}

func TestOnlyClientsAndTheShadowSeeTheAlertsOfTheShadow(t *testing.T) {
	const muted = `expr: 'sum(load) unless on () ALERTS{alertname="Mute"}'`
	s := newStory(t, `alert: Live, `+muted, `alert: ByPattern, expr: '{__name__=~"ALERT.", alertname="Mute"}'`,
		`record: mutes, expr: 'count(ALERTS{alertname="Mute"})'`, `alert: ByRecorded, expr: mutes > 0`)
	s.until(30, 5, twoLoads)
	trial := []string{`alert: Mute, expr: vector(1)`, `alert: Trial, ` + muted}
	s.loadUnchecked("copy", fileOf(true, trial...))
	s.until(60, 5, twoLoads)
	wantTold(t, s.told, "firing Live ")
	if _, state := s.named("Trial"); len(state.Alerts) > 0 {
		t.Error("a rule in the shadow does not see the alerts there")
	}
	if err := differs(values(must(s.Ask(`count(ALERTS{alertname="Mute"}) + absent(mutes)`, querytest.At(s.Now()-5000)))), 2); err != nil {
		t.Error(err)
	}
	s.loadUnchecked("copy", fileOf(false, trial...))
	s.until(90, 5, twoLoads)
	wantTold(t, s.told, "firing Live ", "firing Mute ", "resolved Live ", "firing ByPattern ", "firing ByRecorded ")
}

func TestTheShadowTakesNoFileThatWouldChangeWhatIsLive(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.loadUnchecked("records", fileOf(false, `record: total, expr: avg(load)`, `record: errors, expr: sum(a), labels: {slo: a}`, `record: shown, expr: sum(b)`))
	d.loadUnchecked("alerts", fileOf(false, `alert: A, expr: 'total + errors{slo="a"} + sent + early > 1'`, `alert: B, expr: 'count({job="j"}) > 1000'`))
	d.loadUnchecked("early", fileOf(true, `record: early, expr: inner`, `record: inner, expr: sum(c)`))
	for _, c := range []struct {
		file, refusal string
		rules         []string
	}{
		{"copy", "", []string{`record: total, expr: avg(load)`, `alert: A, expr: total > 5`}},
		{"copy", "", []string{`record: other, expr: sum by (job) (load)`}},
		{"copy", "", []string{`record: errors, expr: sum(b), labels: {slo: b, vouch_retention: 100d}`}},
		{"copy", "records that name in another way", []string{`record: total, expr: sum(load)`}},
		{"copy", "records that name in another way", []string{`record: shown, expr: sum(load), labels: {more: x}`}},
		{"copy", "a live rule reads sent", []string{`record: other, expr: load`, `record: sent, expr: sum(load)`}},
		{"early", "", []string{`record: early, expr: inner`, `record: inner, expr: sum(c)`, `alert: C, expr: inner > 0`}},
		{"early", "a live rule reads", []string{`record: early, expr: inner`, `record: inner, expr: avg(c)`}},
		{"early", "a live rule reads early", []string{`alert: C, expr: c > 0`}},
		{"records", "", []string{`record: total, expr: avg(load)`, `record: errors, expr: sum(a), labels: {slo: a}`, `record: shown, expr: sum(b)`}},
		{"records", "records as shown", []string{`record: total, expr: avg(load)`, `record: errors, expr: sum(a), labels: {slo: a}`, `record: shown, expr: avg(b)`}},
		{"alerts", "is loaded and notifies", []string{`alert: A, expr: total > 2`}},
	} {
		put := map[string]rule.File{c.file: fileOf(true, c.rules...)}
		err := d.checkShadow(d.ledger, d.ledger.Rules().With(put, nil), put, nil)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s with %q: %v", c.file, c.rules, err)
		}
	}
}

// A change of its team's selector reads a file again, and must not fail for what has become live since.
func TestAFileThatALiveRuleHasOverruledCanBeReadAgain(t *testing.T) {
	r, _ := start(t, openLog(t), "a")
	trial := map[string][]byte{"trial": []byte(`groups: [{name: g, rules: [{record: total, expr: sum(load)}]}]`)}
	must(0, r.PutInShadow(t.Context(), trial))
	must(0, r.Put(t.Context(), "live", []byte(`groups: [{name: g, rules: [{record: total, expr: avg(load)}]}]`)))
	if err := r.PutAgain(t.Context(), trial); err != nil {
		t.Error(err)
	}
	if err := r.PutInShadow(t.Context(), trial); !errors.As(err, new(Invalid)) {
		t.Errorf("loading it anew gives %v", err)
	}
}
