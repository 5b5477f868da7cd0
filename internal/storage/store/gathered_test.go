package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

func TestAReaderWithNoWatermarkGetsAPieceWhoseScrapeIsNotWhole(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(c *Config) { c.Shards = 1 })
	send := func(at int64, series int) {
		b := batch.Batch{Producer: "h"}
		for i := range series {
			b.Samples.Add(labels.FromStrings("__name__", "m", "instance", "h", "n", fmt.Sprint(i)), []promql.FPoint{{T: at, F: float64(at)}}, nil)
		}
		eventually(t, "it is acknowledged", func() bool {
			verdicts, err := nodes[0].store.Load().Submit(t.Context(), [][]byte{b.AppendTo(nil)})
			return err == nil && verdicts[0].Outcome == batch.Saved
		})
	}
	newest := time.Now().UnixMilli()
	for at := newest - 40_000; at < newest; at += 10_000 {
		send(at, 100)
	}
	send(newest, 10)
	nodes[1].store.Load().AdmitGathered(t.Context(), newest)
	nodes[1].wantAtOnce([]sample{{"h", newest}})
}
