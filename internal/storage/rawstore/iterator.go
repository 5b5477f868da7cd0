package rawstore

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/storage/rawstore/bundle"
)

// An iterator goes through a series' floats and histograms in order of time.
type iterator struct {
	points bundle.Points
	err    error

	nextFloat, nextHistogram int
	kind                     chunkenc.ValueType
	current                  promql.FPoint // of a histogram, only the time
}

func (it *iterator) start(err error) {
	*it = (iterator{points: it.points, err: err})
	if err != nil {
		it.points.Reset()
	}
}

func (it *iterator) Next() chunkenc.ValueType {
	floats := it.points.Floats[it.nextFloat:]
	histograms := it.points.Histograms[it.nextHistogram:]
	switch {
	case len(floats) > 0 && (len(histograms) == 0 || floats[0].T <= histograms[0].T):
		it.kind, it.current = chunkenc.ValFloat, floats[0]
		it.nextFloat++
		if len(histograms) > 0 && histograms[0].T == floats[0].T {
			it.nextHistogram++
		}
	case len(histograms) > 0:
		it.kind = chunkenc.ValFloatHistogram
		it.current.T = histograms[0].T
		it.nextHistogram++
	default:
		it.kind = chunkenc.ValNone
	}
	return it.kind
}

func (it *iterator) Seek(t int64) chunkenc.ValueType {
	for (it.kind == chunkenc.ValNone || it.current.T < t) && it.Next() != chunkenc.ValNone {
	}
	return it.kind
}

// AppendFloats implements engine.FloatAppender.
func (it *iterator) AppendFloats(dst []promql.FPoint) (_ []promql.FPoint, all bool) {
	return append(dst, it.points.Floats...), len(it.points.Histograms) == 0
}

// HasHistograms implements engine.HistogramTeller.
func (it *iterator) HasHistograms() bool { return len(it.points.Histograms) > 0 }

func (it *iterator) At() (int64, float64) { return it.current.T, it.current.F }
func (it *iterator) AtT() int64           { return it.current.T }
func (*iterator) AtST() int64             { return 0 }
func (it *iterator) Err() error           { return it.err }

func (*iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("the raw store has only float histograms")
}

func (it *iterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if into == nil {
		into = new(histogram.FloatHistogram)
	}
	it.points.Histograms[it.nextHistogram-1].H.CopyTo(into)
	return it.current.T, into
}

// Iterate returns an iterator over the points that fill sets, which are in order. They may be in the memory of the one that is reused.
func Iterate(reuse chunkenc.Iterator, fill func(*bundle.Points) error) chunkenc.Iterator {
	it, ok := reuse.(*iterator)
	if !ok {
		it = new(iterator)
	}
	it.start(fill(&it.points))
	return it
}
