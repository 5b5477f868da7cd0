package querytest

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// Numbers is a query's result as a flat set of numbers, in which the order of series and the
// layout of histograms play no part.
type Numbers map[Place]float64

// A Place says where in a result a number stands.
type Place struct {
	Series string
	T      int64
	Field  string // of a histogram
}

// Flatten returns the numbers of a value.
func Flatten(v parser.Value) Numbers {
	n := Numbers{}
	if s, ok := v.(promql.Scalar); ok {
		n[Place{Series: "scalar", T: s.T}] = s.V
	}
	for _, s := range engine.ToMatrix(v) {
		name := s.Metric.String()
		for _, p := range s.Floats {
			n.add(Place{name, p.T, ""}, p.F)
		}
		for _, p := range s.Histograms {
			n.addHistogram(name, p.T, p.H)
		}
	}
	return n
}

// add keeps a repeated point visible.
func (n Numbers) add(at Place, v float64) {
	if _, ok := n[at]; ok {
		at.Field += " again"
	}
	n[at] = v
}

func (n Numbers) addHistogram(series string, t int64, h *histogram.FloatHistogram) {
	n.add(Place{series, t, "count"}, h.Count)
	n.add(Place{series, t, "sum"}, h.Sum)
	for it := h.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			n.add(Place{series, t, fmt.Sprint("bucket ", b.Lower, " ", b.Upper)}, b.Count)
		}
	}
}

// Differences returns the places at which n is not within a relative tolerance of want, in order.
func (n Numbers) Differences(want Numbers, tolerance float64) []Place {
	places := map[Place]bool{}
	for at, v := range n {
		if w, ok := want[at]; !ok || !near(v, w, tolerance) {
			places[at] = true
		}
	}
	for at := range want {
		if _, ok := n[at]; !ok {
			places[at] = true
		}
	}
	return slices.SortedFunc(maps.Keys(places), func(a, b Place) int {
		return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.Series, b.Series), cmp.Compare(a.Field, b.Field))
	})
}

func near(v, want, tolerance float64) bool {
	bothNaN := math.IsNaN(v) && math.IsNaN(want)
	return v == want || bothNaN || !math.IsInf(want, 0) && math.Abs(v-want) <= tolerance*math.Abs(want)
}

// Describe says how n and want differ at a place.
func (n Numbers) Describe(want Numbers, at Place) string {
	show := func(n Numbers) string {
		if v, ok := n[at]; ok {
			return fmt.Sprint(v)
		}
		return "nothing"
	}
	return fmt.Sprintf("%s %s at %d is %s, want %s", at.Series, at.Field, at.T, show(n), show(want))
}
