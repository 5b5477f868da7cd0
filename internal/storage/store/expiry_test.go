package store

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// saveOldAndNew gives every node a segment with one sample that is five hours old, and one with a new sample.
func saveOldAndNew(t *testing.T, adjust func(*Config)) (nodes []*node, old sample) {
	t.Parallel()
	nodes = startCluster(t, 3, func(cfg *Config) {
		cfg.Shards = 1
		adjust(cfg)
	})
	old = sample{"h", time.Now().Add(-5 * time.Hour).UnixMilli()}
	eventually(t, "a sample is saved", func() bool { return nodes[0].offer(old) })
	checkpoint := func() {
		for _, n := range nodes {
			snapshot, err := n.replicaOf("h").freshSnapshot(t.Context())
			must(t, err)
			snapshot.Close()
		}
	}
	checkpoint()
	nodes[0].save("new", 1)
	checkpoint()
	return nodes, old
}

func TestTheRetentionHidesASampleOnEveryReplicaAtOnePosition(t *testing.T) {
	nodes, old := saveOldAndNew(t, func(cfg *Config) { cfg.Retention = time.Hour })
	eventually(t, "the old sample has gone", func() bool { return nodes[0].replicaOf("h").db.Load().Floor() > old.t })
	saved := nodes[0].save("later", 1)
	nodes[2].stop()
	nodes[2].start()
	for _, n := range nodes {
		n.wantAtOnce(saved)
		if n.samples()[old] || n.store.Load().Horizon() <= old.t {
			t.Errorf("%s still shows the old sample, or would not warn that it has gone", n.cfg.Name)
		}
	}
}

func TestOneSmallDiskHidesNothingElsewhereAndRefusesAnImport(t *testing.T) {
	nodes, old := saveOldAndNew(t, func(cfg *Config) {
		if cfg.Name == "a" {
			cfg.RetentionBytes = 100
		}
	})
	other := nodes[1]
	eventually(t, "the log lets the old sample go", func() bool { return other.replicaOf("h").db.Load().WholeFrom() > old.t })
	other.wantAtOnce([]sample{old})

	readsElsewhere := func(n *node, from int64) (shard.Reader, bool) {
		own := n.readers()[0]
		r := n.store.Load().Fullest(0, own, from)
		return r, r != own
	}
	eventually(t, "the small one turns to another for the old sample", func() bool { _, does := readsElsewhere(nodes[0], old.t); return does })
	fuller, _ := readsElsewhere(nodes[0], old.t)
	if !other.samplesOf(fuller)[old] {
		t.Error("the other does not give it")
	}
	if _, does := readsElsewhere(nodes[0], old.t+3600_000); does {
		t.Error("it does so for what it has itself")
	} else if _, does := readsElsewhere(other, old.t); does {
		t.Error("so does one that has dropped nothing")
	}

	history := batch.Batch{Producer: "h", Imported: true}
	history.Samples.Add(labels.FromStrings("__name__", "m", "instance", "h"), []promql.FPoint{{T: old.t - 3600_000}}, nil)
	eventually(t, "an import is refused", func() bool {
		verdicts, err := other.store.Load().Submit(t.Context(), [][]byte{history.AppendTo(nil)})
		return err == nil && verdicts[0].Outcome == batch.Invalid && strings.Contains(verdicts[0].Detail, "--retention-bytes")
	})
}
