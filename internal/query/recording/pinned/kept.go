package pinned

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// Kept are the parts of a block that the samples no longer give, since some have been deleted. There the block is the last
// copy, also of the lack of a point. They are in the order of their series.
type Kept []KeptSeries

// A KeptSeries is known by the stable hash of its labels.
type KeptSeries struct {
	Series uint64
	Steps  Steps
}

type place struct {
	series uint64
	step   int64
}

func valuesOf(all promql.Matrix) map[place]any {
	values := map[place]any{}
	for _, s := range all {
		series := labels.StableHash(s.Metric)
		for _, p := range s.Floats {
			values[place{series, p.T}] = math.Float64bits(p.F)
		}
		for _, p := range s.Histograms {
			values[place{series, p.T}] = fmt.Sprint(p.H)
		}
	}
	return values
}

// With adds where a block's series differ from what the samples give now.
func (k Kept) With(archived, evaluated promql.Matrix) (all Kept) {
	steps := map[uint64]Steps{}
	for _, s := range k {
		steps[s.Series] = s.Steps
	}
	was, is := valuesOf(archived), valuesOf(evaluated)
	for _, side := range []map[place]any{was, is} {
		for at := range side {
			if was[at] != is[at] {
				known := steps[at.series]
				steps[at.series] = Steps{earliest(known.From, at.step), max(known.To, at.step)}
			}
		}
	}
	for _, series := range slices.Sorted(maps.Keys(steps)) {
		all = append(all, KeptSeries{series, steps[series]})
	}
	return all
}

// Within returns the points that are kept, and Outside the others.
func (k Kept) Within(all promql.Matrix) promql.Matrix  { return k.choose(all, true) }
func (k Kept) Outside(all promql.Matrix) promql.Matrix { return k.choose(all, false) }

func (k Kept) choose(all promql.Matrix, within bool) (chosen promql.Matrix) {
	for _, s := range all {
		i, found := slices.BinarySearchFunc(k, labels.StableHash(s.Metric), func(each KeptSeries, series uint64) int { return cmp.Compare(each.Series, series) })
		goes := func(t int64) bool { return within != (found && k[i].Steps.From <= t && t <= k[i].Steps.To) }
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return goes(p.T) })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return goes(p.T) })
		if len(s.Floats)+len(s.Histograms) > 0 {
			chosen = append(chosen, s)
		}
	}
	return chosen
}
