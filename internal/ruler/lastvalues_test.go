package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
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
		`alert: Fewer, expr: 'count(up == 0 or ok == 0) < 7'`) // The dead may be why it is so low.
	wantTold(t, told, "firing Any at 30", "firing Six at 30", "resolved Any at 120", "resolved Six at 120")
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
					d.Engine.Replacements(d.readers())
				}
			}
			wantTold(t, d.told, c.want...)
		})
	}
}

func TestTheLastValuesOfDeadHostsDelayNoPageOnAMean(t *testing.T) {
	t.Parallel()
	for expr, known := range map[string]bool{
		`avg(memory) > 90`:                            true,
		`sum(memory) / sum(ok) > 90`:                  true,
		`count(up == 0 or ok == 0) / count(up) > 0.1`: true,
		`avg(last_over_time(memory[30s])) > 90`:       false,
	} {
		_, told := watchScript(t, 330, losing(6, 1000, false), `alert: High, expr: '`+expr+`'`)
		if !known {
			wantTold(t, told, "firing High at 45")
			continue
		}
		var at int
		if _, err := fmt.Sscanf(fmt.Sprint(told), "[firing High at %d]", &at); err != nil {
			t.Fatalf("%s: told %q", expr, told)
		}
		var late error
		if at > 45 {
			late = fmt.Errorf("%s pages at second %d", expr, at)
		}
		testkit.KnownIssue(t, "dead-hosts-delay-a-page-on-a-mean", late)
	}
}

func TestAShareOfHealthyTargetsPagesForFailingScrapes(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{1, 6} {
		d, told := watchScript(t, 120, losing(lost, 1000, true), `alert: Few, expr: 'sum(ok) / count(up) < 0.97'`)
		if page := d.ledger.UnknownRules(d.Now()).Alert(""); len(told) == 0 && page.Labels.Get("severity") != "page" {
			t.Errorf("nobody is paged in its place: %v", page)
		}
		testkit.KnownIssue(t, "a-share-of-healthy-targets-is-held-back", differs(told, "firing Few at 45"))

		_, told = watchScript(t, 120, losing(lost, 1000, true), `alert: Few, expr: 'sum(ok) / count(up) < 0.97', annotations: {vouch_when_partial: fire}`)
		wantTold(t, told, "firing Few at 0")
	}
}
