package program

import (
	"context"
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

// runEngine does some steps of a task that its routine cannot.
func (f *Frame) runEngine(t *task, g engine.Grid) {
	series := f.program.seriesOf(t.binding)
	began := f.now()
	results, notes, err := f.evalWithin(t, g, f.queryable(t, series))
	t.spent += int((f.now() - began) / valueTime)
	if err == nil {
		err = f.checkResults(series, results, g)
	}
	if err != nil {
		f.fail(t, g, err)
		return
	}
	for _, note := range notes {
		if errors.Is(note, annotations.PossibleNonCounterInfo) || errors.Is(note, annotations.HistogramQuantileForcedMonotonicityInfo) {
			t.patch.Note(cells.Annotation(note.Error()), g)
		} else {
			t.patch.Note(cells.Unusual, g)
		}
	}
	for i := range results {
		t.addResult(&results[i], g)
	}
}

func (t *task) addResult(result *promql.Series, g engine.Grid) {
	merge := t.def.Merge
	filter := t.view.Filter
	all := t.patch.Grid
	var states []summary.State
	var item uint64
	add := func(at int64, v float64, h *histogram.FloatHistogram) {
		if states == nil {
			states = t.patch.States(t.view.Group(cells.Key(merge.Group(result.Metric))))
			if merge.Kind == summary.Distinct {
				item = merge.Item(result.Metric)
			}
		}
		switch state := &states[(at-all.Start)/all.Step]; {
		case merge.Kind == summary.Distinct:
			state.AddItem(item)
		case h != nil:
			state.AddHistogram(h)
		default:
			state.Add(v)
		}
	}
	for _, p := range result.Floats {
		if !t.patch.Failed() && (filter.Op == 0 || compare(filter.Op, p.F, filter.Threshold)) {
			add(p.T, p.F, nil)
		}
	}
	for _, p := range result.Histograms {
		add(p.T, 0, p.H)
		if p.H.CounterResetHint != histogram.GaugeType { // A raw histogram's hint depends on where storage began its chunk.
			t.patch.MarkFragile()
		}
		if merge.Kind == summary.Value && (isMinusZero(p.H.Count) || isMinusZero(p.H.Sum)) {
			t.patch.Note(cells.Unusual, g)
		}
	}
}

// isMinusZero finds what a summary cannot keep of a histogram, whose fields it holds as exact sums.
func isMinusZero(f float64) bool { return f == 0 && math.Signbit(f) }

// queryable gives the engine a task's series.
func (f *Frame) queryable(t *task, series []int32) storage.Queryable {
	m := &f.machine
	inMemory := m.origin == fromSamples || m.origin == fromRecent && t.routine.code == nil // A store has only what the routine reads.
	if !inMemory {
		return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) {
			return &sourceQuerier{Querier: storage.NoopQuerier(), loader: &m.loader, fed: series}, nil
		})
	}
	fed := make([]promql.Series, len(series))
	for n, i := range series {
		if m.origin == fromRecent {
			fed[n].Floats = m.recent.Samples(i, allOf(t.def))
		} else {
			fed[n] = m.samples[i]
		}
		fed[n].Metric = m.names.At(int(i))
	}
	return engine.Memory(fed)
}

// A sourceQuerier is a querier of a Source. The engine only selects, and always with hints.
type sourceQuerier struct {
	storage.Querier
	loader *loader
	fed    []int32
}

func (q *sourceQuerier) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &sourceSet{SeriesSet: storage.EmptySeriesSet(), loader: q.loader, after: hints.Start - 1, through: hints.End, at: -1}
	for _, i := range q.fed {
		if engine.Matches(matchers, q.loader.names.At(int(i))) {
			set.series = append(set.series, i)
		}
	}
	return set
}

type sourceSet struct {
	storage.SeriesSet
	loader         *loader
	series         []int32
	after, through int64
	at             int

	samples []promql.Series // read when the first is asked for
	err     error
}

func (s *sourceSet) Next() bool         { s.at++; return s.at < len(s.series) }
func (s *sourceSet) At() storage.Series { return sourceSeries{s, s.series[s.at]} }

type sourceSeries struct {
	set *sourceSet
	i   int32
}

func (s sourceSeries) Labels() labels.Labels { return s.set.loader.names.At(int(s.i)) }

// Aggregate implements engine.Aggregator.
func (s sourceSeries) Aggregate(into *window.Series) (ok bool, _ error) {
	err := s.set.loader.source.Aggregate([]int32{s.i}, into, func(_ int32, filled bool) { ok = filled })
	return ok, unread(err)
}

func (s sourceSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	set := s.set
	if set.samples == nil {
		set.samples = make([]promql.Series, set.loader.names.Len())
		set.err = set.loader.read(set.samples, set.series, set.after, set.through)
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
