package partial

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
	"vouch/internal/wire/batch"
)

// A RawStore has all the samples of a frame's series. A definition that reaches far back asks it for
// what it needs, where the others share what the frame was loaded with.
type RawStore interface {
	column.Source
	// Aggregate fills into with each of some series in turn, and calls visit. If ok is false, it has to be read.
	Aggregate(series []int32, into *window.Series, visit func(series int32, ok bool)) error
}

// Want lowers after[i] for each series whose samples the task needs loaded on a grid, if the frame has
// a raw store. It returns the time through which it needs them, or batch.Never.
func (t *Task) Want(after []int64, g engine.Grid) (through int64) {
	if t.View.Def.Long() {
		return batch.Never
	}
	for _, i := range t.Series {
		after[i] = min(after[i], g.Start-t.View.Def.Reach)
	}
	return g.End - t.View.Def.Lag
}

// LoadFrom is Load of just the samples that the tasks Want.
func (f *Frame) LoadFrom(names shape.List, series []promql.Series, rawStore RawStore) {
	f.Load(names, series)
	f.far.rawStore = rawStore
}

// rawAccess is a frame's way to its raw store.
type rawAccess struct {
	rawStore RawStore // nil in a collector, which is loaded with everything
	in       bool     // the present task uses it
	call     window.Call
	missing  []int32
	samples  []promql.Series
	points   []promql.FPoint
}

// fromRawStore is a kernel's eval by aggregates. If those are not enough, it leaves the task to the engine.
func (f *Frame) fromRawStore(k *rangeKernel, function *window.Function, t int64) []cell {
	out, g := f.take(len(k.series)), f.grid
	if f.call.annotated || f.result.Err != nil {
		f.call.annotated = f.result.Err == nil
		return out
	}
	ends, steps := f.functionCache(k.signature), g.Len()
	missing := slices.DeleteFunc(append(f.far.missing[:0], k.series...), func(s int32) bool { return ends != nil && ends[s] > 0 })
	f.far.missing = missing
	if ends == nil || len(f.shared)+len(missing)*steps > maxShared {
		i := 0
		f.slide(k, function, k.series, engine.Grid{Start: t, End: t, Step: g.Step}, func(_ int32, points []promql.FPoint) {
			if len(points) > 0 {
				out[i] = cell{points[0].F, true}
			}
			i++
		})
		return out
	}
	f.slide(k, function, missing, g, func(s int32, points []promql.FPoint) {
		start := len(f.shared)
		f.shared = append(f.shared, make([]cell, steps)...)
		for _, p := range points {
			f.shared[start+int((p.T-g.Start)/g.Step)] = cell{p.F, true}
		}
		ends[s] = int32(len(f.shared))
	})
	for i, s := range k.series {
		if ends[s] > 0 {
			out[i] = f.shared[ends[s]-int32((g.End-t)/g.Step)-1]
		}
	}
	return out
}

// fromRawSamples is a kernel's eval for a function that has no aggregates, such as predict_linear. That is
// still several times faster than leaving the whole expression to the engine, as it does on a longer grid.
func (f *Frame) fromRawSamples(k *rangeKernel, t int64) []cell {
	const longestRead = 6 * 3600_000 // The frame keeps the memory.
	out, n := f.take(len(k.series)), f.names.Len()
	if f.grid.Len() > 1 || k.span > longestRead || f.call.annotated || f.result.Err != nil {
		f.call.annotated = f.result.Err == nil
		return out
	}
	after := slices.Repeat([]int64{batch.Forever}, n)
	for _, s := range k.series {
		after[s] = t - k.offset - k.span
	}
	f.far.samples = slices.Grow(f.far.samples[:0], n)[:n]
	f.result.Err = unread(f.far.rawStore.Read(f.far.samples, after, t-k.offset))
	for i, s := range k.series {
		if f.result.Err == nil {
			f.call.annotated = f.call.annotated || len(f.far.samples[s].Histograms) > 0
			k.calls(out[i:i], f, s, withoutMarkers(f.far.samples[s].Floats), f.grid)
		}
	}
	return out
}

