package ruler

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// What is true or false of a healthy host only while its samples are there. SERIES is a counter, or a rule's result.
var whileSamplesCome = []string{
	`count(present_over_time(SERIES[WINDOW])) > 0`,
	`present_over_time(SERIES[WINDOW])`,
	`count(last_over_time(SERIES[WINDOW])) > 0`,
	`count(SERIES) >= 1`,
	`vector(1) unless on () absent_over_time(SERIES[WINDOW])`,
	`count_over_time(up{depot="a"}[1m]) > 10`,
	`time() - timestamp(up{depot="a"}) < 20`,
	`absent_over_time(SERIES[WINDOW])`,
	`absent(SERIES)`,
	`count(SERIES) < 1 or absent(SERIES)`,
}

// The oracle is the same host with no trouble, for which each alert fires at once and for good, or never.
func FuzzNoTroubleOfTheClusterChangesAHealthyHostsAlerts(f *testing.F) {
	for seed := range uint64(len(troubles)) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		name := slices.Sorted(maps.Keys(troubles))[seed%uint64(len(troubles))]
		rules := []string{`record: rate1, expr: 'rate(requests[30s])'`, `record: rate2, expr: 'sum by (depot) (rate1)'`}
		for _, expr := range whileSamplesCome {
			for _, series := range []string{"requests", "rate1", "rate2"} {
				spelt := strings.NewReplacer("SERIES", series, "WINDOW", fmt.Sprint(10+5*rng.IntN(10), "s")).Replace(expr)
				rules = append(rules, fmt.Sprintf("alert: A%d, for: %ds, expr: '%s'", len(rules), []int{0, 0, 10, 120}[rng.IntN(4)], spelt))
			}
		}
		t.Parallel()
		const from, to = 100, 190
		run := func(troubled bool) map[string]string {
			s := &story{desk: newDesk(t, epoch)}
			host := crossedHost{name: "a", instance: "a", origin: troubledOrigin, sent: -20}
			for s.second < to+50 {
				if s.second == 70 {
					s.load("rules", "groups: [{name: g, interval: 5s, rules: [{"+strings.Join(rules, "}, {")+"}]}]")
				}
				s.until(s.second+5, 5, hostUp)
				s.Limits.HeldUp = ""
				if troubled && s.second >= from && s.second < to {
					troubles[name].during(s, s.second-from)
				} else {
					host.push(s)
				}
			}
			histories := map[string]string{} // by rule
			for _, told := range s.told {
				histories[strings.Fields(told)[1]] += told + "; "
			}
			for _, r := range s.rules.Load().Alerting {
				for _, a := range s.state(r.ID).Alerts {
					histories[r.Name] += fmt.Sprint("active since ", a.ActiveAt-epoch)
				}
			}
			return histories
		}
		got, want := run(true), run(false)
		for i, rule := range rules {
			key := fmt.Sprint("A", i)
			// A `for` is paused while its alert is unknown, so a long one may not have passed yet.
			if isLate := strings.Contains(rule, "for: 120s") && strings.HasSuffix(want[key], got[key]); got[key] != want[key] && !(isLate && got[key] != "") {
				t.Errorf("seed %d, %s: %s\ngot  %s\nwant %s", seed, name, rule, got[key], want[key])
			}
		}
	})
}

// No reading has such a host as it was, for one of the reasons that the rules stand for. Nothing has been heard of it, so nothing resolves.
func FuzzADarkHostsAlertStaysWhereItsReadingCannotBeMade(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		window := fmt.Sprint(61+rng.IntN(4), "m")
		s := newStory(t, `record: unused, expr: x`)
		s.load("slow", strings.ReplaceAll(`groups: [{name: g, interval: 1m, rules: [
  {record: r, expr: warm}, {record: long, expr: 'min_over_time(r[WINDOW])'}, {record: kept, expr: 'warm or (kept > 100)'},
  {alert: Window, expr: 'max by (depot) (avg_over_time(r[WINDOW])) > 5'},
  {alert: Subquery, expr: 'min_over_time((r * 1)[WINDOW:1m]) > 5'},
  {alert: Nested, expr: 'long > 5'},
  {alert: Cycle, expr: 'kept > 5'},
  {alert: Join, expr: 'warm > 5 or warm * on (node) group_left leader > 100'}]}]`, "WINDOW", window))
		for s.second < 180 {
			s.until(s.second+5, 5, hostUp+strings.ReplaceAll("\nup{} 1\nwarm{} 9\nleader{} 1", "{", `{instance="dark",depot="e",node="n"`))
		}
		for s.second < 5200 {
			s.second += 10
			s.Advance(10 * time.Second)
			s.Push(querytest.Series(t, s.Now(), 0, hostUp+"\n"+`leader{instance="h",depot="d",node="n"} 1`)...)
			s.catchUp()
			if len(s.told) > 5 {
				t.Fatalf("seed %d: by %d s it has told %q", seed, s.second, s.told)
			}
		}
		if len(s.told) < 5 || slices.ContainsFunc(s.told, func(told string) bool { return strings.HasPrefix(told, "resolved") }) {
			t.Errorf("seed %d: told %q", seed, s.told)
		}
	})
}
