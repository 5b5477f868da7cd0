package engine

import (
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/summary"
)

// An accumulator aggregates the members of one group, at each step of a grid.
//
// A summary.State takes any float into an exact sum, in about 5 ns. Two floats hold nearly every sum of a real metric
// exactly too, and take a third of that. So a term goes to a State only if they would have to round it.
type accumulator struct {
	kind   summary.Kind
	grid   Grid
	sums   []twoFloats     // of a Sum
	joined []int32         // of a Sum or a Count: how many more members those have at each step than at the one before
	states []summary.State // for all else; nil until there is some
}

// twoFloats stand for their sum.
type twoFloats struct{ high, low float64 }

func newAccumulator(kind summary.Kind, g Grid) accumulator {
	a := accumulator{kind: kind, grid: g}
	if kind == summary.Sum {
		a.sums = make([]twoFloats, g.Len())
	}
	if kind == summary.Sum || kind == summary.Count {
		a.joined = make([]int32, g.Len()+1)
	}
	return a
}

// add takes a member's points.
func (a *accumulator) add(points []promql.FPoint) {
	for len(points) > 0 {
		first, n := a.grid.index(points[0].T), len(points)
		if points[n-1].T != a.grid.At(first+n-1) {
			for n = 1; points[n].T == a.grid.At(first+n); n++ {
			}
		}
		a.addRun(first, points[:n])
		points = points[n:]
	}
}

// addRun takes points at consecutive steps.
func (a *accumulator) addRun(first int, points []promql.FPoint) {
	if a.joined == nil {
		states := a.needStates()[first:][:len(points)]
		for i, p := range points {
			states[i].Add(p.F)
		}
		return
	}
	a.joined[first]++
	a.joined[first+len(points)]--
	for i := 0; a.sums != nil && i < len(points); i++ {
		if i += addExactly(a.sums[first+i:], points[i:]); i < len(points) {
			a.needStates()[first+i].Add(points[i].F)
			a.joined[first+i]--
			a.joined[first+i+1]++
		}
	}
}

// addExactly adds each point to the sum in its place, and counts them. It stops at the first that would be rounded, or is not finite.
func addExactly(sums []twoFloats, points []promql.FPoint) int {
	sums = sums[:len(points)]
	for i := range points {
		sum := &sums[i]
		high, lost := twoSum(sum.high, points[i].F)
		low := sum.low + lost
		if low-sum.low != lost || low-lost != sum.low { // Taking away the larger term is exact, so that test finds any rounding.
			return i
		}
		*sum = twoFloats{high, low}
	}
	return len(points)
}

// twoSum is Knuth's. It returns the rounded sum, and exactly what that lacks.
func twoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	ofB := sum - a
	return sum, (a - (sum - ofB)) + (b - ofB)
}

func (a *accumulator) needStates() []summary.State {
	if a.states == nil {
		a.states = make([]summary.State, a.grid.Len())
		for i := range a.states {
			a.states[i].Reset(a.kind)
		}
	}
	return a.states
}

// each visits the steps at which the group has members, and uses it up. A sum that is all in two floats goes to plain, if that is not nil.
func (a *accumulator) each(visit func(t int64, state *summary.State), plain func(t int64, sum twoFloats, members int)) {
	var scratch summary.State
	members := 0
	for i := range a.grid.Len() {
		var sum twoFloats
		if a.joined != nil {
			members += int(a.joined[i])
		}
		if a.sums != nil {
			sum = a.sums[i]
		}
		state := &scratch
		switch {
		case a.states != nil && !a.states[i].Empty():
			state = &a.states[i]
		case members == 0:
			continue
		case plain != nil:
			plain(a.grid.At(i), sum, members)
			continue
		default:
			scratch.Reset(a.kind)
		}
		state.AddSum(uint64(members), sum.high, sum.low)
		visit(a.grid.At(i), state)
	}
}
