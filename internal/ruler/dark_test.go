package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// hotThenDark has a host get hot just before it falls silent, at the second 180.
func (s *story) hotThenDark(others string) {
	for s.second < 180 {
		x, errors := 1, int64(0)
		if s.second >= 160 {
			x = 9
		}
		if s.second >= 140 {
			errors = 50
		}
		s.until(s.second+5, 5, others+strings.ReplaceAll(fmt.Sprintf("\nup{} 1\nx{} %d\nwarm{} 9\nerrors{} %d\nfree{} %d\nuname{,node=\"n\"} 1", x, errors, 300-s.second), "{", `{instance="dark",depot="e"`))
	}
}

// resolved returns the names of the alerts that have, in order.
func (s *story) resolved() (names []string) {
	for _, page := range s.heard {
		if words := strings.Fields(page); words[0] == "resolved" {
			names = append(names, words[1])
		}
	}
	slices.Sort(names)
	return names
}

func TestADarkHostsAlertEndsOnceAnEditMakesItFalse(t *testing.T) {
	rules := []string{`alert: Raised, expr: x > 5`, `alert: Lowered, expr: x > 6`, `record: r, expr: x * 1`, `alert: Recorded, expr: r > 7`}
	edit := strings.NewReplacer("> 5", "> 50", "> 6", "> 2", "* 1", "* 0")
	for name, when := range map[string]int64{"before it is presumed down": 400, "after": 1100} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, rules...)
			s.hotThenDark(hostUp)
			s.until(when, 5, hostUp)
			wantTold(t, s.resolved())
			s.load("rules", edit.Replace("groups: [{name: g, interval: 5s, rules: [{"+strings.Join(rules, "}, {")+"}]}]"))
			s.until(1120, 5, hostUp)
			wantTold(t, s.resolved(), "Raised", "Recorded")
		})
	}
}

func TestADarkHostsAlertEndsOnceItsGateCloses(t *testing.T) {
	s := newStory(t, `alert: And, expr: x > 5 and on () gate == 1`, `alert: Limit, expr: sum by (depot) (x) > scalar(gate)`,
		`record: r, expr: x unless on () gate > 1`, `alert: Recorded, expr: r > 5`, fmt.Sprint(`alert: Time, expr: x > 5 and on () vector(time()) < `, epoch/1000+1110))
	const gate = hostUp + "\n" + `gate{instance="h",depot="d"} `
	s.hotThenDark(gate + "1")
	s.until(1100, 5, gate+"1")
	wantTold(t, s.resolved())
	s.until(1120, 5, gate+"10")
	wantTold(t, s.resolved(), "And", "Limit", "Recorded", "Time")
}

func TestADarkHostsAlertStaysWhileNothingElseChanges(t *testing.T) {
	for _, expr := range []string{`increase(errors[1m]) > 0`, `predict_linear(free[1m], 200) < 0`, `x * on (instance) group_left (node) uname > 5`,
		`max by (depot) (x) > 5`, `increase(r[1m]) > 0`, `slow > 5`, `max_over_time((x * 1)[1m:10s]) > 5`} {
		t.Run(expr, func(t *testing.T) {
			s := newStory(t, `record: r, expr: sum by (depot) (errors)`, "alert: Hot, expr: '"+expr+"'")
			s.load("slow", `groups: [{name: g, interval: 20s, rules: [{record: slow, expr: x}]}]`)
			s.hotThenDark(hostUp)
			s.until(1180, 5, hostUp)
			if len(s.heard) != 1 {
				t.Errorf("told %q", s.heard)
			}
		})
	}
}

func TestAWindowOfHoursOverARecordedNameKeepsADarkHostsAlert(t *testing.T) {
	s := newStory(t, hostDown)
	s.load("slow", `groups: [{name: g, interval: 1m, rules: [{record: r, expr: warm}, {alert: Hot, expr: 'min_over_time(r[61m]) > 5'}]}]`)
	s.hotThenDark(hostUp)
	s.until(5000, 5, hostUp)
	if err := s.unless("resolved Hot", false); err != nil {
		t.Error(err)
	}
}

// aheadThenDark has a host whose clock is a minute ahead fall silent, until it is presumed down.
func (s *story) aheadThenDark() {
	for s.second < 60 {
		s.until(s.second+5, 5, hostUp+strings.ReplaceAll(fmt.Sprint("\nup{} 1\nclock{} ", epoch/1000+s.second+60), "{", `{instance="dark",depot="e"`))
	}
	s.until(1000, 5, hostUp)
}

func TestADarkHostsAlertAboutItsClockStays(t *testing.T) {
	s := newStory(t, `alert: Stamp, expr: clock - timestamp(clock) > 5`, `alert: Time, expr: clock > time() + 5`,
		`record: skew, expr: clock - time()`, `alert: Skew, expr: skew > 5`, `record: at, expr: timestamp(clock)`, `alert: At, expr: clock - at > 5`)
	s.aheadThenDark()
	if len(s.heard) != 4 || len(s.resolved()) > 0 {
		t.Errorf("told %q", s.heard)
	}
}

func TestADarkHostsAlertAboutItsClockOutlastsAnEdit(t *testing.T) {
	s := newStory(t, `alert: Skew, expr: clock - timestamp(clock) > 5`)
	s.aheadThenDark()
	s.load("rules", `groups: [{name: g, interval: 5s, rules: [{alert: Skew, expr: clock - timestamp(clock) > 500}]}]`)
	s.until(1020, 5, hostUp)
	wantTold(t, s.heard, "firing Skew edark at 5")
}
