package summary

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
)

var allKinds = []Kind{Sum, Count, Min, Max, Value, Moments, Quantile, Ranks, Distinct}

// fromSeeds checks a law on many seeds in a plain test run, and on more under -fuzz.
func fromSeeds(f *testing.F, seeds uint64, law func(*testing.T, *rand.Rand)) {
	for seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) { law(t, rand.New(rand.NewPCG(seed, 0))) })
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

var negativeZero = math.Copysign(0, -1)

// finiteFloats mixes a few families, each aimed at one way to round wrongly.
func finiteFloats(rng *rand.Rand) []float64 {
	scale := rng.IntN(2000) - 1074
	families := []func() float64{
		func() float64 { return rng.ExpFloat64() },
		func() float64 { return float64(rng.IntN(4)) },
		func() float64 { return math.Float64frombits(rng.Uint64N(0x7ff << 52)) },
		func() float64 { return math.Float64frombits(rng.Uint64N(1 << rng.IntN(55))) },      // Subnormals.
		func() float64 { return math.Ldexp(rng.Float64(), rng.IntN(240)-150) },              // The window's edges.
		func() float64 { return math.Ldexp(1, scale+pick(rng, 0, 1, 52, 53, 54, 97)) },      // Ties.
		func() float64 { return math.Ldexp(1, pick(rng, 60, 7, 8, -100, -200, -1074)) },     // Ties broken from afar.
		func() float64 { return math.Ldexp(rng.Float64(), -530) },                           // Subnormal squares.
		func() float64 { return 1e9 + rng.Float64()/1e3 },                                   // A variance lost in the mean.
		func() float64 { return pick(rng, math.MaxFloat64, 0x1p970, 0x1p969, 0x1p1023, 0) }, // Overflow.
	}
	chosen := []func() float64{pick(rng, families...), pick(rng, families...)}[:1+rng.IntN(2)]
	negatives := pick(rng, 0, 0.5, 1)
	floats := make([]float64, 1+rng.IntN(pick(rng, 4, 40)))
	for i := range floats {
		floats[i] = pick(rng, chosen...)()
		if rng.Float64() < negatives {
			floats[i] = -floats[i]
		}
		if i > 0 && rng.IntN(8) == 0 {
			floats[i] = -floats[rng.IntN(i)]
		}
	}
	return floats
}

func anyFloats(rng *rand.Rand) []float64 {
	floats := finiteFloats(rng)
	for range pick(rng, 0, 0, 1, 3) {
		floats[rng.IntN(len(floats))] = pick(rng, math.NaN(), math.Inf(1), math.Inf(-1), 0, negativeZero)
	}
	return floats
}

// someHistograms returns histograms that vary in a random subset of their properties.
func someHistograms(rng *rand.Rand) []promql.Sample {
	schemas := pick(rng, []int32{3}, []int32{-2, 0, 1, 3, 8}, []int32{-53}, []int32{-53}, []int32{-53, 2})
	bounds := pick(rng, [][]float64{{1, 2, 3, 4, 5, 6, 7, 8}}, [][]float64{{1, 2, 3, 4, 5, 6, 7, 8}, {1, 2, 3, 4, 5, 6, 7, 9}})
	thresholds := pick(rng, []float64{0}, []float64{0x1p-128}, []float64{0, 0x1p-128, 0x1p-64})
	hints := pick(rng, [][]histogram.CounterResetHint{{0}, {1}, {2}, {3}, {0, 2}, {1, 3}, {0, 1, 2, 3}}...)
	side := func(offset int32) ([]histogram.Span, []float64) {
		spans := []histogram.Span{{Offset: offset, Length: 1 + rng.Uint32N(3)}, {Offset: rng.Int32N(3), Length: rng.Uint32N(3)}}
		counts := make([]float64, spans[0].Length+spans[1].Length)
		for i := range counts {
			counts[i] = pick(rng, 0, 1, rng.ExpFloat64(), rng.Float64()*1e30)
		}
		return spans, counts
	}
	samples := make([]promql.Sample, 1+rng.IntN(8))
	for i := range samples {
		h := &histogram.FloatHistogram{
			Schema: pick(rng, schemas...), CounterResetHint: pick(rng, hints...),
			Count: rng.ExpFloat64(), Sum: pick(rng, rng.ExpFloat64(), 1, 2, 3, 4, 5, 6, math.NaN()),
		}
		if h.UsesCustomBuckets() {
			h.CustomValues = pick(rng, bounds...)
			h.PositiveSpans, h.PositiveBuckets = side(rng.Int32N(3))
		} else {
			h.ZeroThreshold, h.ZeroCount = pick(rng, thresholds...), rng.Float64()
			h.PositiveSpans, h.PositiveBuckets = side(rng.Int32N(20) - 10)
			h.NegativeSpans, h.NegativeBuckets = side(rng.Int32N(20) - 10)
		}
		samples[i].H = h
	}
	return samples
}

func samplesOf(floats []float64) []promql.Sample {
	samples := make([]promql.Sample, len(floats))
	for i, f := range floats {
		samples[i].F = f
	}
	return samples
}

func anySamples(rng *rand.Rand) []promql.Sample {
	switch rng.IntN(4) {
	case 0:
		return someHistograms(rng)
	case 1:
		return append(someHistograms(rng), samplesOf(anyFloats(rng))...)
	default:
		return samplesOf(anyFloats(rng))
	}
}

func stateOf(kind Kind, samples []promql.Sample) *State {
	s := new(State)
	s.Reset(kind)
	for _, sample := range samples {
		if sample.H != nil {
			s.AddHistogram(sample.H)
		} else if kind == Distinct {
			s.AddItem(math.Float64bits(sample.F))
		} else {
			s.Add(sample.F)
		}
	}
	return s
}

func floatState(kind Kind, floats ...float64) *State { return stateOf(kind, samplesOf(floats)) }

// same tells the zeros apart, and no NaNs.
func same(a, b float64) bool {
	return math.Float64bits(a) == math.Float64bits(b) || math.IsNaN(a) && math.IsNaN(b)
}

func mustMerge(t testing.TB, s *State, encoded []byte) {
	t.Helper()
	if err := s.Merge(encoded); err != nil {
		t.Fatalf("Merge(%x): %v", encoded, err)
	}
}
