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

// Differ reports whether two sets of series have different points.
func Differ(a, b promql.Matrix) bool { return !maps.Equal(valuesOf(a), valuesOf(b)) }

// With adds where a block's series differ from what the samples give now. It also adds each point at the steps that have
// lost samples, since a mean may be the same without them, and yet not once others have come.
func (k Kept) With(archived, evaluated promql.Matrix, erased Steps, step int64) Kept {
	was, is := valuesOf(archived), valuesOf(evaluated)
	var added []place
	for _, side := range []map[place]any{was, is} {
		for at := range side {
			if (was[at] != is[at] || erased.has(at.step)) && !k.has(at) {
				added = append(added, at)
			}
		}
	}
	slices.SortFunc(added, func(a, b place) int { return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.step, b.step)) })
	var runs Kept
	for _, at := range added {
		if last := len(runs) - 1; last >= 0 && runs[last].Series == at.series && at.step <= runs[last].Steps.To+step {
			runs[last].Steps.To = at.step
		} else {
			runs = append(runs, KeptSeries{at.series, Steps{at.step, at.step}})
		}
	}
	runs = append(runs, k...)
	slices.SortStableFunc(runs, func(a, b KeptSeries) int { return cmp.Compare(a.Series, b.Series) })
	return runs
}

func (s Steps) has(t int64) bool { return s.From <= t && t <= s.To }

func (k Kept) has(at place) bool {
	i, _ := slices.BinarySearchFunc(k, at.series, func(each KeptSeries, series uint64) int { return cmp.Compare(each.Series, series) })
	for ; i < len(k) && k[i].Series == at.series; i++ {
		if k[i].Steps.has(at.step) {
			return true
		}
	}
	return false
}

// Within returns the points that are kept, and Outside the others.
func (k Kept) Within(all promql.Matrix) promql.Matrix  { return k.choose(all, true) }
func (k Kept) Outside(all promql.Matrix) promql.Matrix { return k.choose(all, false) }

func (k Kept) choose(all promql.Matrix, within bool) promql.Matrix {
	return choose(all, func(at place) bool { return within == k.has(at) })
}

// Beside returns the points that a block lacks, at the steps at which it keeps some of the same group.
// A kept series that the block does not have is in the group "".
func (k Kept) Beside(archived, all promql.Matrix, groupOf func(labels.Labels) string) promql.Matrix {
	was, groups, keeps := valuesOf(archived), map[uint64]string{}, map[string][]Steps{}
	learn := func(some promql.Matrix) {
		for _, s := range some {
			groups[labels.StableHash(s.Metric)] = groupOf(s.Metric)
		}
	}
	learn(archived)
	for _, each := range k {
		if group := groups[each.Series]; !slices.Contains(keeps[group], each.Steps) {
			keeps[group] = append(keeps[group], each.Steps)
		}
	}
	learn(all)
	return choose(all, func(at place) bool {
		return was[at] == nil && slices.ContainsFunc(keeps[groups[at.series]], func(s Steps) bool { return s.has(at.step) })
	})
}

// Beside returns the points that a block lacks at the steps.
func (s Steps) Beside(archived, all promql.Matrix) promql.Matrix {
	was := valuesOf(archived)
	return choose(all, func(at place) bool { return was[at] == nil && s.has(at.step) })
}

// Without leaves out, at the steps, the points that some other series have too.
func (s Steps) Without(all, others promql.Matrix) promql.Matrix {
	own, theirs := valuesOf(all), valuesOf(others)
	return choose(all, func(at place) bool { return !s.has(at.step) || own[at] != theirs[at] })
}

func choose(all promql.Matrix, stays func(place) bool) (chosen promql.Matrix) {
	for _, s := range all {
		series := labels.StableHash(s.Metric)
		goes := func(t int64) bool { return !stays(place{series, t}) }
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return goes(p.T) })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return goes(p.T) })
		if len(s.Floats)+len(s.Histograms) > 0 {
			chosen = append(chosen, s)
		}
	}
	return chosen
}
