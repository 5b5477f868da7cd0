package pinned

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// A Place is that of a point.
type Place struct {
	Series labels.Labels
	Step   int64
}

func valuesOf(all promql.Matrix) map[Place]any {
	values := map[Place]any{}
	for _, s := range all {
		for _, p := range s.Floats {
			values[Place{s.Metric, p.T}] = math.Float64bits(p.F)
		}
		for _, p := range s.Histograms {
			values[Place{s.Metric, p.T}] = fmt.Sprint(p.H)
		}
	}
	return values
}

// Differences returns the places at which two sets of series differ, in no order.
func Differences(a, b promql.Matrix) (places []Place) {
	ofA, ofB := valuesOf(a), valuesOf(b)
	for at, value := range ofA {
		if ofB[at] != value {
			places = append(places, at)
		}
	}
	for at := range ofB {
		if ofA[at] == nil {
			places = append(places, at)
		}
	}
	return places
}

// Choose returns the points that pass a test.
func Choose(all promql.Matrix, stays func(Place) bool) (chosen promql.Matrix) {
	for _, s := range all {
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return !stays(Place{s.Metric, p.T}) })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return !stays(Place{s.Metric, p.T}) })
		if len(s.Floats)+len(s.Histograms) > 0 {
			chosen = append(chosen, s)
		}
	}
	return chosen
}
