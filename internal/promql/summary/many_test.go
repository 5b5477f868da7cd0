package summary

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/value"
)

func TestAddEachGivesWhatAddDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	edges := []float64{0, math.Float64frombits(value.StaleNaN), 0x1p-12, 0x1p-13, 0x1p52, 0x1p52 - 1, 0x1p-76, 0x1p-77, 0x1p64, 1e300, 5e-324, math.NaN(), math.Inf(1)}
	const steps = 30
	for _, kind := range []Kind{Sum, Count, Min, Max, Value, Moments, Quantile} {
		var each, single, plain [steps]State
		var values [steps]float64
		for i := range steps {
			each[i].kind, single[i].kind = kind, kind
		}
		for range 5000 {
			for i := range steps {
				values[i] = math.Ldexp(0.9+rng.Float64()/10, 52-rng.IntN(1+3*i)) // The first carries into the last word.
				if i > 4 && rng.IntN(8) == 0 {
					values[i] = edges[rng.IntN(min(i/2, len(edges)))]
				}
				if i%3 == 2 && rng.IntN(2) == 0 && !math.IsNaN(values[i]) {
					values[i] = -values[i]
				}
				if !value.IsStaleNaN(values[i]) {
					single[i].Add(values[i])
				}
				plain[i] = State{kind: kind}
			}
			AddEach(each[:], values[:])
			AddPlain(plain[:], values[:])
			if ExtraBytes(plain[:]) > 0 {
				t.Fatalf("AddPlain has taken memory for %v", values)
			}
		}
		for i := range steps {
			if !bytes.Equal(each[i].AppendTo(nil), single[i].AppendTo(nil)) {
				t.Errorf("kind %d, step %d: got %+v, want %+v", kind, i, each[i], single[i])
			}
		}
	}
}
