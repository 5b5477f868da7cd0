package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/batch"
)

// Sending a push again has every replica look its samples up while it applies the log, at the same record.
func TestDamageOnEveryReplicaStopsNothing(t *testing.T) {
	t.Parallel()
	for _, met := range []string{"the log", "a query", "the scrubber"} {
		t.Run("met by "+met, func(t *testing.T) {
			t.Parallel()
			nodes := startCluster(t, 3, nil)
			push, start := batch.Batch{Producer: "h", Kind: batch.Push}, time.Now().Add(-time.Hour).UnixMilli()
			var saved []sample
			for i := range int64(30) {
				var points []promql.FPoint
				for at := start + i; len(points) < 200; at += 30 * (1 + rand.Int64N(400)) {
					points, saved = append(points, promql.FPoint{T: at, F: float64(at)}), append(saved, sample{"h", at})
				}
				push.Samples.Add(labels.FromStrings("__name__", "m", "instance", "h", "n", fmt.Sprint(i)), points, nil)
			}
			send := func() bool {
				verdicts, err := nodes[0].store.Load().Submit(t.Context(), [][]byte{push.AppendTo(nil)})
				return err == nil && verdicts[0].Outcome == batch.Saved && verdicts[0].Refused == 0
			}
			eventually(t, "the push is saved", send)
			for _, n := range nodes {
				snapshot, err := n.replicaOf("h").freshSnapshot(t.Context())
				must(t, err)
				snapshot.Close()
			}
			for i, n := range nodes {
				r := n.replicaOf("h")
				from := r.status().Position
				eventually(t, "the log has moved on", func() bool { return r.status().Position > from })
				flip(t, r.dir, 0.2+0.25*float64(i))
			}
			opened := nodes[0].replicaOf("h").core.Load()

			if met == "the log" {
				eventually(t, "the push is saved again", send)
			}
			for _, n := range nodes {
				if met == "a query" {
					n.wantAtOnce(saved)
				}
				eventually(t, "it is repaired", func() bool { return n.replicaOf("h").status().Repaired > 0 })
			}
			for _, n := range nodes {
				n.link.cut()
				n.wantAtOnce(saved)
				if s := n.replicaOf("h").status(); s.Damaged+s.Lost > 0 || n.snapshots.Load() > 0 {
					t.Errorf("%s has %+v, and was asked for %d snapshots", n.cfg.Name, s, n.snapshots.Load())
				}
			}
			if nodes[0].replicaOf("h").core.Load() != opened {
				t.Error("the shard was reopened")
			}
		})
	}
}

// After a crash of all, two replicas must look up samples that only the third has, and that one starts from a later checkpoint.
func TestAReplicaLendsFromBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	start := time.Now().Add(-time.Hour).UnixMilli()
	var saved []sample
	send := func(offsets ...int64) {
		push := batch.Batch{Producer: "h", Kind: batch.Push}
		var points []promql.FPoint
		for _, offset := range offsets {
			points, saved = append(points, promql.FPoint{T: start + offset, F: float64(start + offset)}), append(saved, sample{"h", start + offset})
		}
		push.Samples.Add(labels.FromStrings("__name__", "m", "instance", "h"), points, nil)
		eventually(t, "the push is saved", func() bool {
			verdicts, err := nodes[2].store.Load().Submit(t.Context(), [][]byte{push.AppendTo(nil)})
			return err == nil && verdicts[0].Outcome == batch.Saved
		})
		for _, n := range nodes {
			n.wantAtOnce(saved)
		}
	}
	send(0, 10_000, 20_000, 30_000)
	early := t.TempDir()
	snapshot, err := nodes[0].replicaOf("h").freshSnapshot(t.Context())
	must(t, err)
	var encoded bytes.Buffer
	must(t, snapshot.Send(&encoded))
	snapshot.Close()
	must(t, rawstore.Install(early, &encoded))
	segments, _ := filepath.Glob(filepath.Join(early, "segment-*"))
	must(t, os.Remove(segments[0]))

	send(10_000, 15_000) // A replay, and a late sample that must not be taken for one.
	send(25_000, 40_000)
	var dirs []string
	for _, n := range nodes {
		dirs = append(dirs, n.replicaOf("h").dir)
		n.stop()
	}
	for _, dir := range dirs[:2] {
		must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(early))))
	}
	nodes[2].start()
	eventually(t, "the lender is open", func() bool { return nodes[2].replicaOf("h").core.Load() != nil })
	nodes[0].start()
	nodes[1].start()
	for _, n := range nodes {
		n.wantAtOnce(saved)
		if asked := n.snapshots.Load(); asked > 0 {
			t.Errorf("%s was asked for %d snapshots, which damage of its own would have kept it from giving", n.cfg.Name, asked)
		}
	}
	for _, n := range nodes[:2] {
		r := n.replicaOf("h")
		if got := shown(t, r.core.Load(), snapshot.Position); got != 4 {
			t.Errorf("%s shows %d samples at a cut that had 4", n.cfg.Name, got)
		}
	}
}

