package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

const (
	// unwanted, as the time after which a series is wanted, leaves it unread.
	unwanted = batch.Forever
	// keptPoints bounds the memory that reads keep for the next one.
	keptPoints = 1 << 20
)

// rawSamples is the shard's own way in and out of its raw store.
type rawSamples struct {
	store    Raw
	appender storage.Appender

	wanted []int64
	refs   []storage.SeriesRef
	series []promql.Series
	points int // for which the series have room
}

// put adds a sample, which readers see after the next flush.
func (r *rawSamples) put(ref storage.SeriesRef, l labels.Labels, s *roster.Sample) (storage.SeriesRef, error) {
	if r.appender == nil {
		r.appender = r.store.Appender(context.Background())
	}
	if s.H != nil {
		return r.appender.AppendHistogram(ref, l, s.T, nil, s.H)
	}
	return r.appender.Append(ref, l, s.T, s.F)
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

// want starts a read of a producer with n series. The caller sets, for each that it wants, the
// time after which it does.
func (r *rawSamples) want(n int) []int64 {
	r.wanted = slices.Grow(r.wanted[:0], n)[:n]
	for i := range r.wanted {
		r.wanted[i] = unwanted
	}
	return r.wanted
}

// read returns the wanted samples up to a time, indexed like names, which begin with the
// producer's own. They last until the next call.
func (r *rawSamples) read(p *roster.Producer, names shape.List, through int64) ([]promql.Series, error) {
	if err := r.flush(); err != nil {
		return nil, err
	}
	if r.points > keptPoints {
		r.series, r.points = nil, 0
	}
	r.refs = p.AppendRefs(r.refs[:0])
	r.refs = append(r.refs, make([]storage.SeriesRef, names.Len()-len(r.refs))...)
	r.series = append(r.series, make([]promql.Series, max(0, names.Len()-len(r.series)))...)
	series := r.series[:names.Len()]
	r.points -= room(series)
	err := r.store.Read(series, names, r.refs, r.wanted, through)
	r.points += room(series)
	if err != nil {
		return series, fmt.Errorf("cannot read raw samples: %w", err)
	}
	return series, nil
}

func room(series []promql.Series) (points int) {
	for i := range series {
		points += cap(series[i].Floats)
	}
	return points
}

// seriesOf lists those of a producer's series that may have samples in a span. Any goroutine may call it.
func (s *Shard) seriesOf(producer string, span batch.Span, matchers ...*labels.Matcher) (names []labels.Labels, _ error) {
	q, err := s.raw.store.Querier(span.From+1, span.To)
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

// Prefetch reads the saved samples in a span that admitting a batch may look up, and keeps none. Any goroutine may call it.
func (s *Shard) Prefetch(ctx context.Context, b *batch.Batch, span batch.Span) error {
	const fewSeries, together = 4096, 64
	names, err := b.Samples.SeriesList.Decode()
	if c := s.roster.Catalog(b.Producer); len(names) == 0 && c != nil && c.Names().Len() <= fewSeries { // The batch has only a digest.
		names, err = c.Names().All(), nil
	}
	series, after := make([]promql.Series, together), slices.Repeat([]int64{span.From}, together)
	for some := range slices.Chunk(names, together) {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = s.raw.store.Read(series[:len(some)], shape.Of(some...), make([]storage.SeriesRef, len(some)), after[:len(some)], span.To)
		}
	}
	return err
}
