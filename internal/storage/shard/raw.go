package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/roster"
	"vouch/internal/roster/moved"
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/batch"
)

// keptPoints bounds the memory that reads keep for the next one.
const keptPoints = 1 << 20

// rawSamples is the shard's own way in and out of its raw store.
type rawSamples struct {
	store    Raw
	appender storage.Appender
	rows     roster.RowStore // the appender, if it is one

	watched    *moved.Move // the shard's, or nil
	hasWritten bool        // to its day, since it began

	series [roster.LookUpSeries]promql.Series
}

// Put adds a sample, which readers see after the next flush.
func (r *rawSamples) Put(ref storage.SeriesRef, l labels.Labels, s *roster.Sample) (storage.SeriesRef, error) {
	r.open()
	r.noteWrite(s.T)
	if s.H != nil {
		return r.appender.AppendHistogram(ref, l, s.T, nil, s.H)
	}
	return r.appender.Append(ref, l, s.T, s.F)
}

// AppendRow implements roster.RowStore.
func (r *rawSamples) AppendRow(first storage.SeriesRef, others uint64, t int64, floats []float64) bool {
	r.open()
	r.noteWrite(t)
	return r.rows != nil && r.rows.AppendRow(first, others, t, floats)
}

// Reserve implements roster.RowStore.
func (r *rawSamples) Reserve(l labels.Labels) storage.SeriesRef {
	r.open()
	if r.rows == nil {
		return 0
	}
	return r.rows.Reserve(l)
}

// Prefetch implements roster.RowStore.
func (r *rawSamples) Prefetch(ref storage.SeriesRef, deeper bool) {
	if r.rows != nil {
		r.rows.Prefetch(ref, deeper)
	}
}

// watch takes the shard's move, which may be nil.
func (r *rawSamples) watch(m *moved.Move) {
	r.hasWritten = r.hasWritten && m.ID() == r.watched.ID()
	r.watched = m
}

func (r *rawSamples) noteWrite(t int64) {
	if r.watched != nil && moved.DateOf(t) == r.watched.Date {
		r.hasWritten = true
	}
}

func (r *rawSamples) open() {
	if r.appender == nil {
		r.appender = r.store.Appender(context.Background())
		r.rows, _ = r.appender.(roster.RowStore)
	}
}

func (r *rawSamples) flush() error {
	if r.appender == nil {
		return nil
	}
	appender := r.appender
	r.appender = nil
	if err := appender.Commit(); err != nil {
		return fmt.Errorf("cannot save raw samples: %w", err)
	}
	return nil
}

// Read implements roster.Store.
func (r *rawSamples) Read(names shape.List, refs []storage.SeriesRef, after []int64, through int64) ([]promql.Series, error) {
	if err := r.flush(); err != nil {
		return nil, err
	}
	if room(r.series[:]) > keptPoints {
		clear(r.series[:])
	}
	series := r.series[:len(after)]
	err := r.store.Read(series, names, refs, after, through)
	if err != nil && !errors.Is(err, rawstore.ErrLost) { // Every replica gets what is left on any, so they all decide alike.
		return nil, fmt.Errorf("cannot read raw samples: %w", err)
	}
	return series, nil
}

// DeleteSamples implements roster.Store.
func (r *rawSamples) DeleteSamples(series []labels.Labels, times []int64) error {
	if err := r.flush(); err != nil {
		return err
	}
	for _, t := range times {
		r.noteWrite(t)
	}
	return r.store.DeleteSamples(series, times)
}

func room(series []promql.Series) (points int) {
	for i := range series {
		points += cap(series[i].Floats)
	}
	return points
}

// seriesOf lists those of a producer's series that may have samples in a span. Any goroutine may call it.
func (s *Shard) seriesOf(producer string, span batch.Span, matchers ...*labels.Matcher) (names []labels.Labels, _ error) {
	q, err := s.onDisk().Querier(span.From+1, span.To)
	if err != nil {
		return nil, fmt.Errorf("cannot list series: %w", err)
	}
	defer q.Close()
	set := q.Select(context.Background(), false, nil, append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, s.label, producer))...)
	for set.Next() {
		names = append(names, set.At().Labels())
	}
	return names, set.Err()
}

// Prefetch reads the saved samples that admitting a batch may look up, for its own that are in a span, and keeps
// none. Like admission, it reads only a little at a time. Any goroutine may call it.
func (s *Shard) Prefetch(ctx context.Context, b *batch.Batch, span batch.Span) error {
	const fewSeries, together = 4096, roster.LookUpSeries
	names, err := b.Samples.SeriesList.Decode()
	for i, name := range names {
		_, names[i], _ = batch.CutScope(name)
	}
	listed := len(names) == len(b.Samples.Ends)
	if c := s.roster.View().Catalog(b.Producer); len(names) == 0 && c != nil && c.Names().Len() <= fewSeries { // The batch has only a digest.
		names = c.Names().All()
		err = nil
	}
	var windows []batch.Span
	series := make([]promql.Series, together)
	after := make([]int64, together)
	for first := 0; first < len(names) && err == nil; first += together {
		some := names[first:min(first+together, len(names))]
		if listed {
			from, _ := b.Samples.Bounds(first)
			windows = windowsOver(b.Samples.Times[from:b.Samples.Ends[first+len(some)-1]], span)
		} else if first == 0 {
			windows = windowsOver(b.Samples.Times, span)
		}
		refs := make([]storage.SeriesRef, len(some))
		for _, w := range windows {
			for i := range after {
				after[i] = w.From
			}
			if err = cmp.Or(err, ctx.Err()); err == nil {
				err = s.raw.store.Read(series[:len(some)], shape.Of(some...), refs, after[:len(some)], w.To)
			}
		}
	}
	return err
}

// windowsOver returns short spans that have all those of some times that are in a span.
func windowsOver(times []int64, span batch.Span) (windows []batch.Span) {
	for _, t := range slices.Sorted(slices.Values(times)) {
		switch n := len(windows); {
		case t <= span.From || t > span.To:
		case n > 0 && t <= windows[n-1].From+roster.LookUpSpan:
			windows[n-1].To = t
		default:
			windows = append(windows, batch.Span{From: t - 1, To: t})
		}
	}
	return windows
}
