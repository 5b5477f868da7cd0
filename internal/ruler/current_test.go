package ruler

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/certificate"
	"vouch/internal/clock"
	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/query/querytest"
	"vouch/internal/query/unconfirmed"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/wire/refusal"
)

// A sharedLog keeps streams in memory.
type sharedLog struct {
	mu      sync.Mutex
	streams map[string][]shardlog.Entry
}

// A wiredRuler has a line to the log and one to its peers, and either can be cut.
type wiredRuler struct {
	*Ruler
	log     *sharedLog
	logless atomic.Bool
	side    atomic.Int32 // it hears the peers that are on the same
}

func (w *wiredRuler) Append(ctx context.Context, stream string, data []byte) (uint64, error) {
	for w.logless.Load() {
		if !pause.For(ctx, 10*time.Millisecond) {
			return 0, ctx.Err()
		}
	}
	w.log.mu.Lock()
	defer w.log.mu.Unlock()
	e := shardlog.Entry{Position: uint64(len(w.log.streams[stream]) + 1), Data: data}
	w.log.streams[stream] = append(w.log.streams[stream], e)
	return e.Position, nil
}

func (w *wiredRuler) Read(ctx context.Context, stream string, from uint64) ([]shardlog.Entry, error) {
	for pause.For(ctx, 10*time.Millisecond) {
		w.log.mu.Lock()
		entries := w.log.streams[stream][from-1:]
		w.log.mu.Unlock()
		if len(entries) > 0 && !w.logless.Load() {
			return entries, nil
		}
	}
	return nil, ctx.Err()
}

func (*wiredRuler) First(context.Context, string) (uint64, error) { return 1, nil }
func (*wiredRuler) Trim(context.Context, string, uint64) error    { return nil }

// withWiredRulers gives a story five rulers, in simulated time.
func withWiredRulers(t *testing.T, story func(t *testing.T, all []*wiredRuler)) {
	withChangingMembers(t, func(string) []string { return []string{"a", "b", "c", "d", "e"} }, story)
}

// withChangingMembers does the same, and asks members whom each of the five takes for the cluster's.
func withChangingMembers(t *testing.T, members func(of string) []string, story func(t *testing.T, all []*wiredRuler), configure ...func(*Config)) {
	// The compressors make channels on their first use, which must not belong to the simulation.
	must(0, errors.Join(statelog.Decode(statelog.Encode(0), new(int)), statelog.Decode(statelog.EncodeQuickly(0), new(int))))
	synctest.Test(t, func(t *testing.T) {
		names, log, silent := []string{"a", "b", "c", "d", "e"}, &sharedLog{streams: map[string][]shardlog.Entry{}}, slog.New(slog.DiscardHandler)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var all []*wiredRuler
		for i, name := range names {
			w := &wiredRuler{log: log}
			c := control.New(control.Config{Log: w, ProducerLabel: querytest.Label, OnPlan: func(*plan.Plan) {}, Logger: silent})
			cfg := Config{
				Name: name, Members: func() []string { return members(name) }, Log: w, Control: c, ArchiveFiles: alone(t),
				Peers: func() []string { return slices.Delete(slices.Clone(names), i, i+1) }, Ask: func(string) {},
				Engine: querytest.New(t, 1, time.Now().UnixMilli()).Engine, Options: query.Defaults(),
				Able: func() bool { return true }, Registry: prometheus.NewRegistry(), Logger: silent,
			}
			for _, change := range configure {
				change(&cfg)
			}
			w.Ruler = must(New(cfg))
			running.Go(func() { c.Run(ctx) })
			running.Go(func() { w.Run(ctx) })
			all = append(all, w)
		}
		running.Go(func() {
			for pause.For(ctx, 250*time.Millisecond) {
				for _, w := range all {
					for _, peer := range all {
						if edited := peer.Edited(); edited != nil && peer != w && peer.side.Load() == w.side.Load() {
							w.Hear(peer.cfg.Name, *edited, time.Now())
						}
					}
				}
			}
		})
		time.Sleep(time.Second)
		story(t, all)
	})
}

const recordsTotal = "groups: [{name: g, rules: [{record: total, expr: sum(x)}]}]"

// knowsTotal says whether a ruler has the name, or why it will not say.
func (w *wiredRuler) knowsTotal(ctx context.Context) (bool, error) {
	rules, err := w.Recordings(ctx, 0)
	return err == nil && slices.Contains(rules.Book().Names(), "total"), err
}

