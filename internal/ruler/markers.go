package ruler

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/batch"
)

// A deletion may take a series' stale marker and leave its last value, which then lasts for a lookback. No count shows
// that. So the ledger is told of such markers before they go.

// A marker is a series' stale marker. Without labels, it may be any series'.
type marker struct {
	series labels.Labels
	at     int64
}

// markersIn returns those that a deletion would take while leaving the value before them. If it cannot tell, those may be any.
func (r *Ruler) markersIn(ctx context.Context, selectors [][]*labels.Matcher, deleted batch.Span) (all []marker) {
	span := batch.Span{From: deleted.From, To: min(deleted.To, deleted.From+engine.Lookback.Milliseconds())}
	if span.To <= max(0, span.From) {
		return nil
	}
	ctx, done := r.cfg.Engine.MeteredAtOnce(ctx)
	defer done()
	note := func(set storage.SeriesSet) error {
		for set.Next() {
			it := set.At().Iterator(nil)
			if kind := it.Next(); isMarker(it, kind) {
				all = append(all, marker{set.At().Labels(), it.AtT()})
			} else if it.Err() != nil {
				return it.Err()
			}
		}
		return nil
	}
	shards, err := r.cfg.Engine.Shards(ctx)
	for _, s := range shards {
		for i := 0; i < len(selectors) && err == nil; i++ {
			err = selectSorted(ctx, s.At(s.Position(), batch.Forever), selectors[i], span, note)
		}
	}
	if err != nil {
		return []marker{{at: span.From + 1}, {at: span.To}}
	}
	return all
}

func isMarker(it chunkenc.Iterator, kind chunkenc.ValueType) bool {
	switch kind {
	case chunkenc.ValNone:
		return false
	case chunkenc.ValFloat:
		_, v := it.At()
		return value.IsStaleNaN(v)
	}
	_, h := it.AtFloatHistogram(nil)
	return value.IsStaleNaN(h.Sum)
}

// reportMarkers puts into the ledger which of the term's groups are about to lose one.
func (p *pinning) reportMarkers(ctx context.Context, markers []marker) error {
	if len(markers) == 0 || p.rule.Sent || p.rule.ReadsItself() { // Such rules never go by what is left of their samples.
		return nil
	}
	inputs, _, err := p.inputs(ctx)
	if err != nil {
		return err
	}
	back, ahead := p.reach()
	by := p.rule.GroupedBy(p.cfg.Engine.ProducerLabel())
	revision := pinned.Revision{Term: p.rule.Term, Watched: p.positions}
	for _, m := range markers {
		isInput := m.series.IsEmpty() || slices.ContainsFunc(inputs, func(selector []*labels.Matcher) bool { return engine.Matches(selector, m.series) })
		if readers := (pinned.Steps{From: max(1, m.at-ahead), To: min(m.at, p.lastFinal()) + back}); isInput && readers.From <= p.lastFinal() {
			revision.Erased = revision.Erased.With(readers)
			revision.Unmarked = revision.Unmarked.With(pinned.GroupOf(m.series, by))
		}
	}
	if revision.Unmarked == nil {
		return nil
	}
	return p.submit(ctx, alert.Record{Repin: &revision})
}
