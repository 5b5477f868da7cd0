package store

import (
	"slices"
	"testing"
	"time"

	"vouch/internal/sched/turns"
	"vouch/internal/storage/tables"
)

func (n *node) counts(producer string) tables.Counts {
	return n.replicaOf(producer).core.Load().Tables().Counts()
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
		before := map[*node]tables.Counts{}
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

func TestAcknowledgementsDoNotWaitForSummaries(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Limits.Overdue = 200 * time.Millisecond })
	var held []*turns.Task
	for _, n := range nodes { // No summary is computed from now on.
		queue := n.store.Load().summaryTurns
		for range queue.Cores() {
			held = append(held, queue.Task(t.Context()))
			held[len(held)-1].Yield()
		}
	}
	release := func() {
		for _, task := range held {
			task.Stop()
		}
	}
	defer release()
	saved := nodes[0].save("host-", 16)
	release()
	for _, n := range nodes {
		eventually(t, "the summaries catch up", func() bool {
			got, err := n.count()
			return err == nil && got == uint64(len(saved))
		})
	}
}
