package paging

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/meter"
)

type encoded struct {
	labels labels.Labels
	data   []byte
}

// A pageBuilder gathers the series of one page.
type pageBuilder struct {
	*stream
	page   Page
	series []encoded

	bytes, charged              int64
	samples, sampleBytes, alive int64

	it     chunkenc.Iterator
	floats []promql.FPoint
}

func (b *pageBuilder) add(ctx context.Context, s storage.Series) error {
	name := s.Labels()
	if !engine.Matches(b.page.Matchers, name) || !b.page.Has(name) { // The matchers have narrowed only the saved series.
		return nil
	}
	b.it = s.Iterator(b.it)
	points := engine.AppendSamples(promql.Series{Metric: name, Floats: b.floats[:0]}, b.it)
	b.floats = points.Floats
	if err := cmp.Or(b.it.Err(), ctx.Err()); err != nil {
		return err
	}
	points.Floats = slices.DeleteFunc(points.Floats, func(p promql.FPoint) bool { return p.T < b.Start || p.T > b.End })
	points.Histograms = slices.DeleteFunc(points.Histograms, func(p promql.HPoint) bool { return p.T < b.Start || p.T > b.End })
	b.samples += int64(len(points.Floats) + len(points.Histograms))
	b.alive += lengthOf(points)
	data, err := b.sink.Encode(points)
	if err != nil || data == nil {
		return err
	}
	b.series = append(b.series, encoded{name, data})
	b.sampleBytes += int64(max(0, len(data)-2*int(name.ByteSize())))
	b.bytes += int64(cap(data)) + int64(name.ByteSize())
	if b.bytes > b.PageBytes && !b.page.IsOneSeries {
		return ErrTooLarge
	} else if due := b.bytes - b.charged; due > chargeEvery {
		b.charged = b.bytes
		return meter.Charge(ctx, meter.Cost{Bytes: due})
	}
	return nil
}

// lengthOf is the time from the first to the last sample of the kind that a series has more of.
func lengthOf(s promql.Series) int64 {
	if n := len(s.Histograms); n > len(s.Floats) {
		return s.Histograms[n-1].T - s.Histograms[0].T
	} else if n := len(s.Floats); n > 0 {
		return s.Floats[n-1].T - s.Floats[0].T
	}
	return 0
}

// narrowed adds some matchers to every select. What lies over it still sees the client's selector, whose form decides what is made up.
func narrowed(saved storage.Queryable, within []*labels.Matcher) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := saved.Querier(mint, maxt)
		return narrowedQuerier{q, within}, err
	})
}

type narrowedQuerier struct {
	storage.Querier
	within []*labels.Matcher
}

func (q narrowedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return q.Querier.Select(ctx, sorted, hints, slices.Concat(matchers, q.within)...)
}
