package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/batch"
	"vouch/internal/roster"
)

const (
	// unwanted, as the time after which a series is wanted, leaves it unread.
	unwanted = -batch.Never
	// keptPoints bounds the memory that reads keep for the next one.
	keptPoints = 1 << 20
)

// rawSamples is the shard's own way in and out of its raw store.
type rawSamples struct {
	store    Raw
	label    string
	appender storage.Appender

	wanted   []int64
	series   []promql.Series
	points   []promql.FPoint
	iterator chunkenc.Iterator
}

// put adds a sample, which readers see after the next flush.
func (r *rawSamples) put(ref storage.SeriesRef, l labels.Labels, s *roster.Sample) (storage.SeriesRef, error) {
	if r.appender == nil {
		r.appender = r.store.Appender(context.Background())
	}
	if s.H != nil {
		return r.appender.AppendHistogram(ref, l, s.T, nil, s.H.Copy())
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

// each visits a producer's series that have samples in a span.
func (r *rawSamples) each(producer string, span batch.Span, hints *storage.SelectHints, visit func(storage.Series) error) error {
	if err := r.flush(); err != nil {
		return err
	}
	q, err := r.store.Querier(span.From+1, span.To)
	if err != nil {
		return fmt.Errorf("cannot read raw samples: %w", err)
	}
	defer q.Close()
	set := q.Select(context.Background(), false, hints, labels.MustNewMatcher(labels.MatchEqual, r.label, producer))
	for set.Next() && err == nil {
		err = visit(set.At())
	}
	if err = errors.Join(err, set.Err()); err != nil {
		return fmt.Errorf("cannot read raw samples: %w", err)
	}
	return nil
}

// blank returns an empty series for each that could be wanted. They last until the next call.
func (r *rawSamples) blank() []promql.Series {
	clear(r.series)
	r.series = slices.Grow(r.series[:0], len(r.wanted))[:len(r.wanted)]
	if r.points = r.points[:0]; cap(r.points) > keptPoints {
		r.points = nil
	}
	return r.series
}

// hold returns the points that fill appends, in memory that lasts like the series.
func (r *rawSamples) hold(fill func([]promql.FPoint) []promql.FPoint) []promql.FPoint {
	start := len(r.points)
	r.points = fill(r.points)
	return slices.Clip(r.points[start:])
}

// read fills in the wanted samples of the blank series, indexed as find says.
func (r *rawSamples) read(producer string, find func(labels.Labels) (int32, bool), span batch.Span) error {
	return r.each(producer, span, nil, func(s storage.Series) error {
		i, ok := find(s.Labels())
		if !ok || r.wanted[i] == unwanted {
			return nil
		}
		it, start := s.Iterator(r.iterator), len(r.points)
		for kind := it.Seek(r.wanted[i] + 1); kind != chunkenc.ValNone; kind = it.Next() {
			if kind == chunkenc.ValFloat {
				t, f := it.At()
				r.points = append(r.points, promql.FPoint{T: t, F: f})
			} else {
				t, h := it.AtFloatHistogram(nil)
				r.series[i].Histograms = append(r.series[i].Histograms, promql.HPoint{T: t, H: h})
			}
		}
		r.series[i].Floats, r.iterator = slices.Clip(r.points[start:]), it
		return it.Err()
	})
}
