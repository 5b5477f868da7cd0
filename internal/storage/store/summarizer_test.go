package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/sched/turns"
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

func TestALongReadIsComputedByTheShardsFirstReplicaOrElseHere(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Limits.Overdue = 200 * time.Millisecond })
	at := nodes[0].save("host-", 1)[0].t
	first, others := awaitRoles(t, nodes, "host-0")
	// read reports whether the other replica has left it nothing to compute. No plan has these views.
	read := func(window int) (delegated bool) {
		core, expr := others[0].replicaOf("host-0").core.Load(), fmt.Sprintf("sum(count_over_time(m[%ds]))", window)
		e := plan.Build(1, []plan.Query{{Expr: expr, Step: time.Second, Range: 10 * time.Hour}}, "instance", nil).Entries[0]
		end := partial.Floor(at, 1000) + 1000
		req := slabs.ReadRequest{View: e.ID, Grid: engine.Grid{Start: end - 9*3600_000, End: end, Step: 1000}, MayDefer: batch.Forever}
		core.Summaries().Propose(e)
		core.Summaries().Delegate(t.Context(), &req, core.Position())
		var x slabs.ReadResponse
		x.Reset()
		must(t, core.Summaries().Read(&req, core.Position(), &x))
		delegated = x.Whole()
		x.Reset()
		must(t, core.Summaries().Supply(t.Context(), &req, core.Position()))
		must(t, core.Summaries().Read(&req, core.Position(), &x))
		var m block.Merger
		m.Reset(summary.Sum, engine.Grid{Start: end, End: end})
		for _, b := range x.Blocks {
			must(t, m.Add(b, nil))
		}
		if states, err := m.Step(0); err != nil || !x.Whole() || len(states) != 1 || states[0].Count() != 1 {
			t.Fatalf("%s gave %v, %v", expr, states, err)
		}
		return delegated
	}
	window := 60
	eventually(t, "the first replica answers in time", func() bool { window++; return read(window) })
	first.stop()
	read(window + 1)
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
