package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// OnDisksFrom returns the time from which a lookup of some selectors needs no day that has moved to the bucket, or batch.Never.
// The steps of a rule read samples before them. If even its newest reads a moved day, a later start would gain nothing.
func (e *Engine) OnDisksFrom(ctx context.Context, selectors [][]*labels.Matcher) (int64, error) {
	shards, err := e.ShardsAtHand(ctx)
	local := batch.Never
	for _, s := range shards {
		if days := s.Roster().Moved(); days != nil {
			local = max(local, days.Until)
		}
	}
	if err != nil || local == batch.Never || e.derived == nil {
		return local, err
	}
	from, book := local, e.derived.KnownRecordings().Book()
	for _, matchers := range selectors {
		rules := book.Bind(&parser.VectorSelector{LabelMatchers: matchers})
		if rules == nil || engine.TakesAnyName(matchers) {
			continue
		}
		// An earlier step may count for as long as a sample does.
		back := local - rules.Reads(batch.Span{From: local - 1, To: local}).From + engine.Lookback.Milliseconds()
		if back < e.Now()-local {
			from = max(from, local+back)
		}
	}
	return from, nil
}
