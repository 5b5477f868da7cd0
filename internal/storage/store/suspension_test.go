package store

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/clock"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/contact"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/storage/store/uptime"
	"vouch/tools/testkit"
)

func TestANodeThatWasSuspendedNeedsANewTick(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	nodes[0].readers()
	for _, n := range nodes[1:] { // The lease of the first has seconds to run, and no later tick can come back.
		n.stop()
		must(t, n.cfg.Log.Close())
	}
	s, woke := nodes[0].store.Load(), now()
	s.suspensions.Gain(10 * time.Second)
	if after := s.contacts.TickAfter(now()); after < woke {
		t.Errorf("a tick from %v before it woke gives a lease", woke-after)
	}
	wantUnavailable(t, nodes[0])
}

func TestAWokenServerTakesNothingUntilItKnowsTheTime(t *testing.T) {
	var slept time.Duration
	source := func() (wall, monotonic time.Duration) { return time.Hour + slept + now(), now() }
	c := clock.NewServer("a", source)
	poll := func() {
		at := (time.Hour + slept + now()).Milliseconds()
		c.Hear("b", clock.Reading{Wall: at, Time: at}, 0)
		c.Steer(3)
	}
	s := &Store{cfg: Config{Clock: c}, suspensions: contact.NewSuspensions(source)}
	poll()
	slept = time.Hour
	if s.checkClock() == nil {
		t.Error("it would refuse timely samples as an hour ahead, and call an hour-old answer fresh")
	}
	testkit.Within(timeout)(t, "it has the time from a peer", func() bool { poll(); return s.checkClock() == nil })
}

func TestNotKnowingTheTimeIsSaidThoughAnotherShardIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(uptime.Time(0)) + time.Hour) // The fake clock begins before ours.
		source := func() (wall, monotonic time.Duration) { return now(), now() }
		s := &Store{cfg: Config{Name: "a", BarrierReads: true, Clock: clock.NewServer("a", source)}, suspensions: contact.NewSuspensions(source)}
		s.contacts = contact.New(contact.Config{Name: "a", BarrierReads: true}, s.suspensions)
		s.handles = []*handle{{store: s, replica: &replica{writer: new(logwriter.Writer)}}}
		s.readers.Store(&[]shard.Reader{nil})
		if readers, doubt, err := s.ShardsFor(t.Context(), shard.Need{Unconfirmed: true}); err != nil || readers[0] != shard.Omitted || !strings.Contains(doubt, "time") {
			t.Errorf("its doubt is %q: %v", doubt, err)
		}
	})
}

// To a node whose clocks have all stood still, its last tick and the last heartbeats are as young as they are here.
func TestANodeThatNoPeerAnswersTrustsNoLease(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	nodes[0].readers()
	for _, n := range nodes[1:] {
		must(t, n.cfg.Log.Close())
	}
	wantUnavailable(t, nodes[0])
	if asked := time.Now(); nodes[0].store.Load().Awake(t.Context(), lease.Silence).Before(asked) {
		t.Error("it would go by its old lease on the rules")
	}
}

func TestOneEchoDoesForAllOfAQuery(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	s := nodes[0].store.Load()
	var request context.Context
	need := shard.Need{All: true}
	testkit.Within(time.Minute)(t, "the shards are confirmed", func() bool {
		request = lease.AskedAt(t.Context(), time.Now())
		_, _, err := s.ShardsFor(request, need)
		return err == nil
	})
	hurried, cancel := context.WithCancel(request)
	cancel()
	if _, _, err := s.ShardsFor(hurried, need); err != nil {
		t.Errorf("it would wait for another echo: %v", err)
	}
}

func TestAServerWhoseClocksHaveBothStoodStillLearnsThatFromTheLog(t *testing.T) {
	t.Parallel()
	var paused atomic.Int64 // What the first has missed.
	nodes := startCluster(t, 3, func(cfg *Config) {
		machine := clock.Machine()
		cfg.Clock = clock.NewCollector(func() (wall, monotonic time.Duration) {
			wall, monotonic = machine()
			if cfg.Name != "a" {
				return wall + time.Duration(paused.Load()), monotonic + time.Duration(paused.Load())
			}
			return wall, monotonic
		})
	})
	nodes[0].readers()
	paused.Store(int64(time.Hour))
	eventually(t, "it does not take an hour ago for now", func() bool {
		_, err := nodes[0].store.Load().Shards(t.Context())
		return err != nil && strings.Contains(err.Error(), "does not know the time")
	})
	nodes[1].readers()
}
