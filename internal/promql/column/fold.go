package column

import (
	"math"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

// A fold is two floats that stand for all of a column's in one page. If no two can, the second is NaN.
type fold [2]float64

// AppendFolded is AppendFloats for a series that is wanted for its Extremes or as Summed. The points are fewer than the
// window's samples, which it counts, but have the same extremes or the same exact sum. Their times are only within the window.
func (r *Reader) AppendFolded(dst []promql.FPoint, use Use, series int32, after, through int64) (_ []promql.FPoint, samples int) {
	column, w := r.find(use, series, after, through)
	if w == nil || w.count == 0 {
		return dst, 0
	}
	for at := w.first.page; at <= w.last.page; at++ {
		if at == w.first.page || at == w.last.page {
			dst = r.appendPage(dst, w, column, at)
		} else if offsets, _, _ := w.band.pages[at].find(column); len(offsets) == 0 {
			continue
		} else if f := r.foldOf(w.band, column, at); math.IsNaN(f[1]) {
			dst = r.appendPage(dst, w, column, at)
		} else {
			dst = append(dst, promql.FPoint{T: w.first.t, F: f[0]}, promql.FPoint{T: w.first.t, F: f[1]})
		}
	}
	return dst, w.count
}

// foldOf folds all of a page's columns, the first time.
func (r *Reader) foldOf(b *band, column int32, at int) fold {
	p := &b.pages[at]
	if p.folds == nil {
		v := r.valuesOf(b, at)
		if v == nil {
			return fold{}
		}
		folds := make([]fold, len(b.series))
		for i := range folds {
			offsets, _, _ := p.find(int32(i))
			r.points = v.appendRows(r.points[:0], int32(i), 0, 0, offsets)
			if b.use == Extremes {
				folds[i] = extremesOf(r.points)
			} else {
				folds[i] = sumOf(r.points)
			}
		}
		p.folds = &folds
	}
	return (*p.folds)[column]
}

func extremesOf(points []promql.FPoint) fold {
	a := window.Aggregate{Min: math.NaN(), Max: math.NaN()}
	for _, p := range points {
		a.Widen(p.F, p.F)
	}
	return fold{a.Min, a.Max}
}

// sumOf returns the rounded sum, and what the rounding left.
func sumOf(points []promql.FPoint) (f fold) {
	var rest summary.State
	for _, p := range points {
		rest.Add(p.F)
	}
	for i := range f {
		f[i] = rest.Sum()
		rest.Add(-f[i])
	}
	if rest.Sum() != 0 {
		f[1] = math.NaN()
	}
	return f
}