func TestNoServerAnswersByRulesThatAnAcknowledgedEditHasReplaced(t *testing.T) {
	for name, side := range map[string]int32{"two are behind": 0, "two are cut off together": 1} {
		t.Run(name, func(t *testing.T) {
			withWiredRulers(t, func(t *testing.T, all []*wiredRuler) {
				for _, w := range all[3:] {
					w.logless.Store(true)
					w.side.Store(side)
				}
				must(0, all[0].Put(t.Context(), "f", []byte(recordsTotal)))
				for i, w := range slices.Backward(all) {
					knows, err := w.knowsTotal(t.Context())
					if refused, ok := errors.AsType[*refusal.Error](err); !knows && (i < 3 || !ok || refused.Reason != refusal.Unavailable) {
						t.Errorf("%s goes by the old rules, with the error %v", w.cfg.Name, err)
					}
				}
				lost := all[4]
				ctx, doubt := unconfirmed.Allow(t.Context())
				if _, err := lost.knowsTotal(ctx); err != nil || doubt.Warning() == "" {
					t.Errorf("an unconfirmed read gets %v, and the warning %q", err, doubt.Warning())
				}
				if _, err := lost.cfg.Engine.Query(t.Context(), query.Request{Expr: "1+1", Options: query.Defaults()}); err != nil {
					t.Errorf("a query that reads no series gets %v", err)
				}
				lost.logless.Store(false)
				time.Sleep(100 * time.Millisecond)
				if knows, err := lost.knowsTotal(t.Context()); !knows {
					t.Errorf("with the log back, it still lacks the rule: %v", err)
				}
			})
		})
	}
}

func TestAnEditThatAMajorityLacksIsNotAcknowledged(t *testing.T) {
	withWiredRulers(t, func(t *testing.T, all []*wiredRuler) {
		for _, w := range all[2:] { // They keep each other's leases alive.
			w.logless.Store(true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), editTimeout)
		defer cancel()
		if err := all[0].Put(ctx, "f", []byte(recordsTotal)); err == nil || !strings.Contains(err.Error(), "[c d e]") {
			t.Errorf("got %v", err)
		}
	})
}

func TestQueriesDoNotNeedTheAlertsLogWhileMostServersAreInTouch(t *testing.T) {
	withWiredRulers(t, func(t *testing.T, all []*wiredRuler) {
		began := time.Now()
		must(0, all[0].Put(t.Context(), "f", []byte(recordsTotal)))
		if took := time.Since(began); took >= rulesTerm {
			t.Errorf("an edit that all servers have took %v", took)
		}
		for i, w := range all {
			w.logless.Store(true)
			w.side.Store(int32(i / 3))
		}
		time.Sleep(time.Minute)
		began = time.Now()
		if knows, err := all[0].knowsTotal(t.Context()); !knows {
			t.Errorf("one of three gets %v", err)
		}
		if _, err := all[4].knowsTotal(t.Context()); err == nil || time.Since(began) > 0 {
			t.Errorf("one of two gets %v, after %v", err, time.Since(began))
		}
	})
}

// Of four servers, c and d are cut off together, and do not hear that the members have changed.
func TestHalfOfTheServersLoseTheirLeaseIfTheMembersChange(t *testing.T) {
	for _, later := range []string{"abcde", "abce"} {
		for _, wait := range []time.Duration{0, time.Minute} {
			var changed, healed atomic.Bool
			members := func(of string) []string {
				if healed.Load() || changed.Load() && of != "c" && of != "d" {
					return strings.Split(later, "")
				}
				return []string{"a", "b", "c", "d"}
			}
			withChangingMembers(t, members, func(t *testing.T, all []*wiredRuler) {
				cutOff := func(side int32, rulers ...*wiredRuler) {
					for _, w := range rulers {
						w.logless.Store(side != 0)
						w.side.Store(side)
					}
				}
				put := func(content string) error {
					ctx, cancel := context.WithTimeout(t.Context(), editTimeout)
					defer cancel()
					return all[0].Put(ctx, "f", []byte(content))
				}
				cutOff(1, all[2:4]...)
				changed.Store(true)
				time.Sleep(wait)
				acknowledged := put(recordsTotal) == nil
				time.Sleep(time.Minute)
				if knows, err := all[2].knowsTotal(t.Context()); acknowledged && !knows && err == nil {
					t.Errorf("among %s, c answers by the old rules a minute after the edit was acknowledged", later)
				}

				// Once they have heard, the old list no longer counts.
				healed.Store(true)
				cutOff(0, all...)
				time.Sleep(time.Minute)
				cutOff(1, all[2:4]...)
				if err := put("groups: []"); err != nil {
					t.Errorf("among %s: %v", later, err)
				}
				if knows, err := all[2].knowsTotal(t.Context()); knows {
					t.Errorf("among %s, c still has the rule, with the error %v", later, err)
				}
			})
		}
	}
}

// No majority of the old members is left to hear that they have changed.
func TestRulesCanBeEditedOnceMostServersHaveBeenGivenUp(t *testing.T) {
	var recovered atomic.Bool
	members := func(string) []string {
		if recovered.Load() {
			return []string{"a", "b"}
		}
		return []string{"a", "b", "c", "d", "e"}
	}
	withChangingMembers(t, members, func(t *testing.T, all []*wiredRuler) {
		for _, w := range all[2:] {
			w.logless.Store(true)
			w.side.Store(1)
		}
		recovered.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), editTimeout)
		defer cancel()
		must(0, all[0].Put(ctx, "f", []byte(recordsTotal)))
	}, peersAmong(members))
}

