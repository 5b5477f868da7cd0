package querytest

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

// A collector is what a host's collector remembers of one producer.
type collector struct {
	epoch, seq  uint64
	since, seal int64
	series      []promql.Series
}

// Collect saves series as their hosts' collectors would: in sequenced batches that are sealed up to
// now, and carry the partials of the current plan. A series with no samples just keeps its host alive.
func (r *Rig) Collect(series ...promql.Series) {
	r.t.Helper()
	r.CollectAs(false, series...)
}

// CollectAs is Collect for collectors that may say that they go on; see batch.Batch.Running.
func (r *Rig) CollectAs(running bool, series ...promql.Series) {
	r.t.Helper()
	all := byProducer(series)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		c := r.collectors[id]
		if c == nil {
			opened := r.save(&batch.Batch{Producer: id, Kind: batch.Open, Seq: 1}, nil)
			c = &collector{epoch: opened.Epoch, since: batch.Never, seal: r.Now()}
			r.collectors[id] = c
		}
		c.buffer(all[id])
		c.seq++
		version, planned, err := plan.Decode(plan.Encode(r.ShardOf(id).Views(id)))
		r.must(err)
		r.save(&batch.Batch{
			Producer: id, Kind: batch.Sequenced, Epoch: c.epoch, Seq: c.seq, Seal: r.Now(), Plan: version, Since: c.since, Running: running,
			Partials: partial.NewEvaluator(planned).Partials(c.series, 0, c.since, c.seal, r.Now()),
		}, all[id])
		c.seal = r.Now()
	}
}

func (c *collector) buffer(series []promql.Series) {
	for _, s := range series {
		i := slices.IndexFunc(c.series, func(o promql.Series) bool { return labels.Equal(o.Metric, s.Metric) })
		if i < 0 {
			i, c.series = len(c.series), append(c.series, promql.Series{Metric: s.Metric})
		}
		c.series[i].Floats = append(c.series[i].Floats, s.Floats...)
		c.series[i].Histograms = append(c.series[i].Histograms, AsKept(s.Histograms)...)
	}
}

// AsKept returns copies of some histograms without their empty buckets, which neither a collector nor a shard keeps.
func AsKept(points []promql.HPoint) (kept []promql.HPoint) {
	for _, p := range points {
		kept = append(kept, promql.HPoint{T: p.T, H: p.H.Copy().Compact(0)})
	}
	return kept
}
