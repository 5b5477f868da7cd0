package ruler

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// withSlowQueries gives five rulers so many rules that always fire. Each query of a rule calls delay with its server's name.
func withSlowQueries(t *testing.T, rules int, interval string, delay func(server string), story func(t *testing.T, all []*wiredRuler)) {
	file := fmt.Appendf(nil, "groups:\n- name: g\n  interval: %s\n  rules:\n", interval)
	for i := range rules {
		file = fmt.Appendf(file, "  - {alert: A%d, expr: sum(x) or vector(1)}\n", i)
	}
	members := func(string) []string { return []string{"a", "b", "c", "d", "e"} }
	withChangingMembers(t, members, func(t *testing.T, all []*wiredRuler) {
		must(0, all[0].Put(t.Context(), "f", file))
		story(t, all)
	}, func(cfg *Config) {
		name := cfg.Name
		cfg.Engine = querytest.New(t, 1, time.Now().Add(time.Hour).UnixMilli()).Engine
		cfg.Awake = func(context.Context, time.Duration) time.Time {
			delay(name)
			return time.Time{}
		}
	})
}

// longestUndecided is the age of the oldest step that a rule stands at.
func longestUndecided(r *Ruler) (age time.Duration) {
	for _, s := range r.Ledger().States {
		age = max(age, millis(r.now()-s.Last))
	}
	return age
}

func TestTheRulesOfAServerWhoseReadsHangAreStillDecided(t *testing.T) {
	for _, sick := range []string{"a", "ab"} {
		t.Run(sick, func(t *testing.T) {
			const rules, interval = 100, 5 * time.Second
			var hanging atomic.Bool
			var queries atomic.Int64
			withSlowQueries(t, rules, interval.String(), func(server string) {
				queries.Add(1)
				for hanging.Load() && strings.Contains(sick, server) { // No deadline ends a read of a file.
					time.Sleep(time.Second)
				}
			}, func(t *testing.T, all []*wiredRuler) {
				defer hanging.Store(false)
				perMinute := func() int64 {
					before := queries.Load()
					time.Sleep(time.Minute)
					return queries.Load() - before
				}
				time.Sleep(20 * time.Second)
				usual := perMinute()
				hanging.Store(true)
				for range 200 {
					time.Sleep(time.Second)
					if age := longestUndecided(all[4].Ruler); age > time.Duration(len(sick))*30*time.Second+2*interval {
						t.Fatalf("a rule has not been decided for %s", age)
					}
				}
				hanging.Store(false)
				time.Sleep(20 * time.Second)
				if got, age := perMinute(), longestUndecided(all[4].Ruler); got > usual || age > interval+time.Second {
					t.Errorf("with all servers well again, there are %d queries a minute in place of %d, and a rule is %s behind", got, usual, age)
				}
				for _, s := range all[4].Ledger().States {
					if len(s.Alerts) != 1 || s.Alerts[0].TrueSince != s.Since+interval.Milliseconds() || s.Alerts[0].Paused != 0 {
						t.Fatalf("an alert was interrupted: %+v", s)
					}
				}
			})
		})
	}
}

func TestServersThatAreAllOverloadedKeepToTheirOwnRules(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // With two workers each, a rule waits some 100 s for its turn.
	var slow atomic.Bool
	withSlowQueries(t, 100, "5s", func(string) {
		if slow.Load() {
			time.Sleep(10 * time.Second)
		}
	}, func(t *testing.T, all []*wiredRuler) {
		defer slow.Store(false)
		time.Sleep(10 * time.Second)
		slow.Store(true)
		began := all[0].now()
		time.Sleep(5 * time.Minute)
		for _, w := range all {
			if w.stoodIn.Load() != nil {
				t.Errorf("%s has taken on another's rule while its own wait", w.cfg.Name)
			}
		}
		for _, s := range all[0].Ledger().States {
			if s.Last <= began {
				t.Fatalf("a rule has had no turn: %+v", s)
			}
		}
	})
}
