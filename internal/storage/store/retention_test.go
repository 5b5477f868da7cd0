package store

import (
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/store/retention"
)

const (
	oneDay  = 24 * time.Hour
	oneYear = 365 * oneDay
)

func TestTheRetentionOutlivesItsFlag(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Retention = oneYear })
	nodes[0].save("host-", 8)
	restart := func(age time.Duration, from ...retention.Origin) {
		for _, n := range nodes {
			n.stop()
		}
		for i, n := range nodes {
			n.cfg.Retention, n.cfg.RetentionFrom = age, from[i]
			n.start()
		}
	}
	restart(oneDay, retention.Defaulted, retention.Defaulted, retention.Inherited)
	for _, n := range nodes {
		n.awaitReady()
		if got := n.store.Load().Retention(); got != oneYear {
			t.Errorf("%s keeps samples for %s", n.cfg.Name, got)
		}
	}
	if r := newReplica(nodes[0].store.Load().handles[0]); r.keep() < oneYear*10 {
		t.Errorf("a replica that has read nothing would have its shard forget gaps after %s", r.keep())
	}
	restart(time.Hour, retention.Given, retention.Given, retention.Inherited)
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
				c, _ := nodes[0].store.Load().directory.ReplicaOf(n.cfg.Name, 0)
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
			eventually(t, "all are serving", func() bool { return len(nodes[0].store.Load().directory.Replicas(0)) == 3 })
			must(t, nodes[0].store.Load().Backup(t.Context(), "shard-0", snapshot, 0))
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
