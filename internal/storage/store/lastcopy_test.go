package store

import (
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/clock"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// eras returns pushes that are a day apart, the oldest first, and the samples of each.
func eras(random *rand.Rand, count int) (pushes [][]byte, saved [][]sample) {
	for era := range count {
		start := time.Now().Add(-time.Hour).AddDate(0, 0, era+1-count).UnixMilli()
		push := batch.Batch{Producer: "h", Kind: batch.Push, Imported: true}
		var samples []sample
		for i := range int64(30) {
			var points []promql.FPoint
			for at := start + i; len(points) < 200; at += 30 * (1 + random.Int64N(400)) {
				points, samples = append(points, promql.FPoint{T: at, F: float64(at)}), append(samples, sample{"h", at})
			}
			push.Samples.Add(labels.FromStrings("__name__", "m", "instance", "h", "n", fmt.Sprint(i)), points, nil)
		}
		pushes, saved = append(pushes, push.AppendTo(nil)), append(saved, samples)
	}
	return pushes, saved
}

// giveHistory adds a segment for each push to a stopped node's checkpoint, and then has a limit on size drop the oldest
// few. It returns the path of the newest.
func (n *node) giveHistory(pushes [][]byte, dropped, inFormat int) (newest string) {
	began, elapsed := time.Duration(time.Now().UnixNano()), time.Duration(0)
	hurried := clock.NewServer("", func() (wall, monotonic time.Duration) { return began + elapsed, elapsed })
	hurried.Steer(1)
	dir := filepath.Join(n.cfg.Dir, Streams(1)[0])
	db, state, err := rawstore.Open(rawstore.Config{Dir: dir, ProducerLabel: "instance", Clock: hurried})
	must(n.t, err)
	defer db.Close()
	core, err := shard.Restore("instance", db, state.Data)
	must(n.t, err)
	save := func() {
		mark, err := db.Mark()
		must(n.t, err)
		must(n.t, mark.Save(rawstore.State{Position: state.Position, Format: inFormat, Data: core.Checkpoint()}))
	}
	var kept int64
	for i, push := range pushes {
		before, _ := filepath.Glob(filepath.Join(dir, "segment-*"))
		var b batch.Batch
		must(n.t, b.Decode(push))
		core.Begin(state.Position, time.Now().UnixMilli())
		_, _, err = core.Admit(&b)
		must(n.t, err)
		must(n.t, core.Publish())
		save()
		after, _ := filepath.Glob(filepath.Join(dir, "segment-*"))
		newest = slices.DeleteFunc(after, func(path string) bool { return slices.Contains(before, path) })[0]
		if info, err := os.Stat(newest); err == nil && i >= dropped {
			kept += info.Size()
		}
	}
	db.SetRetention(0, kept)
	db.Expire()
	elapsed = time.Minute
	db.Expire()
	save()
	if left := db.Usage(); (left.Dropped > 0) != (dropped > 0) {
		n.t.Fatalf("it should have dropped %d segments, and has %+v", dropped, left)
	}
	return newest
}

// unequalReplicas runs a test for some seeds, on three stopped nodes. Each is to drop some of three eras, and no two as many.
func unequalReplicas(t *testing.T, seeds uint64, test func(t *testing.T, random *rand.Rand, byDropped []*node)) {
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			nodes := startCluster(t, 3, func(cfg *Config) { cfg.Shards = 1 })
			for _, n := range nodes {
				n.stop()
			}
			random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			test(t, random, nodes)
		})
	}
}

func TestAConversionLeavesAllThatAnyReplicaHad(t *testing.T) {
	unequalReplicas(t, 6, func(t *testing.T, random *rand.Rand, nodes []*node) {
		pushes, saved := eras(random, 3)
		isDamaged, late := random.IntN(3) > 0, nodes[random.IntN(2)]
		for dropped, n := range nodes {
			newest := n.giveHistory(pushes, dropped, 0)
			if isDamaged {
				flipIn(t, newest, 0.2+0.25*float64(dropped))
			}
		}
		for _, n := range nodes {
			if n != late {
				n.start()
			}
		}
		// The late one's checkpoint has these samples, and it must not lend them back.
		from := saved[2][0].t + 10*time.Minute.Milliseconds()
		eventually(t, "some samples are deleted", func() bool {
			return nodes[2].store.Load().Delete(t.Context(), logrecord.Selection{Selectors: []string{"m"}, Span: batch.Span{From: from, To: batch.Forever}}) == nil
		})
		want := slices.DeleteFunc(slices.Concat(saved...), func(s sample) bool { return s.t > from })
		late.start()
		eventually(t, "all replicas are whole", func() bool {
			return !slices.ContainsFunc(nodes, func(n *node) bool { return len(n.store.Load().Replicas(0)) < len(nodes) })
		})
		for _, n := range nodes {
			n.wantAtOnce(want)
			if got := len(n.samples()); got != len(want) {
				t.Errorf("%s has %d samples, want %d", n.cfg.Name, got, len(want))
			}
		}
	})
}

func TestABackupHasAllThatAnyReplicaHasWhereverTheLastCameFrom(t *testing.T) {
	unequalReplicas(t, 2, func(t *testing.T, random *rand.Rand, nodes []*node) {
		pushes, _ := eras(random, 3)
		for dropped, n := range nodes {
			n.giveHistory(pushes, dropped, format.Current)
			n.start()
		}
		asked := nodes[random.IntN(len(nodes))].store.Load()
		eventually(t, "all replicas are whole", func() bool { return len(asked.Replicas(0)) == len(nodes) })
		for _, last := range nodes {
			has, err := rawstore.Segments(last.replicaOf("h").dir)
			must(t, err)
			snapshot := httptest.NewRecorder()
			must(t, asked.Backup(t.Context(), Streams(1)[0], snapshot, 0, has...))
			if lacks, _, err := rawstore.SnapshotShortfall(snapshot.Body); err != nil || lacks.LostSpans != nil || lacks.LacksBefore != 0 {
				t.Errorf("after a backup from %s, the next lacks %+v, %v", last.cfg.Name, lacks, err)
			}
		}
	})
}
