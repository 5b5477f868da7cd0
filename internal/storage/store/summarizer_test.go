package store

import (
	"slices"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/sched/ration"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
)

func (n *node) counts(producer string) slabs.Counts {
	return n.replicaOf(producer).core.Load().Summaries().Counts()
}

func (n *node) computes(producer string) bool { return n.replicaOf(producer).computing.Load() }

// awaitRoles returns the one node that computes for a producer's shard, once the others copy from it.
func awaitRoles(t *testing.T, nodes []*node, producer string) (first *node, others []*node) {
	t.Helper()
	eventually(t, "one replica computes three steps, and the others only copy them", func() bool {
		others = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.computes(producer) })
		if len(others) != len(nodes)-1 {
			return false
		}
		first = nodes[slices.IndexFunc(nodes, func(n *node) bool { return !slices.Contains(others, n) })]
		before := map[*node]slabs.Counts{}
		for _, n := range nodes {
			before[n] = n.counts(producer)
		}
		time.Sleep(3 * time.Second)
		return first.counts(producer).Evaluated > before[first].Evaluated && !slices.ContainsFunc(others, func(n *node) bool {
			return n.counts(producer).Evaluated != before[n].Evaluated || n.counts(producer).Copied == before[n].Copied
		})
	})
	return first, others
}

func TestSummariesAreComputedOnceAndOutliveTheirServer(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(cfg *Config) {
		cfg.Limits.Overdue, cfg.CheckpointEvery = 200*time.Millisecond, 500*time.Millisecond
	})
	saved := nodes[0].save("host-", 8)
	first, others := awaitRoles(t, nodes, "host-0")
	r := first.replicaOf("host-0")
	computed := r.status().Position
	eventually(t, "it has taken a checkpoint since", func() bool { return r.checkpointed() > computed })
	first.stop()
	awaitRoles(t, others, "host-0")

	first.start()
	first.awaitReady()
	if first.counts("host-0").Loaded == 0 {
		t.Error("the restarted server had saved no summaries")
	}
	eventually(t, "its summaries have every producer", func() bool {
		n, err := first.count()
		return err == nil && n == uint64(len(saved))
	})
}

func TestAHeldViewIsBuiltByTheWriterAloneAndAnotherBuildsOnlyWhatIsAskedFor(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Limits.Overdue = 200 * time.Millisecond })
	at := nodes[0].save("host-", 1)[0].t
	first, others := awaitRoles(t, nodes, "host-0")
	reader, end := others[0], partial.Floor(at, 1000)+1000
	core := reader.replicaOf("host-0").core.Load()
	eventually(t, "the step has come", func() bool { return core.Summaries().Clock() >= end })
	e := plan.Build(1, []plan.Query{{Expr: "sum(count_over_time(m[1m]))", Step: time.Second, Range: time.Hour}}, "instance", nil).Entries[0]
	read := func(steps int64) error {
		req := slabs.ReadRequest{Grid: engine.Grid{Start: end - (steps-1)*1000, End: end, Step: 1000}, MayDefer: batch.Forever}
		req.View, req.Hold = slabs.HoldOf(e)
		x := make([]slabs.ReadResponse, 1)
		x[0].Reset()
		place := shard.Place{Shard: reader.replicaOf("host-0").handle.index, Position: core.Position()}
		if err := reader.store.Load().ReadHeld(t.Context(), []shard.Place{place}, []slabs.ReadRequest{req}, x); err != nil {
			return err
		}
		var m block.Merger
		m.Reset(summary.Sum, engine.Grid{Start: end, End: end})
		for _, b := range x[0].Blocks {
			must(t, m.Add(b, nil))
		}
		if states, err := m.Step(0); err != nil || !x[0].Whole() || len(states) != 1 || states[0].Count() != 1 {
			t.Fatalf("got %v, %v", states, err)
		}
		return nil
	}
	holders := func(among ...*node) (n int) {
		for _, one := range among {
			if one.replicaOf("host-0").core.Load().Summaries().Holds() {
				n++
			}
		}
		return n
	}
	eventually(t, "the reader knows the writer", func() bool {
		writers := reader.store.Load().routes.Load().writers[reader.replicaOf("host-0").handle.index]
		return len(writers) == 3 && writers[0] == first.store.Load().cfg.Name
	})
	must(t, read(3000))
	if holders(first) != 1 || holders(others...) != 0 {
		t.Errorf("%d writers and %d other replicas hold the view", holders(first), holders(others...))
	}
	first.stop()
	must(t, read(1))
	if n := holders(others...); n != 1 {
		t.Errorf("%d replicas have taken the view over", n)
	}
}

func TestAcknowledgementsDoNotWaitForSummaries(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Limits.Overdue = 200 * time.Millisecond })
	var held []*turns.Task
	for _, n := range nodes { // No new step is computed in the background from now on.
		queue := n.store.Load().cfg.Turns
		for range queue.Cores() {
			held = append(held, queue.Task(turns.NewSteps))
			held[len(held)-1].Yield()
		}
	}
	saved := nodes[0].save("host-", 16)
	for _, task := range held {
		task.Stop()
	}
	for _, n := range nodes {
		eventually(t, "the summaries catch up", func() bool {
			got, err := n.count()
			return err == nil && got == uint64(len(saved))
		})
	}
}

func TestSavedSummariesBringTheHorizonUnderWhichTheyWereComputed(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1, nil)[0]
	n.save("host-", 1)
	eventually(t, "it has a plan", func() bool { return n.replicaOf("host-0").core.Load().Summaries().Version() > 0 })
	n.store.Load().directory.RaiseHorizon(12345) // As the reply of a replica would, from which it copies summaries.
	n.save("host-", 1)
	n.stop()
	n.start()
	n.awaitReady()
	if got := n.store.Load().Horizon(); got != 12345 {
		t.Errorf("after a restart the horizon is %d", got)
	}
}

func TestTheUsualWriterStaysWhileABacklogIsShortOfCores(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Turns = turns.New(2, 2, nil) })
	nodes[0].save("host-", 1)
	owners := nodes[0].store.Load().cfg.Log.Owners(nodes[0].replicaOf("host-0").stream)
	usual := nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.store.Load().cfg.Name == owners[0] })]
	usualWritesAlone := func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.computes("host-0") != (n == usual) })
	}
	eventually(t, "all are whole, and the usual writer writes", func() bool {
		return usualWritesAlone() && !slices.ContainsFunc(nodes, func(n *node) bool { return !n.replicaOf("host-0").filled.Load() || n.store.Load().Returning() })
	})
	runShort := func() (share float64) {
		for _, n := range nodes {
			rations := n.store.Load().cfg.Turns.Rations()
			rations.Tighten()
			share = max(share, rations.Share(ration.Rounds))
		}
		return share
	}
	eventually(t, "rounds give way", func() bool { return runShort() < 1.0/8 })
	eventually(t, "the usual writer still writes", usualWritesAlone)
	usual.replicaOf("host-0").returning.Store(true) // As after a lease has lapsed.
	for range 200 {
		runShort()
		if !usual.computes("host-0") {
			t.Fatal("it has left the shard to another")
		}
		time.Sleep(10 * time.Millisecond)
	}
}
