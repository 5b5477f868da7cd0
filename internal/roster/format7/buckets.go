package format7

import (
	"github.com/prometheus/common/model"

	"vouch/internal/wire/batch"
)

// A classic histogram's buckets mean something only if they were read together. A sender that stops in mid-scrape has had some of them
// published, which cannot be taken back, and its rival supplies the rest from another reading.

// nameSplit follows the publication of a bucket, given its series' other published samples. If a rival has published other buckets of
// that scrape, it names the time until both senders' next turns.
func (r *round) nameSplit(q queued, published []Sample, interval int64) {
	scrape := around(q.t, widestGap(interval)-interval)
	if r.rivalTurns(r.group, q.lane).To <= scrape.From {
		return
	}
	for _, i := range r.histogramOf(q.column) {
		for _, other := range r.published(i, scrape) {
			if _, whole := sampleAt(published, other.T); !whole && isValue(other) && r.isRivals(q.lane, i, other.T) {
				r.decideOn(q, Split, batch.Span{From: min(other.T, q.t) - 1, To: max(other.T, q.t) + interval - 1})
				return
			}
		}
	}
}

// histogramOf returns all buckets of the histogram that a series is a bucket of, or nil.
func (s *Splice) histogramOf(i int32) []int32 {
	g := s.columns[i].group
	if g.histograms == nil {
		if !s.source.Labels(i).Has(model.BucketLabel) {
			return nil
		}
		g.histograms = s.alikeBy(g, func(key boundKey) boundKey { return boundKey{others: key.others, label: key.label} })
	}
	return g.histograms[i]
}