func shown(t *testing.T, core *shard.Shard, position uint64) int {
	samples, err := core.Samples(position, "h", shape.Of(labels.FromStrings("__name__", "m", "instance", "h")), nil)
	must(t, err)
	into := make([]promql.Series, 1)
	must(t, samples.Read(into, []int64{0}, batch.Forever))
	return len(into[0].Floats)
}

// flip changes a bit of a shard's only segment in place.
func flip(t *testing.T, dir string, where float64) {
	paths, _ := filepath.Glob(filepath.Join(dir, "segment-*"))
	flipIn(t, paths[0], where)
}

func flipIn(t *testing.T, path string, where float64) {
	data, err := os.ReadFile(path)
	must(t, err)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer f.Close()
	at := int(float64(len(data)) * where)
	_, err = f.WriteAt([]byte{data[at] ^ 4}, int64(at))
	must(t, err)
}

func TestAReplicaBecomesWholeThoughItsSummariesNeedLostSamples(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1, nil)[0]
	old := sample{"h", time.Now().Add(-30 * time.Minute).UnixMilli()}
	eventually(t, "a sample is saved", func() bool { return n.offer(old) })
	n.stop()
	files, _ := filepath.Glob(filepath.Join(n.cfg.Dir, "*", "segment-*"))
	for _, path := range files {
		must(t, os.Remove(path))
	}
	s, err := Open(t.Context(), n.cfg)
	must(t, err)
	s.SetPlan(plan.Build(2, []plan.Query{{Expr: "max(m)", Step: time.Minute, Range: time.Hour}}, "instance", nil))
	n.store.Store(s)
	go s.Run(t.Context()) // Close waits for it.
	eventually(t, "the samples are known to be lost", func() bool { return n.replicaOf("h").status().Lost > 0 })
	eventually(t, "the replica is whole", func() bool { return len(s.Replicas(batch.ShardOf("h", n.cfg.Shards))) == 1 })
	eventually(t, "the backfill, which a server's readiness waits for, has ended", func() bool { return !n.replicaOf("h").core.Load().Status().Backfilling })
}

// Peers lend nothing as of before a deletion, and here their checkpoints are no newer than the damaged one.
func TestADamagedReplicaThatMustReplayADeletionGetsACheckpoint(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(c *Config) { c.CheckpointEvery = time.Hour })
	start := time.Now().Add(-time.Hour).UnixMilli()
	kept, other := sample{"h", start}, sample{"h", start + 10_000}
	for _, s := range []sample{kept, other} {
		eventually(t, "a sample is saved", func() bool { return nodes[1].offer(s) })
	}
	dir := nodes[0].replicaOf("h").dir
	nodes[0].wantAtOnce([]sample{kept, other})
	nodes[0].stop()
	segments, _ := filepath.Glob(filepath.Join(dir, "segment-*"))
	must(t, os.Remove(segments[0]))
	eventually(t, "one is sent again, which a replica must look up", func() bool { return nodes[1].offer(kept) })
	eventually(t, "the other is deleted", func() bool {
		return nodes[1].store.Load().Delete(t.Context(), logrecord.Selection{Selectors: []string{"m"}, Span: batch.Span{From: kept.t, To: batch.Forever}}) == nil
	})
	nodes[0].start()
	eventually(t, "the replica is back", func() bool { return nodes[0].replicaOf("h").serving() })
	nodes[0].wantAtOnce([]sample{kept})
	if nodes[0].samples()[other] {
		t.Error("the deleted sample is back")
	}
}
