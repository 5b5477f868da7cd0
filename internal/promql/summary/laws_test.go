package summary

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
)

func FuzzSumAvgAndVarianceAreCorrectlyRounded(f *testing.F) {
	fromSeeds(f, 1500, func(t *testing.T, rng *rand.Rand) {
		floats := finiteFloats(rng)
		s := floatState(Moments)
		for part := range slices.Chunk(floats, 1+rng.IntN(len(floats))) {
			mustMerge(t, s, floatState(Moments, part...).AppendTo(nil))
		}
		n, sum, spread := big.NewRat(int64(len(floats)), 1), new(big.Rat), new(big.Rat)
		for _, f := range floats {
			sum.Add(sum, new(big.Rat).SetFloat64(f))
		}
		mean := new(big.Rat).Quo(sum, n)
		for _, f := range floats {
			d := new(big.Rat).SetFloat64(f)
			spread.Add(spread, d.Mul(d.Sub(d, mean), d))
		}
		check := func(name string, got float64, exact *big.Rat) {
			if want, _ := exact.Float64(); !same(got, want) {
				t.Errorf("%s of %x = %x, want %x", name, floats, got, want)
			}
		}
		check("sum", floatState(Sum, floats...).Sum(), sum)
		check("merged sum", s.Sum(), sum)
		check("avg", s.Avg(), mean)
		variance, ok := s.Variance()
		check("variance", variance, spread.Quo(spread, n))
		if !ok {
			t.Errorf("variance of %x is not ok", floats)
		}
	})
}

func FuzzOrderAndGroupingNeverChangeTheEncoding(f *testing.F) {
	fromSeeds(f, 500, func(t *testing.T, rng *rand.Rand) {
		samples := anySamples(rng)
		s := stateOf(Sum, anySamples(rng)) // Reset must leave nothing of these.
		for _, kind := range allKinds {
			want := stateOf(kind, samples).AppendTo(nil)
			rng.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
			s.Reset(kind)
			for part := range slices.Chunk(samples, 1+rng.IntN(len(samples))) {
				mustMerge(t, s, stateOf(kind, part).AppendTo(nil))
				mustMerge(t, s, stateOf(kind, nil).AppendTo(nil))
			}
			if got := s.AppendTo(nil); !bytes.Equal(got, want) {
				t.Errorf("kind %d of %v:\n got %x\nwant %x", kind, samples, got, want)
			}
		}
	})
}

func FuzzRetractLeavesNoTrace(f *testing.F) {
	fromSeeds(f, 500, func(t *testing.T, rng *rand.Rand) {
		samples := append(anySamples(rng), anySamples(rng)...)
		for _, kind := range allKinds {
			s, left := stateOf(kind, samples), samples
			for len(left) > 0 {
				cut := 1 + rng.IntN(len(left))
				part, before := stateOf(kind, left[:cut]).AppendTo(nil), s.AppendTo(nil)
				left = left[cut:]
				rest := stateOf(kind, left)
				possible := rest.Floats() == 0 || same(rest.Extreme(), s.Extreme()) || kind != Min && kind != Max
				if ok := s.Retract(part); ok != possible {
					t.Fatalf("kind %d: retracting %x from %x = %v", kind, part, before, ok)
				}
				want := rest.AppendTo(nil)
				if !possible {
					want = before
				}
				if got := s.AppendTo(nil); !bytes.Equal(got, want) {
					t.Fatalf("kind %d: %x less %x:\n got %x\nwant %x", kind, before, part, got, want)
				}
				if !possible {
					s = rest
				}
			}
			if !s.Empty() {
				t.Errorf("kind %d is not empty after retracting everything", kind)
			}
		}
	})
}

func FuzzValueReturnsItsSampleOnceTheDuplicateGoes(f *testing.F) {
	fromSeeds(f, 200, func(t *testing.T, rng *rand.Rand) {
		want, duplicate := anySamples(rng)[0], stateOf(Value, anySamples(rng)[:1]).AppendTo(nil)
		s := stateOf(Value, nil)
		mustMerge(t, s, stateOf(Value, []promql.Sample{want}).AppendTo(nil))
		mustMerge(t, s, duplicate)
		if f, h := s.Value(); s.Count() != 2 || !math.IsNaN(f) || h != nil {
			t.Errorf("duplicate: count %d, value %v, %v", s.Count(), f, h)
		}
		s.Retract(duplicate)
		f, h := s.Value()
		if want.H == nil && (h != nil || !same(f, want.F)) {
			t.Errorf("value = %v, %v, want %v", f, h, want.F)
		}
		if want.H != nil && (h == nil || h.String() != want.H.String() || h.CounterResetHint != want.H.CounterResetHint ||
			!slices.Equal(h.PositiveBuckets, want.H.PositiveBuckets)) {
			t.Errorf("value = %#v, want %#v", h, want.H)
		}
	})
}

