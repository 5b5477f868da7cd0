package engine

import (
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/window"
)

// A FloatAppender is an iterator that can do AppendFloats without a call for each sample.
type FloatAppender interface {
	AppendFloats(dst []promql.FPoint) (_ []promql.FPoint, all bool)
}

// AppendFloats uses up a fresh iterator, whose Err the caller then checks. If all is false, the
// series may have histograms too, and what was appended is of no use.
func AppendFloats(dst []promql.FPoint, it chunkenc.Iterator) (_ []promql.FPoint, all bool) {
	if appender, ok := it.(FloatAppender); ok {
		return appender.AppendFloats(dst)
	}
	kind := it.Next()
	for ; kind == chunkenc.ValFloat; kind = it.Next() {
		t, f := it.At()
		dst = append(dst, promql.FPoint{T: t, F: f})
	}
	return dst, kind == chunkenc.ValNone
}

// AppendSamples uses up a fresh iterator, whose Err the caller then checks.
func AppendSamples(s promql.Series, it chunkenc.Iterator) promql.Series {
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		if kind == chunkenc.ValFloat {
			t, f := it.At()
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: f})
		} else {
			t, h := it.AtFloatHistogram(nil)
			s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: h})
		}
	}
	return s
}

// An Aggregator is a series that can fill a window.Series without reading every sample. If ok is false,
// it has to be read after all.
type Aggregator interface {
	Aggregate(into *window.Series) (ok bool, _ error)
}

// A PartlyHidden is a series that some windows of a range are not to see, though they cover its samples.
type PartlyHidden interface {
	// Hidden returns a test of a window's end, or nil if all see it. Who calls it before reading the samples undertakes to leave those windows out.
	Hidden() func(end int64) bool
}
