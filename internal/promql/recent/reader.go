package recent

import (
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// A Source has all of a producer's samples.
type Source interface {
	// Read sets into[i] to the samples of series i after a time and through another.
	Read(into []promql.Series, after []int64, through int64) error
}

// A Reader brings one store after another to a step, and reads it there. The zero value is ready, and keeps its memory.
type Reader struct {
	store  *Store
	source Source
	places []place // by series

	after    []int64
	samples  []promql.Series
	homeless []homeless
	members  []int32
	overlaps []overlap // by band
	refills  []refill
	row      []float64
	rows     []byte
	table    table
	decoded  *slider // whose window the table has
	touched  int     // keeps the compiler from dropping the loads of preload
}

type place struct{ band, column int32 }

// Open turns to the store of a producer that has so many series.
func (r *Reader) Open(s *Store, source Source, series int) {
	r.store = s
	r.source = source
	r.homeless = r.homeless[:0]
	r.places = slices.Grow(r.places[:0], series)[:series]
	r.samples = slices.Grow(r.samples[:0], series)[:series]
	r.after = slices.Grow(r.after[:0], series)[:series]
}

// Close lets go of the store and its source.
func (r *Reader) Close() {
	r.store = nil
	r.source = nil
	r.decoded = nil
}

// Band returns the series whose results come together with those of one.
func (r *Reader) Band(series int32) []int32 { return r.store.bands[r.places[series].band].series }

// find slides a series' window to the store's step. It panics if that use of it was not wanted.
func (r *Reader) find(series int32, use window.Use) (*band, *slider) {
	at := r.places[series]
	c := &r.store.bands[at.band]
	for i := range c.sliders {
		if s := &c.sliders[i]; s.use == use && c.series[at.column] == series {
			if s != r.decoded {
				r.decoded = nil
				c.slide(s, r.store.step, &r.table)
			}
			return c, s
		}
	}
	panic("a series is read for a use that it is not kept for")
}

// Evaluate gives the results of a series' whole band, with window.None for none. The use must not need samples.
func (r *Reader) Evaluate(results []float64, series int32, use window.Use) {
	c, s := r.find(series, use)
	c.evaluate(results, s, r.store.step)
}

// AppendFloats appends the samples that a use needs of a series, less stale markers. It is quickest for one band after another.
func (r *Reader) AppendFloats(dst []promql.FPoint, series int32, use window.Use) []promql.FPoint {
	if c, s := r.find(series, use); s != r.decoded {
		c.decode(&r.table, s, r.store.step)
		r.decoded = s
	}
	return r.table.appendColumn(dst, int(r.places[series].column))
}

// Samples is AppendFloats into new memory, with the stale markers that follow the first float.
func (r *Reader) Samples(series int32, use window.Use) []promql.FPoint {
	points := r.AppendFloats(nil, series, use)
	for _, t := range r.table.markers {
		points = slices.Insert(points, window.Count(points, t), promql.FPoint{T: t, F: window.None()})
	}
	return points
}
