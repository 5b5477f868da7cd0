package engine

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// A window moves forward over one series' floats. It stops at the first histogram.
type window struct {
	it          chunkenc.Iterator
	kind        chunkenc.ValueType // of next
	next        promql.FPoint      // read, but after the window
	points      []promql.FPoint
	first       int // of the points in the window
	skipMarkers bool
}

func (w *window) open(series storage.Series) {
	*w = window{it: series.Iterator(w.it), kind: chunkenc.ValFloat, next: promql.FPoint{T: math.MinInt64}, points: w.points[:0]}
}

func (w *window) metHistogram() bool {
	return w.kind != chunkenc.ValFloat && w.kind != chunkenc.ValNone
}

// move returns the points in (after, through], which last until the next move.
func (w *window) move(after, through int64) []promql.FPoint {
	it, kind, next, points := w.it, w.kind, w.next, w.points
	if kind == chunkenc.ValFloat && next.T <= after {
		if kind, points, w.first = it.Seek(after+1), points[:0], 0; kind == chunkenc.ValFloat {
			next.T, next.F = it.At()
		}
	}
	for kind == chunkenc.ValFloat && next.T <= through {
		if !w.skipMarkers || !value.IsStaleNaN(next.F) {
			points = append(points, next)
		}
		if kind = it.Next(); kind == chunkenc.ValFloat {
			next.T, next.F = it.At()
		}
	}
	for w.first < len(points) && points[w.first].T <= after {
		w.first++
	}
	w.kind, w.next, w.points = kind, next, points
	return points[w.first:]
}
