package pinned

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

func TestABlockKeepsEveryBit(t *testing.T) {
	s := promql.Series{Metric: labels.FromStrings("__name__", "r")}
	for i, f := range []float64{math.Copysign(0, -1), math.NaN(), math.Inf(-1), math.SmallestNonzeroFloat64, 0.1} {
		s.Floats = append(s.Floats, promql.FPoint{T: int64(i), F: f})
	}
	c, err := Decode((&Contents{Series: promql.Matrix{s}}).Encode())
	if err != nil || len(c.Series) != 1 || len(c.Series[0].Floats) != len(s.Floats) {
		t.Fatal(c, err)
	}
	for i, p := range c.Series[0].Floats {
		if want := s.Floats[i]; p.T != want.T || math.Float64bits(p.F) != math.Float64bits(want.F) {
			t.Errorf("%v has become %v", want, p)
		}
	}
}
