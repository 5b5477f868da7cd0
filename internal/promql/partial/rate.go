package partial

import (
	"unique"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/window"
)

// Most of all summary work is rate and increase, and most of that depends only on timestamps, which the
// series of one scrape have in common. A timing holds that part, for one call on one grid.
type timing struct {
	signature unique.Handle[string]
	grid      engine.Grid
	points    []promql.FPoint // of the series that it was made for
	windows   []timedWindow   // by step
}

type timedWindow struct {
	first, last int32 // of the points
	// factor turns the rise of a counter that is far from zero into the result.
	factor float64
}

// rates is over for rate and increase. It gives the same bits as Prometheus's function, to which it leaves the
// windows with a reset.
func (k *rangeKernel) rates(dst []cell, f *Frame, series int32, g engine.Grid) []cell {
	points, m := f.withoutMarkers(series), &f.timing
	points = column.Within(points, g.Start-k.offset-k.span, g.End-k.offset)
	sameTimes, resets := m.signature == k.signature && m.grid == g && len(m.points) == len(points), false
	for i, p := range points {
		sameTimes = sameTimes && p.T == m.points[i].T
		resets = resets || i > 0 && p.F < points[i-1].F
	}
	if !sameTimes {
		k.time(m, points, g)
	}
	f.spend(len(points))
	for step, w := range m.windows {
		if w.last <= w.first {
			dst = append(dst, cell{})
			continue
		} else if resets && hasReset(points[w.first:w.last+1]) {
			dst = k.calls(dst, f, series, points, engine.Grid{Start: g.At(step), End: g.At(step), Step: g.Step})
			continue
		}
		oldest, factor := points[w.first], w.factor
		rise := points[w.last].F - oldest.F
		if !window.FarFromZero(oldest.F, rise, int(w.last-w.first)+1) {
			end := g.At(step) - k.offset
			factor = window.Extrapolation(oldest, points[w.last].T, int(w.last-w.first)+1, rise, end-k.span, end, k.per)
		}
		dst = append(dst, cell{rise * factor, true})
	}
	return dst
}

func (k *rangeKernel) time(m *timing, points []promql.FPoint, g engine.Grid) {
	*m = timing{k.signature, g, points, m.windows[:0]}
	from, to := 0, 0
	for end := g.Start - k.offset; end <= g.End-k.offset; end += g.Step {
		for to < len(points) && points[to].T <= end {
			to++
		}
		for from < to && points[from].T <= end-k.span {
			from++
		}
		w := timedWindow{first: int32(from), last: int32(to - 1)}
		if to-from >= 2 {
			w.factor = window.Extrapolation(points[from], points[to-1].T, to-from, 0, end-k.span, end, k.per)
		}
		m.windows = append(m.windows, w)
	}
}

func hasReset(points []promql.FPoint) bool {
	for i := 1; i < len(points); i++ {
		if points[i].F < points[i-1].F {
			return true
		}
	}
	return false
}
