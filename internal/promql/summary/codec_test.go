package summary

import (
	"bytes"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
)

func readAll(s *State) {
	s.Sum()
	s.Avg()
	s.Extreme()
	s.Variance()
	s.Value()
	s.HistogramSum()
	s.Quantile(0.7)
	s.Quantile(1)
	s.RankBound(0.7)
	s.Distinct()
}

// checkHostile requires bytes to be either refused with no effect, or merged and retractable.
func checkHostile(t *testing.T, base, encoded []byte) {
	var s State
	if len(encoded) > 0 {
		s.Reset(Kind(encoded[0] &^ hasHistograms))
	}
	_ = s.Merge(base) // Either outcome is a state worth attacking.
	before := s.AppendTo(nil)
	err := s.Merge(encoded)
	readAll(&s)
	if err == nil && !s.Retract(encoded) && s.kind != Min && s.kind != Max && !s.lossy() {
		t.Fatalf("cannot retract %x from %x", encoded, before)
	} else if after := s.AppendTo(nil); (err != nil || s.kind != Min && s.kind != Max && !s.lossy()) && !bytes.Equal(after, before) {
		t.Fatalf("%x (%v) changed %x into %x", encoded, err, before, after)
	}
	s.Retract(encoded) // Never merged, or not any more.
	readAll(&s)
	s.AppendTo(nil)
}

func FuzzHostileBytes(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 0))
	for _, kind := range allKinds {
		for range 8 {
			f.Add(stateOf(kind, anySamples(rng)).AppendTo(nil), stateOf(kind, anySamples(rng)).AppendTo(nil))
		}
	}
	f.Fuzz(checkHostile)
}

func FuzzDamagedBytes(f *testing.F) {
	fromSeeds(f, 200, func(t *testing.T, rng *rand.Rand) {
		kind := pick(rng, allKinds...)
		good := stateOf(kind, anySamples(rng)).AppendTo(nil)
		for i := range good {
			if stateOf(kind, nil).Merge(good[:i]) == nil {
				t.Fatalf("merged the first %d bytes of %x", i, good)
			}
		}
		if stateOf(kind, nil).Merge(append(good, 0)) == nil {
			t.Fatalf("merged %x with a byte after it", good)
		}
		for range 50 {
			bad := bytes.Clone(good)
			bad[rng.IntN(len(bad))] = byte(rng.Uint32())
			checkHostile(t, good, bad)
		}
	})
}

func TestMergeTakesMemoryInProportionToItsInput(t *testing.T) {
	f := func(kind Kind, encoded []byte) {
		t.Helper()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_ = stateOf(kind, nil).Merge(encoded) // Refused or not, the bound holds.
		runtime.ReadMemStats(&after)
		if got, limit := after.TotalAlloc-before.TotalAlloc, uint64(64<<10+200*len(encoded)); got > limit {
			t.Errorf("%d bytes claimed %d, over %d", len(encoded), got, limit)
		}
	}
	f(Quantile, floatState(Quantile, -math.MaxFloat64, -5e-324, 5e-324, math.MaxFloat64).AppendTo(nil))
	f(Quantile, []byte{byte(Quantile), 1, 0xff, 0xff, 0xff, 0x7f, 1, 1})
	f(Sum, []byte{byte(Sum), 1, 1 << flagBits, 0xff, 0xff, 0xff, 0x7f, 1})

	h := &histogram.FloatHistogram{}
	for i := range 10_000 {
		h.PositiveSpans = append(h.PositiveSpans, histogram.Span{Offset: 100, Length: 1})
		h.PositiveBuckets = append(h.PositiveBuckets, math.Ldexp(1, 100+i%900))
	}
	f(Sum, stateOf(Sum, []promql.Sample{{H: h}}).AppendTo(nil))
}

func TestHistogramSumDeclinesAZeroThresholdOfNaN(t *testing.T) {
	s := stateOf(Sum, []promql.Sample{{H: &histogram.FloatHistogram{}}, {H: &histogram.FloatHistogram{ZeroThreshold: math.NaN()}}})
	if h, plain := s.HistogramSum(); plain {
		t.Errorf("sum = %v", h)
	}
}

// Logs and collectors' buffers outlive a release, so these bytes must not change.
func TestEncodingIsStable(t *testing.T) {
	f := func(s *State, want string) {
		t.Helper()
		if got := s.AppendTo(nil); string(got) != want {
			t.Errorf("encoding = %q, want %q", got, want)
		}
	}
	f(floatState(Sum), "\x00\x00")
	f(floatState(Sum, 1, 0.5), "\x00\x02\x08\x01\x80\x01")
	f(floatState(Sum, -256, math.Inf(1)), "\x00\x02\x07\x02\x01\x00\x01\x00")
	f(floatState(Count, 7, 7, 7), "\x01\x03")
	f(floatState(Max, 1, 2, 2), "\x03\x03\x00\x00\x00\x00\x00\x00\x00\xc0\x02")
	f(floatState(Moments, 3), "\x05\x01\x04\x00\x03\x04\x00\x09")
	f(floatState(Quantile, math.NaN(), math.Inf(-1)), "\x06\x02\x02\x01\x01\x01\x01")
}

func TestCommonSumsDoNotAllocate(t *testing.T) {
	buf := make([]byte, 0, 64)
	allocations := testing.AllocsPerRun(100, func() {
		var part, all State
		for _, f := range []float64{0, 1e-20, -0.1, 1e19} {
			part.Add(f)
		}
		buf = part.AppendTo(buf[:0])
		if all.Merge(buf) != nil || all.Sum() != 1e19 || all.Avg() != 2.5e18 || !all.Retract(buf) {
			t.Error("wrong sum")
		}
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}