func TestRetractRefusesWhatWasNeverMerged(t *testing.T) {
	f := func(s, other *State) {
		t.Helper()
		before := s.AppendTo(nil)
		if s.Retract(other.AppendTo(nil)) || !bytes.Equal(s.AppendTo(nil), before) {
			t.Errorf("%x let go of %x", before, other.AppendTo(nil))
		}
	}
	ofSchema := func(schema int32) *State {
		return stateOf(Sum, []promql.Sample{{H: &histogram.FloatHistogram{Schema: schema}}})
	}
	f(floatState(Count, 1), floatState(Count, 1, 1))
	f(floatState(Sum, 1, 2), floatState(Sum, math.NaN()))
	f(floatState(Max, 1, 1), floatState(Max, 2))
	f(floatState(Max, 2, 2), floatState(Max, 1))
	f(floatState(Quantile, 1, 2), floatState(Quantile, 3))
	f(floatState(Quantile, 1, 2), floatState(Quantile, 1, 1))
	f(floatState(Min, 1), floatState(Max, 1))
	f(ofSchema(1), ofSchema(2))
}

func TestExtremesOrderTheZeros(t *testing.T) {
	for _, zeros := range [][]float64{{0, negativeZero}, {negativeZero, 0}} {
		if lo, hi := floatState(Min, zeros...).Extreme(), floatState(Max, zeros...).Extreme(); !same(lo, negativeZero) || !same(hi, 0) {
			t.Errorf("min, max of %v = %v, %v", zeros, lo, hi)
		}
	}
}

func TestHistogramBucketsAreSummedExactly(t *testing.T) {
	var s State
	for _, f := range []float64{1e100, 1, -1e100, 0x1p-53, 0x1p-200} {
		s.AddHistogram(&histogram.FloatHistogram{Sum: f, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{f}})
	}
	const want = 1 + 0x1p-52
	if h, plain := s.HistogramSum(); !plain || h.Sum != want || h.PositiveBuckets[0] != want {
		t.Errorf("sum = %v, %v", h, plain)
	}
}

func TestEveryBinHoldsItsFloatsWithinTheBound(t *testing.T) {
	for i, edge := range edges {
		if want := math.Exp2(float64(i) / binsPerOctave); math.Abs(edge-want) > 1e-14 {
			t.Errorf("edge %d = %v, want %v", i, edge, want)
		}
		for _, octave := range []int{-1074, -1060, -1022, -1, 0, 40, 1023} {
			at := min(math.Ldexp(edge, octave), math.MaxFloat64)
			for _, f := range []float64{at, -at, math.Nextafter(at, 0), math.Nextafter(at, math.MaxFloat64)} {
				v, lo, hi := binValues(binOf(f))
				if f < lo || f > hi || v < lo || v > hi || octave > -1060 && math.Abs(v/f-1) > 0.00542 {
					t.Errorf("%x is estimated as %x in [%x, %x]", f, v, lo, hi)
				}
			}
		}
	}
}

// Only a count of many millions leaves a tie for the division's remainder to break.
func TestTheRemainderOfAHugeCountBreaksATie(t *testing.T) {
	s := floatState(Sum, 0x1p128, 0x1p75, 1)
	s.floats = maxCount
	if got, want := s.Avg(), 0x1p75+0x1p23; got != want {
		t.Errorf("avg = %x, want %x", got, want)
	}
}

func TestAStateThatHasBeenOfAnotherKindCanBeWithdrawn(t *testing.T) {
	var all, part State
	part.Reset(Quantile)
	part.Add(1)
	part.Reset(Max)
	part.Add(1)
	all.Reset(Max)
	all.Add(1)
	all.Add(2)
	if !all.Withdraw(&part) || all.Count() != 1 || all.Extreme() != 2 {
		t.Errorf("%d values are left, and the greatest is %v", all.Count(), all.Extreme())
	}
}
