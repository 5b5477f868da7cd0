package shard

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
	"vouch/internal/roster"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard/senders"
)

// MaskAt says which of the samples that have been read so far had come by a published position, among those up to their producer's Through there.
func (s *Shard) MaskAt(position uint64) rawstore.Mask {
	return func(l labels.Labels) (func(int64) bool, error) {
		mask, err := s.roster.LateMask(l.Get(s.label), position)
		if err != nil {
			return nil, err
		}
		hidden, err := mask.Hidden(l)
		return func(t int64) bool { return !hidden.Has(t) }, err
	}
}

// Samples are those of some of one producer's series, as they were at a position. They are for one goroutine.
type Samples struct {
	raw   Raw
	mask  *roster.Mask
	names shape.List
	refs  []storage.SeriesRef
}

// Samples may be called from any goroutine. refs is nil, or has a reference or a zero for each name,
// and reads keep it up to date.
func (s *Shard) Samples(position uint64, producer string, names shape.List, refs []storage.SeriesRef) (*Samples, error) {
	if refs == nil {
		refs = make([]storage.SeriesRef, names.Len())
	}
	mask, err := s.roster.Mask(producer, position)
	return &Samples{s.raw.store, mask, names, refs}, err
}

// Read sets into[i] to the samples of series i after a time and through another, in into[i]'s memory.
func (s *Samples) Read(into []promql.Series, after []int64, through int64) error {
	if err := s.raw.Read(into, s.names, s.refs, after, min(through, s.mask.Through)); err != nil {
		return err
	}
	return s.Hide(into)
}

// Hide implements feeds.Samples.
func (s *Samples) Hide(read []promql.Series) error {
	anyLate, err := s.mask.HidesAny()
	if err != nil {
		return err
	}
	for i := range read {
		series := &read[i]
		for n := len(series.Floats); n > 0 && series.Floats[n-1].T > s.mask.Through; n-- {
			series.Floats = series.Floats[:n-1]
		}
		if len(series.Histograms) > 0 {
			series.Histograms = slices.DeleteFunc(series.Histograms, func(p promql.HPoint) bool { return p.T > s.mask.Through })
		}
		if !anyLate || len(series.Floats)+len(series.Histograms) == 0 {
			continue
		}
		hidden, err := s.mask.HiddenOf(s.names, i)
		if err != nil {
			return err
		} else if len(hidden) > 0 {
			before := window.Count(series.Floats, hidden[0].From)
			rest := slices.DeleteFunc(series.Floats[before:], func(p promql.FPoint) bool { return hidden.Has(p.T) })
			series.Floats = series.Floats[:before+len(rest)]
			series.Histograms = hideHistograms(series.Histograms, hidden)
		}
	}
	return s.mask.Err()
}

// Aggregate implements partial.RawStore.
func (s *Samples) Aggregate(series []int32, into *window.Series, visit func(series int32, ok bool)) error {
	db, stored := s.raw.(*rawstore.DB)
	if !stored {
		for _, i := range series {
			visit(i, false)
		}
		return nil
	}
	hidden := func(i int32) ([]window.Pane, error) { return panesOf(s.mask.HiddenOf(s.names, int(i))) }
	return db.Aggregate(&rawstore.Selection{Names: s.names, Refs: s.refs, Through: s.mask.Through, Hidden: hidden}, series, into, visit)
}

// hideHistograms also takes back each hint that there was no reset since a sample that is hidden.
func hideHistograms(points []promql.HPoint, hidden roster.Hidden) []promql.HPoint {
	for i, p := range points {
		if p.H.CounterResetHint == histogram.NotCounterReset && (i == 0 || hidden.Has(points[i-1].T)) {
			p.H.CounterResetHint = histogram.UnknownCounterReset
		}
	}
	return slices.DeleteFunc(points, func(p promql.HPoint) bool { return hidden.Has(p.T) })
}

// CountSeries returns that of the raw store, or nil if it keeps none.
func (s *Shard) CountSeries(ctx context.Context) engine.SeriesCounter {
	if db, ok := s.raw.store.(*rawstore.DB); ok {
		return func(selector []*labels.Matcher, from, to int64) (int64, int64) {
			return db.CountSeries(ctx, senders.Read(selector), from, to)
		}
	}
	return nil
}
