package store

import (
	"fmt"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// stopAsOlderFormat leaves a cluster of one shard as an older build would: with checkpoints at three positions, and a tail
// of the log behind them. It returns what was acknowledged. The last node has the newest checkpoint.
func stopAsOlderFormat(t *testing.T) (nodes []*node, saved []sample) {
	t.Parallel()
	nodes = startCluster(t, 3, func(cfg *Config) { cfg.Shards = 1 })
	saved = nodes[0].save("before", 2)
	for i, n := range nodes {
		position, err := n.store.Load().appendBarrier(t.Context(), Streams(1)[0])
		must(t, err)
		eventually(t, "the barrier is applied", func() bool { return n.replicaOf("").status().Position >= position })
		n.stop()
		n.ageCheckpoint(sample{fmt.Sprint("only-", i), saved[0].t})
	}
	tail := sample{"tail", saved[0].t}
	nodes[0].appendOlder(tail.encode())
	return nodes, append(saved, tail)
}

func (n *node) appendOlder(batches ...[]byte) {
	_, err := n.cfg.Log.Append(n.t.Context(), Streams(1)[0], (&logrecord.Record{OlderFormat: 5, Time: time.Now().UnixMilli(), Batches: batches}).Encode())
	must(n.t, err)
}

// ageCheckpoint gives a stopped node's checkpoint the older format, and a sample that stands for what other rules made of the log.
func (n *node) ageCheckpoint(own sample) {
	db, state, err := rawstore.Open(rawstore.Config{Dir: filepath.Join(n.cfg.Dir, Streams(1)[0]), ProducerLabel: "instance"})
	must(n.t, err)
	defer db.Close()
	core, err := shard.Restore("instance", db, state.Data)
	must(n.t, err)
	var b batch.Batch
	must(n.t, b.Decode(own.encode()))
	core.Begin(state.Position, own.t)
	_, _, err = core.Admit(&b)
	must(n.t, err)
	must(n.t, core.Publish())
	mark, err := db.Mark()
	must(n.t, err)
	must(n.t, mark.Save(rawstore.State{Position: state.Position, Data: core.Checkpoint()}))
}

// wantOneState waits until every node answers from its own replica. All must have the same samples, and the acknowledged among them.
func wantOneState(t *testing.T, nodes []*node, saved []sample) {
	t.Helper()
	for _, n := range nodes {
		eventually(t, n.cfg.Name+" serves from its replica", func() bool { return n.replicaOf("").handle.local() != nil && n.replicaOf("").serving() })
		n.wantAtOnce(saved)
		if got, first := n.samples(), nodes[0].samples(); !maps.Equal(got, first) || len(got) != len(saved)+1 {
			t.Errorf("%s has %v, and %s has %v", n.cfg.Name, got, nodes[0].cfg.Name, first)
		}
	}
}

func TestReplicasOfAnOlderFormatGoOnFromOneState(t *testing.T) {
	nodes, saved := stopAsOlderFormat(t)
	for _, n := range nodes {
		n.start()
	}
	wantOneState(t, nodes, append(saved, nodes[0].save("after", 1)...))
}

func TestAReplicaThatMissedTheConversionCopiesItThoughItsCheckpointIsTheNewest(t *testing.T) {
	nodes, saved := stopAsOlderFormat(t)
	nodes[0].start()
	nodes[1].start()
	saved = append(saved, nodes[0].save("after", 1)...)
	nodes[2].start()
	wantOneState(t, nodes, saved)
	if nodes[2].samples()[sample{"only-2", saved[0].t}] {
		t.Error("the shard was converted a second time")
	}
}

func TestAShardIsConvertedAgainIfItsOnlyConvertedReplicaGoes(t *testing.T) {
	nodes, saved := stopAsOlderFormat(t)
	first := nodes[2]
	first.refusesSnapshots.Store(true)
	first.start()
	first.awaitReady()
	nodes[0].start()
	nodes[1].start()
	saved = append(saved, nodes[0].save("meanwhile", 1)...)
	eventually(t, "a node answers from its mirror", nodes[0].store.Load().Ready)
	if state := nodes[0].replicaOf("").status().State; state != apiv1.ShardUnconverted {
		t.Errorf("a replica that has no copy is %q", state)
	}
	first.stop()
	saved = append(saved, nodes[0].save("after", 1)...)
	first.start()
	wantOneState(t, nodes, saved)
}

func TestAConversionKeepsACollectorsBatchThatIsOutOfSequenceByTheNewRules(t *testing.T) {
	nodes, saved := stopAsOlderFormat(t)
	scraped := sample{"scraped", saved[0].t}
	b := batch.Batch{Producer: scraped.producer, Kind: batch.Sequenced, Epoch: 7, Seq: 3, Seal: scraped.t}
	b.Samples.Add(labels.FromStrings("__name__", "m", "instance", scraped.producer), []promql.FPoint{{T: scraped.t, F: float64(scraped.t)}}, nil)
	nodes[0].appendOlder(b.AppendTo(nil))
	nodes[0].start()
	wantOneState(t, nodes[:1], append(saved, scraped))
}

func TestAConversionKeepsABatchWhoseListTheNewRulesHaveDropped(t *testing.T) {
	nodes, saved := stopAsOlderFormat(t)
	for _, listed := range []sample{saved[0], saved[len(saved)-1]} { // The list of one is in the checkpoint, and that of the other in the log.
		var batches [][]byte
		for i := range 600 {
			b := batch.Batch{Producer: listed.producer}
			b.Samples.Add(labels.FromStrings("__name__", "other", "instance", b.Producer, "i", fmt.Sprint(i)), []promql.FPoint{{T: listed.t}}, nil)
			batches = append(batches, b.AppendTo(nil))
		}
		next := sample{listed.producer, listed.t + 1000}
		var b batch.Batch
		must(t, b.Decode(next.encode()))
		b.Samples.SeriesList = nil
		nodes[0].appendOlder(append(batches, b.AppendTo(nil))...)
		saved = append(saved, next)
	}
	nodes[0].start()
	wantOneState(t, nodes[:1], saved)
}

func TestAShardIsConvertedAgainIfItsOnlyConvertedReplicaIsDamaged(t *testing.T) {
	nodes, saved := stopAsOlderFormat(t)
	first := nodes[2]
	flip(t, filepath.Join(first.cfg.Dir, Streams(1)[0]), 0)
	first.start()
	first.awaitReady()
	nodes[0].start()
	nodes[1].start()
	wantOneState(t, nodes[:2], saved)
	saved = append(saved, nodes[0].save("after", 1)...)
	eventually(t, "the damaged replica has been replaced", func() bool {
		status := first.replicaOf("").status()
		return status.State == apiv1.ShardServing && status.Damaged == 0
	})
	wantOneState(t, nodes, saved)
}
