package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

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

// flip changes a bit of a shard's only segment in place.
func flip(t *testing.T, dir string, where float64) {
	paths, _ := filepath.Glob(filepath.Join(dir, "segment-*"))
	data, err := os.ReadFile(paths[0])
	must(t, err)
	f, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	must(t, err)
	defer f.Close()
	at := int(float64(len(data)) * where)
	_, err = f.WriteAt([]byte{data[at] ^ 4}, int64(at))
	must(t, err)
}
