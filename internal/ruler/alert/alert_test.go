package alert

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/rule"
)

const (
	interval = 10_000
	start    = 1_000 * interval
)

func file(specs ...rule.Spec) map[string]rule.File {
	return map[string]rule.File{"f": {Groups: []rule.Group{{Name: "g", Interval: interval, Rules: specs}}}}
}

func loaded(specs ...rule.Spec) *Ledger {
	l := NewLedger()
	l.Apply(1, start, &Record{Edit: &Edit{Put: file(specs...)}})
	return l
}

// decision takes one letter for each series: T, F, or U for withheld. R for any refuses the step.
func decision(r *rule.Rule, s *State, outcomes string) Decision {
	d := Decision{Rule: r.ID, After: s.Last, Step: r.Next(s.Last)}
	if strings.Contains(outcomes, "R") {
		d.Refused = "no"
		return d
	}
	for i, outcome := range outcomes {
		l := labels.FromStrings("alertname", r.Name, "series", fmt.Sprint(i))
		switch outcome {
		case 'T':
			d.True = append(d.True, Instance{Series: l, Labels: l})
		case 'U':
			d.Withheld, d.Unknown = true, append(d.Unknown, l.String())
		}
	}
	slices.Sort(d.Unknown)
	return d
}

func (l *Ledger) take(r *rule.Rule, outcomes string) Effects {
	d := decision(r, l.States[r.ID], outcomes)
	return l.Apply(l.Position+1, d.Step, &Record{Decisions: []Decision{d}})
}

func TestStories(t *testing.T) {
	// Under each step's outcome is the alert after it: none, pending or firing.
	f := func(forSteps, keepSteps int64, outcomes, want string) {
		t.Helper()
		l, got := loaded(rule.Spec{Name: "A", For: forSteps * interval, KeepFiringFor: keepSteps * interval}), ""
		r := l.Rules().Rules[0]
		for _, outcome := range outcomes {
			l.take(r, string(outcome))
			if alerts := l.States[r.ID].Alerts; len(alerts) == 0 {
				got += "."
			} else {
				got += alerts[0].Phase()[:1]
			}
		}
		if got != want {
			t.Errorf("for %d, keep %d:\n     %s\ngot  %s\nwant %s", forSteps, keepSteps, outcomes, got, want)
		}
	}
	f(0, 0,
		"FTFUTURTF",
		".f..ffff.")
	f(2, 0,
		"TTFTTTF",
		"pp.ppf.")
	f(2, 0, // It never fires on an unknown step, and those do not count.
		"TTUUUTTUF",
		"pppppfff.")
	f(3, 0,
		"TURTTT",
		"pppppf")
	f(0, 2,
		"TFTFFF",
		"fffff.")
	f(0, 2, // Nor do they count towards its end.
		"TFUUUFF",
		"ffffff.")
	f(1, 2, // Only a firing alert is kept.
		"TF",
		"p.")
}

func TestEditsKeepOrResolveAlerts(t *testing.T) {
	l := loaded(rule.Spec{Name: "Stays", Expr: "a"}, rule.Spec{Name: "Goes"})
	for _, r := range l.Rules().Rules {
		l.take(r, "T")
	}
	stale := &Edit{Basis: l.Edited(), Remove: []string{"f"}}
	e := l.Apply(10, start+2*interval, &Record{Edit: &Edit{Basis: l.Edited(), Put: file(rule.Spec{Name: "New"}, rule.Spec{Name: "Stays", Expr: "b"})}})
	if len(e.Notify) != 1 || e.Notify[0].Labels.Get("alertname") != "Goes" || e.Notify[0].EndedAt == 0 {
		t.Errorf("notified %+v", e.Notify)
	}
	l.Apply(11, start+2*interval, &Record{Edit: stale})
	if s := l.States[l.Rules().Rules[1].ID]; len(l.States) != 2 || s.Alerts[0].FiredAt != start+interval || s.Since <= s.Last {
		t.Errorf("%d rules, and the one that stayed has %+v", len(l.States), s)
	}
}

func TestOnlyTheRecordingRulesThatAnAlertReadsEndItsCorrections(t *testing.T) {
	record := func(name, expr string) rule.Spec { return rule.Spec{Name: name, Expr: expr, Records: true} }
	base, through := record("base", "x"), record("through", "2 * base")
	f := func(expr string, ends bool, recordings ...rule.Spec) {
		t.Helper()
		alerting := rule.Spec{Name: "A", Expr: expr}
		l := loaded(alerting, through, base)
		r := l.Rules().Rules[0]
		l.take(r, "T")
		was := l.States[r.ID].Since
		l.Apply(10, l.Now, &Record{Edit: &Edit{Basis: l.Edited(), Put: file(append([]rule.Spec{alerting}, recordings...)...)}})
		if ended := l.States[r.ID].Since != was; ended != ends {
			t.Errorf("the corrections of %s have ended: %t", expr, ended)
		}
	}
	f("x", false, through, record("base", "y"))
	f("through", false, base, through, record("other", "through"))
	f(`{__name__=~"thr.*"}`, false, through, base, record("other", "y"))
	f("through", true, through, record("base", "y"))
	f("through", true, through)
	f("through", true, through, base, record("base", "y"))
	f(`{__name__=~"thr.*"}`, true, through, record("base", "y"))
	f("x", true, through, base, record("x", "y"))
}

func TestUnknownRulesIsOneAlertAfterTwoMinutes(t *testing.T) {
	l := loaded(rule.Spec{Name: "A"}, rule.Spec{Name: "B"}, rule.Spec{Name: "C"})
	run := func(steps int, outcomes string, cause Cause, count int) {
		t.Helper()
		for range steps {
			for i, r := range l.Rules().Rules {
				l.take(r, outcomes[i:i+1])
			}
		}
		if b := l.UnknownRules(l.Now); b.Cause != cause || b.Count != count {
			t.Errorf("after %d steps of %s: %+v", steps, outcomes, b)
		}
	}
	run(12, "UUF", "", 0)
	run(1, "UUF", Withheld, 2)
	run(100, "URF", Refused, 2)
	run(1, "TFU", "", 0)
	if b := l.UnknownRules(l.Now + interval + UnknownAfter); b.Cause != Stalled || b.Count != 3 {
		t.Errorf("with no decisions: %+v", b)
	}
}

func TestAShorterIntervalIsNotUnknownAtOnce(t *testing.T) {
	const edited = start + 30*60_000
	l, hourly := NewLedger(), file(rule.Spec{Name: "A"})
	hourly["f"].Groups[0].Interval = 3600_000
	l.Apply(1, start, &Record{Edit: &Edit{Put: hourly}})
	l.Apply(2, edited, &Record{Edit: &Edit{Basis: 1, Put: file(rule.Spec{Name: "A"})}})
	if soon, later := l.UnknownRules(edited+UnknownAfter-1), l.UnknownRules(edited+UnknownAfter); soon.Cause != "" || later.Cause != Stalled {
		t.Errorf("%+v, and then %+v", soon, later)
	}
}
