package engine

import (
	"slices"
	"sort"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// slabPoints is about how many points share an allocation.
const slabPoints = 1 << 16

// copyPoints gives each series of m points of its own. It takes a slab at a time, since the runtime can interrupt it at an
// allocation and not during a copy. A collection that had to wait for the whole would stop every other query meanwhile.
func copyPoints(m promql.Matrix) promql.Matrix {
	left := 0
	for _, s := range m {
		left += len(s.Floats)
	}
	var floats []promql.FPoint
	for i := range m {
		s := &m[i]
		if cap(floats)-len(floats) < len(s.Floats) {
			floats = make([]promql.FPoint, 0, min(left, max(1, slabPoints/len(s.Floats))*len(s.Floats)))
		}
		if len(s.Floats) > 0 {
			floats = append(floats, s.Floats...)
			left -= len(s.Floats)
			s.Floats = slices.Clip(floats[len(floats)-len(s.Floats):])
		}
		s.Histograms = slices.Clone(s.Histograms)
		for j, p := range s.Histograms {
			s.Histograms[j].H = p.H.Copy()
		}
	}
	return m
}

// result gives m the form in which the stock engine would return it.
func result(m promql.Matrix, g Grid) parser.Value {
	if g.Step != 0 {
		sort.Sort(m)
		return m
	}
	v := make(promql.Vector, len(m))
	for i, s := range m {
		v[i] = promql.Sample{Metric: s.Metric, T: g.Start}
		if len(s.Floats) > 0 {
			v[i].F = s.Floats[0].F
		} else {
			v[i].H = s.Histograms[0].H
		}
	}
	return v
}

// ToMatrix returns a vector as series of one point each, and a matrix as it is.
func ToMatrix(v parser.Value) promql.Matrix {
	vector, ok := v.(promql.Vector)
	if !ok {
		m, _ := v.(promql.Matrix)
		return m
	}
	m := make(promql.Matrix, len(vector))
	floats := make([]promql.FPoint, len(vector))
	for i, s := range vector {
		m[i].Metric = s.Metric
		if s.H == nil {
			floats[i] = promql.FPoint{T: s.T, F: s.F}
			m[i].Floats = floats[i : i+1 : i+1]
		} else {
			m[i].Histograms = []promql.HPoint{{T: s.T, H: s.H}}
		}
	}
	return m
}