func TestFilesThatChangeOnAServerThatIsCutOffTakeNoRulesBack(t *testing.T) {
	dir := t.TempDir()
	write := func(name string, servers ...string) {
		for _, server := range servers {
			must(0, os.MkdirAll(filepath.Join(dir, server), 0o700))
			must(0, os.WriteFile(filepath.Join(dir, server, "f.yml"), []byte(strings.Replace(recordsTotal, "total", name, 1)), 0o600))
		}
		time.Sleep(2 * editTimeout)
	}
	names := []string{"a", "b", "c", "d", "e"}
	withChangingMembers(t, func(string) []string { return names }, func(t *testing.T, all []*wiredRuler) {
		want := func(name string) {
			t.Helper()
			time.Sleep(2 * editTimeout)
			if got := all[0].KnownRecordings().Book().Names(); !slices.Equal(got, []string{name}) {
				t.Errorf("the rules are %v, and not %s", got, name)
			}
		}
		cutOff := func(side int32) {
			all[4].logless.Store(side != 0)
			all[4].side.Store(side)
		}
		write("first", names...)
		cutOff(1)
		write("second", names...)
		write("third", names[:4]...)
		cutOff(0)
		want("third")

		cutOff(1)
		write("fourth", "e") // The cluster has never had these, so they are news.
		cutOff(0)
		want("fourth")
	}, func(cfg *Config) { cfg.Files = []string{filepath.Join(dir, cfg.Name, "*.yml")} })
}

func TestALeaseOnTheRulesEndsWithAPauseThatOnlyOthersCanSee(t *testing.T) {
	withWiredRulers(t, func(t *testing.T, all []*wiredRuler) {
		woken := all[0]
		woken.logless.Store(true)
		woken.side.Store(1)
		time.Sleep(rulesTerm / 5)
		woken.cfg.Awake = func(context.Context, time.Duration) time.Time { return time.Now() }
		if _, err := woken.knowsTotal(t.Context()); err == nil {
			t.Error("it goes by a lease from before the pause")
		}
	})
}

// e has a line to the log and to its peers, but they have yet to hear that it has joined.
func TestAServerThatIsJoiningDoesNotAnswerByTheOldRules(t *testing.T) {
	founders := []string{"a", "b", "c", "d"}
	withChangingMembers(t, func(string) []string { return founders }, func(t *testing.T, all []*wiredRuler) {
		joiner := all[4]
		if _, err := joiner.knowsTotal(t.Context()); err != nil {
			t.Fatal(err)
		}
		joiner.logless.Store(true)
		must(0, all[0].Put(t.Context(), "f", []byte(recordsTotal)))
		if knows, err := joiner.knowsTotal(t.Context()); !knows && err == nil {
			t.Error("it answers by the old rules")
		}
		joiner.logless.Store(false)
		time.Sleep(2 * rulesTerm)
		if knows, err := joiner.knowsTotal(t.Context()); !knows {
			t.Errorf("with the log back, it lacks the rule: %v", err)
		}
	}, peersAmong(func(string) []string { return founders }))
}

// The ledger is that of a backup, and lists servers that have gone. One of the new ones is down.
func TestRulesCanBeEditedAfterARestoreOntoOtherServers(t *testing.T) {
	var restored atomic.Bool
	members := func(string) []string {
		if restored.Load() {
			return []string{"a", "b", "c"}
		}
		return []string{"d", "e"}
	}
	withChangingMembers(t, members, func(t *testing.T, all []*wiredRuler) {
		for _, w := range all[2:] {
			w.logless.Store(true)
			w.side.Store(1)
		}
		restored.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), editTimeout)
		defer cancel()
		must(0, all[0].Put(ctx, "f", []byte(recordsTotal)))
	}, peersAmong(members))
}

// peersAmong has each ruler know of no servers but the members.
func peersAmong(members func(of string) []string) func(*Config) {
	return func(cfg *Config) {
		name := cfg.Name
		cfg.Peers = func() []string {
			return slices.DeleteFunc(slices.Clone(members(name)), func(other string) bool { return other == name })
		}
	}
}

func TestRulesThatAreReadyTogetherWaitForOneEcho(t *testing.T) {
	d, _ := watchPods(t, six("p", func(int, *pod) {}), 75, `alert: Drop, expr: 'sum(rate(requests_total[1m])) < 57'`)
	r, state := d.named("Drop")
	earlier := *state
	earlier.Last -= r.Group.Interval // So that the last step is decided again.
	d.ledger.States[r.ID] = &earlier
	d.cfg.Clock = clock.NewCollector(func() (_, _ time.Duration) { return millis(d.Now()), 0 })
	s := d.slot(r)
	s.dispatched = time.Now().Add(-time.Second)
	var asked []time.Time
	d.cfg.Awake = func(ctx context.Context, _ time.Duration) time.Time {
		asked = append(asked, lease.Asked(ctx))
		return time.Time{}
	}
	d.evaluate(t.Context(), s, certificate.Summary)
	if len(asked) == 0 || slices.ContainsFunc(asked, s.dispatched.Before) {
		t.Errorf("it was ready at %v, and wants echoes from after %v", s.dispatched, asked)
	}
}
