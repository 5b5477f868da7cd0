package ruler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/query"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/tile"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// Counts cannot show that samples have come for a block whose window has begun to expire, or that has no origin. And not all
// old samples are announced: a collector's spool is not, nor a push under a raised --max-late. So when the watch says that some may
// have come for such steps, a server reads the rule's samples as of its last look and as of now. If the former cannot be read, as after
// a restart, all that the watch allows is taken to have come.

const (
	// checkAhead is how long a revision may wait to be followed, before blocks that were not checked can no longer be counted.
	checkAhead = 10 * 60_000
	// checkWithin is the time that a comparison may take.
	checkWithin = 30 * time.Second
	// checkAtOnce is the span of samples that is read at a time, in milliseconds.
	checkAtOnce = 3600_000
)

// An arrival is a series with the first and last time of the samples that have come for it. Without labels, it may be any series.
type arrival struct {
	series      labels.Labels
	first, last int64
}

// A stride is what the shards have done between two looks.
type stride struct {
	shards        []shard.Reader
	after, newest []uint64
	watch         *query.Watch
}

// checkArrivals names the fixed steps that samples have come for, where no count will show that. The watch has found a revision
// from some step on. It returns the first step that samples may really have come for, and the first that it has not checked.
func (p *pinning) checkArrivals(ctx context.Context, s stride, from int64) (revised, unchecked int64, _ error) {
	inputs, hash, err := p.inputs(ctx)
	if err != nil {
		return 0, 0, err
	}
	back, ahead := p.reach()
	if kept := p.cfg.Retention().Milliseconds(); kept > 0 { // The watch may go back further than any sample could.
		from = max(from, min(cmp.Or(p.lookedAt, p.term().Through(), p.term().Began)-kept, cmp.Or(p.cfg.Horizon(), batch.Forever))-ahead)
	}
	parts, through, err := p.uncounted(ctx, from, hash)
	if err != nil || from > through {
		return from, from, err
	}
	revised = through + 1
	missed := make([]pinned.Steps, len(parts))
	samples := batch.Span{From: max(from+ahead-1, p.KnownRecordings().Terms.First()-back), To: through + ahead}
	err = p.eachArrival(ctx, s, inputs, samples, func(a arrival) {
		readers := pinned.Steps{From: max(from, a.first-ahead), To: a.last + max(back, p.rule.Query.Reach.Back) - 1}
		revised = min(revised, readers.From)
		for i, part := range parts {
			isItsGroup := part.groups == nil || a.series.IsEmpty() || slices.Contains(part.groups, pinned.GroupOf(a.series, part.by))
			if steps := readers.Within(part.Steps); isItsGroup && !steps.Empty() {
				missed[i] = missed[i].With(steps)
			}
		}
	})
	if err != nil {
		return 0, 0, err
	}
	return revised, through + 1, p.nameMissed(ctx, slices.DeleteFunc(missed, pinned.Steps.Empty))
}

// uncounted returns the fixed steps from one on at which counts may not show an arrival, and the last step that is to be checked.
func (p *pinning) uncounted(ctx context.Context, from int64, inputs uint64) (parts []fixedPart, through int64, _ error) {
	first, _, err := p.final()
	if err == nil {
		raw, _, _ := p.rule.Raw()
		back, _ := p.reach()
		through = min(first+back-raw+tile.Steps*p.rule.Interval+checkAhead, p.term().Through())
	}
	fixed, err := p.fixed(ctx, pinned.Steps{From: from, To: tile.Forever}, inputs)
	for _, part := range fixed {
		if !part.counted {
			through = max(through, part.To)
		}
	}
	return fixed, through, err
}

// eachArrival visits the series of some selectors that have gained samples in a span, stale markers too.
func (p *pinning) eachArrival(ctx context.Context, s stride, selectors [][]*labels.Matcher, span batch.Span, visit func(arrival)) error {
	soon, cancel := context.WithTimeout(ctx, checkWithin)
	defer cancel()
	for i, reader := range s.shards {
		alone := slices.Clone(s.newest)
		alone[i] = s.after[i]
		earliest := max(span.From, s.watch.FirstAdded(s.shards, alone)-1)
		for from := earliest; from < span.To; from += checkAtOnce {
			var err error
			for j := 0; j < len(selectors) && err == nil; j++ {
				was, is := reader.At(s.after[i], batch.Forever), reader.At(s.newest[i], batch.Forever)
				err = p.compareSamples(soon, was, is, selectors[j], batch.Span{From: from, To: min(from+checkAtOnce, span.To)}, visit)
			}
			refused, _ := errors.AsType[*refusal.Error](err)
			mayPass := refused != nil && refused.Reason == refusal.Unavailable && reader.Roster().Keeps(s.after[i])
			if ctx.Err() != nil || mayPass {
				return cmp.Or(err, ctx.Err())
			} else if err != nil {
				visit(arrival{first: from + 1, last: span.To})
				break
			}
		}
	}
	return nil
}

// compareSamples visits the series of a selector that have samples now which they did not have.
func (p *pinning) compareSamples(ctx context.Context, was, is storage.Queryable, selector []*labels.Matcher, span batch.Span, visit func(arrival)) error {
	ctx, done := p.cfg.Engine.MeteredAtOnce(ctx)
	defer done()
	return selectSorted(ctx, was, selector, span, func(before storage.SeriesSet) error {
		hasMore := before.Next()
		return selectSorted(ctx, is, selector, span, func(now storage.SeriesSet) (err error) {
			for err == nil && now.Next() {
				series := now.At()
				for hasMore && labels.Compare(before.At().Labels(), series.Labels()) < 0 {
					hasMore = before.Next()
				}
				earlier := chunkenc.NewNopIterator()
				if hasMore && labels.Equal(before.At().Labels(), series.Labels()) {
					earlier = before.At().Iterator(nil)
				} else if err = before.Err(); err != nil {
					break
				}
				err = cmp.Or(visitGain(series, earlier, visit), ctx.Err())
			}
			return err
		})
	})
}

// visitGain visits a series if it has a sample at a time at which it had none.
func visitGain(series storage.Series, earlier chunkenc.Iterator, visit func(arrival)) error {
	gain := arrival{series.Labels(), batch.Forever, batch.Never}
	it := series.Iterator(nil)
	had := earlier.Next()
	for it.Next() != chunkenc.ValNone {
		t := it.AtT()
		for had != chunkenc.ValNone && earlier.AtT() < t {
			had = earlier.Next()
		}
		if had == chunkenc.ValNone || earlier.AtT() != t {
			gain.first, gain.last = min(gain.first, t), t
		}
	}
	err := cmp.Or(it.Err(), earlier.Err())
	if err == nil && gain.first <= gain.last {
		visit(gain)
	}
	return err
}

// selectSorted has the series of a selector read, with their samples in a span.
func selectSorted(ctx context.Context, from storage.Queryable, selector []*labels.Matcher, span batch.Span, read func(storage.SeriesSet) error) error {
	q, err := from.Querier(span.From+1, span.To)
	if err != nil {
		return err
	}
	defer q.Close()
	set := q.Select(ctx, true, &storage.SelectHints{Start: span.From + 1, End: span.To}, selector...)
	return cmp.Or(read(set), set.Err())
}