// manySteps is from where a kernel that is one function gives its results as points. Over weeks most series have come and gone, and
// a cell for each at every step would cost more than reading them.
const manySteps = 8

// pointsFromRawStore is all the steps of such a kernel.
func (f *Frame) pointsFromRawStore(k *rangeKernel, function *window.Function, g engine.Grid) {
	r := &f.result
	f.slide(k, function, k.series, g, func(_ int32, points []promql.FPoint) {
		r.points = append(r.points, points...)
		r.ends = append(r.ends, len(r.points))
	})
}

func (f *Frame) slide(k *rangeKernel, function *window.Function, series []int32, g engine.Grid, take func(int32, []promql.FPoint)) {
	if len(series) == 0 {
		return
	}
	c := &f.far.call
	c.Start(function, g.Start-k.offset, g.End-k.offset, g.Step, k.span)
	c.Recur(k.offset)
	c.FloatsOnly = true
	err := f.far.rawStore.Aggregate(series, &c.Series, func(s int32, ok bool) {
		if !ok || len(c.Ends) > 0 || !c.Usable() {
			f.call.annotated = true
			return
		}
		f.far.points, _ = c.Slide(f.far.points[:0], k.offset)
		take(s, f.far.points)
	})
	f.result.Err = unread(err)
}

func unread(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrRawStore, err)
}

// queryable gives the engine a task's series.
func (f *Frame) queryable(t *Task, g engine.Grid) storage.Queryable {
	inMemory := !f.far.in && (f.columns == nil || t.kernel == nil) // Columns have only what the kernel reads.
	if inMemory {
		fed := make([]promql.Series, len(t.Series))
		for i, at := range t.Series {
			if f.columns != nil {
				fed[i].Floats = f.columns.Samples(at, g.Start-t.View.Def.Reach, g.End-t.View.Def.Lag)
			} else {
				fed[i] = f.series[at]
			}
			fed[i].Metric = f.names.At(int(at))
		}
		return engine.Memory(fed)
	}
	return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) {
		return &rawQuerier{Querier: storage.NoopQuerier(), frame: f, fed: t.Series}, nil
	})
}

// rawQuerier is a querier of a raw store. The engine only selects, and always with hints.
type rawQuerier struct {
	storage.Querier
	frame *Frame
	fed   []int32
}

func (q *rawQuerier) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &rawSet{SeriesSet: storage.EmptySeriesSet(), frame: q.frame, after: hints.Start - 1, through: hints.End, at: -1}
	for _, i := range q.fed {
		if engine.Matches(matchers, q.frame.names.At(int(i))) {
			set.series = append(set.series, i)
		}
	}
	return set
}

type rawSet struct {
	storage.SeriesSet
	frame          *Frame
	series         []int32
	after, through int64
	at             int

	samples []promql.Series // read when the first is asked for
	err     error
}

func (s *rawSet) Next() bool         { s.at++; return s.at < len(s.series) }
func (s *rawSet) At() storage.Series { return rawSeries{s, s.series[s.at]} }

type rawSeries struct {
	set *rawSet
	i   int32
}

func (s rawSeries) Labels() labels.Labels { return s.set.frame.names.At(int(s.i)) }

// Aggregate implements engine.Aggregator.
func (s rawSeries) Aggregate(into *window.Series) (ok bool, _ error) {
	err := s.set.frame.far.rawStore.Aggregate([]int32{s.i}, into, func(_ int32, filled bool) { ok = filled })
	return ok, unread(err)
}

func (s rawSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	set, n := s.set, s.set.frame.names.Len()
	if set.samples == nil {
		after := slices.Repeat([]int64{batch.Forever}, n)
		for _, i := range set.series {
			after[i] = set.after
		}
		set.samples = make([]promql.Series, n)
		set.err = unread(set.frame.far.rawStore.Read(set.samples, after, set.through))
	}
	if set.err != nil {
		return failed{chunkenc.NewNopIterator(), set.err}
	}
	return promql.NewStorageSeries(set.samples[s.i]).Iterator(reuse)
}

type failed struct {
	chunkenc.Iterator
	err error
}

func (f failed) Err() error { return f.err }
