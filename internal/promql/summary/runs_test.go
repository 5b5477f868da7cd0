package summary

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"
)

func FuzzAddingPointsIsAddingEach(f *testing.F) {
	fromSeeds(f, 60, func(t *testing.T, rng *rand.Rand) {
		var points []promql.FPoint
		for _, f := range anyFloats(rng) {
			varying := pick(rng, uint64(1), 1<<20, 1<<52)
			for range pick(rng, 1, 3, 4, 50, 2500) {
				points = append(points, promql.FPoint{F: math.Float64frombits(math.Float64bits(f) ^ rng.Uint64N(varying))})
			}
		}
		var together, each State
		kind := pick(rng, Sum, Moments, Moments, Max)
		together.Reset(kind)
		each.Reset(kind)
		together.AddPoints(points)
		for _, p := range points {
			each.Add(p.F)
		}
		if got, want := together.AppendTo(nil), each.AppendTo(nil); !bytes.Equal(got, want) {
			t.Errorf("kind %d: got %x, want %x", kind, got, want)
		}
	})
}
