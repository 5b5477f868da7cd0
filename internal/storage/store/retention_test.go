package store

import (
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"vouch/internal/storage/rawstore"
)

const (
	oneDay  = 24 * time.Hour
	oneYear = 365 * oneDay
)

func TestOnlyAnOperatorShortensTheRetention(t *testing.T) {
	given := func(age time.Duration) *retentionFlags { return &retentionFlags{Age: age} }
	forgot, joined := &retentionFlags{Age: oneDay, AgeFrom: Defaulted}, &retentionFlags{Age: time.Hour, AgeFrom: Inherited, Joined: true}
	f := func(name string, had, want time.Duration, members ...*retentionFlags) {
		if got, _ := (&retention{age: had}).decide(members); got != want {
			t.Errorf("%s: it went from %s to %s, want %s", name, had, got, want)
		}
	}
	f("a forgotten flag", oneYear, oneYear, forgot)
	f("one founder without the flag", oneYear, oneYear, given(oneDay), forgot)
	f("a member that is away", oneYear, oneYear, given(oneDay), nil)
	f("halfway through a restart", oneYear, oneYear, given(oneDay), given(oneYear))
	f("only joined servers are left", oneYear, oneYear, joined, joined)
	f("raised on one", time.Hour, oneYear, joined, nil, given(oneYear))
	f("raised to for ever", oneDay, 0, given(0), given(oneDay))
	f("lowered on every founder", 0, oneDay, given(oneDay), given(oneDay), joined)
	own := &retentionFlags{Age: oneDay, Joined: true}
	f("one joined server's flag, once the founders are gone", oneYear, oneYear, own, joined, joined)
	f("lowered on every server, once the founders are gone", oneYear, oneDay, own, own)
	f("lowered on the last founder too", oneYear, oneDay, own, joined, given(oneDay))
}

func TestOneJoinedServersLimitOnSizeDoesNotLowerTheOthers(t *testing.T) {
	small := &retentionFlags{Bytes: 5, Joined: true}
	for inherited, want := range map[int64]int64{0: 0, 1: 5, 9: 9} {
		joined := &retentionFlags{Bytes: inherited, BytesFrom: Inherited, Joined: true}
		if got := joined.bytesAmong([]*retentionFlags{joined, small}); got != want {
			t.Errorf("having inherited %d, its limit is %d, want %d", inherited, got, want)
		}
	}
}

func TestTheFoundersLastLimitOnSizeOutlivesThem(t *testing.T) {
	join := func() *Store {
		s := &Store{cfg: Config{Dir: t.TempDir(), RetentionBytes: 1, RetentionBytesFrom: Inherited, Joined: true}}
		s.sizeLimit.load(&s.cfg)
		return s
	}
	f := func(when string, s *Store, want int64, others ...*retentionFlags) {
		if got := s.sizeLimit.among(append([]*retentionFlags{s.retentionFlags()}, others...), s.cfg.Dir); got != want {
			t.Errorf("%s, the limit is %d, want %d", when, got, want)
		}
	}
	s := join()
	f("once a founder has raised it", s, 9, &retentionFlags{Bytes: 9})
	f("once that has gone", s, 9)
	s.sizeLimit.load(&s.cfg)
	f("after a restart", s, 9)
	f("on a server that has missed all that", join(), 9, s.retentionFlags())
	f("until that has heard of it", join(), 0, nil, &retentionFlags{Bytes: 5, Joined: true})
}

func TestAServerThatJoinedGoesByTheFoundersLimitOnSize(t *testing.T) {
	joined := &retentionFlags{Bytes: 1, BytesFrom: Inherited}
	f := func(want int64, others ...*retentionFlags) {
		t.Helper()
		if got := joined.bytesAmong(append(others, joined)); got != want {
			t.Errorf("its limit is %d, want %d", got, want)
		}
	}
	f(9, &retentionFlags{Bytes: 5}, &retentionFlags{Bytes: 9}, nil)
	f(0, &retentionFlags{BytesFrom: Defaulted})
	f(0, nil)
	f(1, joined)
}

func TestTheRetentionOutlivesItsFlag(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Retention = oneYear })
	nodes[0].save("host-", 8)
	restart := func(age time.Duration, from ...Origin) {
		for _, n := range nodes {
			n.stop()
		}
		for i, n := range nodes {
			n.cfg.Retention, n.cfg.RetentionFrom = age, from[i]
			n.start()
		}
	}
	restart(oneDay, Defaulted, Defaulted, Inherited)
	for _, n := range nodes {
		n.awaitReady()
		if got := n.store.Load().Retention(); got != oneYear {
			t.Errorf("%s keeps samples for %s", n.cfg.Name, got)
		}
	}
	if r := newReplica(nodes[0].store.Load().handles[0]); r.keep() < oneYear*10 {
		t.Errorf("a replica that has read nothing would have its shard forget gaps after %s", r.keep())
	}
	restart(time.Hour, Given, Given, Inherited)
	for _, n := range nodes {
		eventually(t, "an operator's word counts", func() bool { return n.store.Load().Retention() == time.Hour })
	}
}

func TestCopiesComeFromTheReplicaThatHasDroppedLeast(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(c *Config) { c.Shards, c.CheckpointEvery = 1, 300*time.Millisecond })
	nodes[0].save("h", 1)
	before := nodes[0].store.Load().Status()
	drop := func(horizons ...int64) {
		for i, n := range nodes {
			r := n.replicaOf("h")
			r.db.Load().RaiseHorizon(horizons[i])
			snapshot, err := r.freshSnapshot(t.Context())
			must(t, err)
			snapshot.Close()
			eventually(t, "the first has heard of it", func() bool {
				c, _ := nodes[0].store.Load().directory.replicaOf(n.cfg.Name, 0)
				return c.Status.Horizon == horizons[i]
			})
		}
	}
	nodes[0].awaitTrimmed(before)
	for _, horizons := range [][]int64{{3, 1, 2}, {6, 5, 4}} {
		drop(horizons...)
		want := min(horizons[1], horizons[2])
		for range 4 {
			snapshot, dir := httptest.NewRecorder(), t.TempDir()
			eventually(t, "all are serving", func() bool { return len(nodes[0].store.Load().directory.replicas(0)) == 3 })
			must(t, nodes[0].store.Load().Backup(t.Context(), "shard-0", snapshot))
			must(t, rawstore.Install(dir, snapshot.Body))
			db, _, err := rawstore.Open(rawstore.Config{Dir: dir, ProducerLabel: "instance"})
			must(t, err)
			if got := db.Horizon(); got != want {
				t.Errorf("of the horizons %v, a backup has %d", horizons, got)
			}
			must(t, db.Close())
		}
		nodes[0].stop()
		must(t, os.RemoveAll(nodes[0].cfg.Dir))
		nodes[0].start()
		eventually(t, "it is refilled", func() bool { return nodes[0].replicaOf("h").serving() })
		if got := nodes[0].replicaOf("h").db.Load().Horizon(); got != want {
			t.Errorf("of the horizons %v, a refill has %d", horizons, got)
		}
	}
}
