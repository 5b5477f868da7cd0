package sim

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
)

// A disk is what a replica keeps through a restart.
type disk interface {
	open() (raw shard.Raw, checkpoint []byte, err error)
	save(position uint64, checkpoint []byte) error
	close() error
}

type realDisk struct {
	dir      string
	db       *rawstore.DB
	position uint64
}

func (d *realDisk) open() (_ shard.Raw, _ []byte, err error) {
	var state rawstore.State
	d.db, state, err = rawstore.Open(rawstore.Config{Dir: d.dir, ProducerLabel: producerLabel})
	return d.db, state.Data, err
}

func (d *realDisk) save(position uint64, checkpoint []byte) error {
	if position == d.position {
		return nil
	}
	d.position = position
	if err := d.db.Compact(context.Background()); err != nil {
		return err
	}
	mark, err := d.db.Mark()
	if err != nil {
		return err
	}
	return mark.Save(rawstore.State{Position: position, Data: checkpoint})
}

func (d *realDisk) close() error { return d.db.Close() }

type memoryDisk struct {
	live, saved memory
	checkpoint  []byte
	position    uint64
}

func (d *memoryDisk) open() (shard.Raw, []byte, error) {
	d.live = d.saved.clone()
	return &d.live, d.checkpoint, nil
}

func (d *memoryDisk) save(position uint64, checkpoint []byte) error {
	d.saved, d.checkpoint, d.position = d.live.clone(), checkpoint, position
	return nil
}

func (*memoryDisk) close() error { return nil }

// A memory is a raw store that is quicker to start than the real one, and less forgiving: a second
// value for a time replaces the first.
type memory struct {
	series []promql.Series
	index  map[uint64]int
}

func (m *memory) clone() memory {
	c := memory{slices.Clone(m.series), map[uint64]int{}}
	maps.Copy(c.index, m.index)
	for i, s := range c.series {
		c.series[i].Floats, c.series[i].Histograms = slices.Clone(s.Floats), slices.Clone(s.Histograms)
	}
	return c
}

func (m *memory) Querier(mint, maxt int64) (storage.Querier, error) {
	return engine.Memory(m.series).Querier(mint, maxt)
}

func (m *memory) Read(into []promql.Series, names shape.List, _ []storage.SeriesRef, after []int64, through int64) error {
	for i := range into {
		into[i] = promql.Series{}
		if at, ok := m.index[names.At(i).Hash()]; ok && after[i] < through {
			unwanted := func(t int64) bool { return t <= after[i] || t > through }
			into[i].Floats = slices.DeleteFunc(slices.Clone(m.series[at].Floats), func(p promql.FPoint) bool { return unwanted(p.T) })
			into[i].Histograms = slices.DeleteFunc(slices.Clone(m.series[at].Histograms), func(p promql.HPoint) bool { return unwanted(p.T) })
		}
	}
	return nil
}

func (*memory) Delete([]*labels.Matcher, int64, int64, func([]labels.Labels)) error {
	return errors.ErrUnsupported
}

func (m *memory) DeleteSamples(series []labels.Labels, times []int64) error {
	for i, l := range series {
		s := &m.series[m.index[l.Hash()]]
		s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return p.T == times[i] })
		s.Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return p.T == times[i] })
	}
	return nil
}

func (*memory) Horizon() int64 { return 0 }

func (*memory) WholeFrom() int64 { return 0 }

func (*memory) RaiseHorizon(int64) {}

func (m *memory) Appender(context.Context) storage.Appender { return &appender{memory: m} }

type appender struct {
	storage.Appender // A shard calls only the methods below.

	memory  *memory
	pending []promql.Sample
}

func (a *appender) Append(_ storage.SeriesRef, l labels.Labels, t int64, f float64) (storage.SeriesRef, error) {
	a.pending = append(a.pending, promql.Sample{Metric: l, T: t, F: f})
	return 0, nil
}

func (a *appender) AppendHistogram(_ storage.SeriesRef, l labels.Labels, t int64, _ *histogram.Histogram, h *histogram.FloatHistogram) (storage.SeriesRef, error) {
	a.pending = append(a.pending, promql.Sample{Metric: l, T: t, H: h.Copy()})
	return 0, nil
}

func (a *appender) Commit() error {
	m := a.memory
	for _, p := range a.pending {
		i, ok := m.index[p.Metric.Hash()]
		if !ok {
			i, m.index[p.Metric.Hash()] = len(m.series), len(m.series)
			m.series = append(m.series, promql.Series{Metric: p.Metric})
		}
		s := &m.series[i]
		if p.H != nil {
			s.Histograms = put(s.Histograms, promql.HPoint{T: p.T, H: p.H}, func(a, b promql.HPoint) int { return cmp.Compare(a.T, b.T) })
		} else {
			s.Floats = put(s.Floats, promql.FPoint{T: p.T, F: p.F}, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
		}
	}
	return nil
}

func put[P any](points []P, p P, compare func(a, b P) int) []P {
	i, found := slices.BinarySearchFunc(points, p, compare)
	if found {
		return slices.Replace(points, i, i+1, p)
	}
	return slices.Insert(points, i, p)
}
