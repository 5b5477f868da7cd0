package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// losing is twenty hosts, of which some die from second 0 until another, or fail their scrapes. The memory of the others fills at second 20.
func losing(lost int, until int64, failing bool) func(int64, func(string, ...any)) {
	return func(second int64, say func(string, ...any)) {
		for i := range 20 {
			if i >= lost || second < 0 || second >= until {
				say("up{instance='h%d'} 1\nok{instance='h%[1]d'} 1\nmemory{instance='h%[1]d'} %d", i, map[bool]int{false: 60, true: 95}[second >= 20])
			} else if failing && second == 0 {
				say("up{instance='h%d'} 0\nok{instance='h%[1]d'} stale\nmemory{instance='h%[1]d'} stale", i)
			} else if failing {
				say("up{instance='h%d'} 0", i)
			}
		}
	}
}

func TestACountOfAlternativesPagesForDeadHosts(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 180, losing(6, 120, false),
		`alert: Any, expr: 'count(up == 0 or ok == 0) > 0'`,
		`alert: Six, expr: 'count(ok == 0 or up == 0) >= 6'`,
		`alert: Seven, expr: 'count(up == 0 or ok == 0) >= 7'`,
		`alert: Fewer, expr: 'count(up == 0 or ok == 0) < 7'`) // It is 6, whatever `ok` is on the dead hosts.
	wantTold(t, told, "firing Any at 30", "firing Six at 30", "firing Fewer at 30", "resolved Any at 120", "resolved Six at 120", "resolved Fewer at 120")
}

// Ten pods with 100 connections each are replaced, one every 5 s, and leave no stale markers. Other rules
// keep the pairing of old and new pods in use, so that it is always under a second old.
func TestAPodThatWasReplacedAMomentAgoChangesNoAlert(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		after int64 // from an old pod's missed turn to a new one's first
		expr  string
		want  []string
	}{
		"the old pod has just been found silent": {-10, `sum(connections) < 1300`, []string{"firing Total "}},
		"the new pod has just begun":             {20, `sum(connections) > 1000`, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t, epoch)
			for now := int64(-299_900); now <= 90_000; now += 100 {
				d.Advance(100 * time.Millisecond)
				for i := int64(0); i < 20 && now%5000 == 0; i++ {
					if second := now / 1000; i < 10 && second < 5*i || i >= 10 && second >= 5*(i-10)+c.after {
						d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("up{instance='p%d'} 1\nconnections{instance='p%[1]d'} 100", i))...)
					}
				}
				if now == -60_000 {
					d.load("f", "groups: [{name: g, interval: 5s, rules: [{alert: Total, expr: '"+c.expr+"'}]}]")
				}
				d.catchUp()
				if now%1000 == -100 || now%1000 == 900 {
					d.whatIf.Replacements(d.readers())
				}
			}
			wantTold(t, d.told, c.want...)
		})
	}
}

func TestTheLastValuesOfDeadHostsDelayNoPageOnAMean(t *testing.T) {
	t.Parallel()
	for _, expr := range []string{`avg(memory) > 90`, `sum(memory) / sum(ok) > 90`, `count(up == 0 or ok == 0) / count(up) > 0.1`, `avg(last_over_time(memory[30s])) > 90`} {
		_, told := watchScript(t, 330, losing(6, 1000, false), `alert: High, expr: '`+expr+`'`)
		if differs(told, "firing High at 30") != nil && differs(told, "firing High at 45") != nil {
			t.Errorf("%s: told %q", expr, told)
		}
	}
}

// The series may say that a host is healthy, or count its open connections, of which each has one. A host whose scrapes fail is unhealthy,
// but may well keep its connection. The samples and the rule are the same in both worlds, so the page that is true in both is sent.
func TestAShareOfHealthyTargetsIsHeldBackLikeALoadPerTarget(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{1, 6} {
		world := func(value func(reached bool) int) (script func(int64, func(string, ...any)), sent *[]string) {
			sent = new([]string)
			return func(second int64, say func(string, ...any)) {
				for i := range 20 {
					reached := i >= lost || second < 0
					text := fmt.Sprintf("up{instance='h%d'} 1\nm{instance='h%[1]d'} %d", i, value(reached))
					if !reached {
						text = fmt.Sprintf("up{instance='h%d'} 0", i)
					}
					if !reached && second == 0 {
						text += fmt.Sprintf("\nm{instance='h%d'} stale", i)
					}
					*sent = append(*sent, text)
					say("%s", text)
				}
			}, sent
		}
		health, ofHealth := world(func(reached bool) int { return map[bool]int{true: 1}[reached] })
		load, ofLoad := world(func(bool) int { return 1 })
		const few = `alert: Few, expr: 'sum(m) / count(up) < 0.97'`
		for _, script := range []func(int64, func(string, ...any)){health, load} {
			d, told := watchScript(t, 120, script, few)
			wantTold(t, told)
			if page := d.ledger.UnknownRules(d.Now()).Alert(""); page.Labels.Get("severity") != "page" || page.Labels.Get("cause") != "withheld" {
				t.Errorf("nobody is paged in its place: %v", page)
			}
		}
		if err := differs(*ofHealth, *ofLoad...); err != nil {
			t.Errorf("the worlds can be told apart: %v", err)
		}
		_, told := watchScript(t, 120, health, few+`, annotations: {vouch_when_partial: fire}`)
		wantTold(t, told, "firing Few at 0")
	}
}
