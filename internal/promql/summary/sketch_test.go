package summary

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// manyFloats has what makes ranks hard: ties, gaps, both signs and a long tail.
func manyFloats(rng *rand.Rand) []float64 {
	draw := pick(rng, rng.NormFloat64,
		func() float64 { return math.Exp(3 * rng.NormFloat64()) },
		func() float64 { return math.Floor(100 * rng.ExpFloat64()) },
		func() float64 { return pick(rng, 1, 1e6) + rng.Float64() })
	floats := make([]float64, 1+rng.IntN(pick(rng, 300, 6000)))
	for i := range floats {
		floats[i] = draw()
	}
	for range pick(rng, 0, 0, 0, 20) {
		floats[rng.IntN(len(floats))] = pick(rng, math.NaN(), math.Inf(1), math.Inf(-1))
	}
	return floats
}

func trueQuantile(sorted []float64, q float64) float64 {
	below, weight := math.Modf(min(1, max(0, q)) * float64(len(sorted)-1))
	if weight == 0 {
		return sorted[int(below)]
	}
	return float64(sorted[int(below)]*(1-weight)) + float64(sorted[int(below)+1]*weight)
}

func FuzzRankBoundsHold(f *testing.F) {
	fromSeeds(f, 150, func(t *testing.T, rng *rand.Rand) {
		floats := manyFloats(rng)
		if rng.IntN(2) == 0 {
			slices.Sort(floats) // Then no shard is like another.
		}
		ranks := floatState(Ranks)
		for shard := range slices.Chunk(floats, 1+len(floats)/pick(rng, 1, 3, 8)) {
			s := floatState(Ranks, shard...)
			lost, encoded := s.Thin(), s.AppendTo(nil)
			if s.Thin() != lost || !bytes.Equal(s.AppendTo(nil), encoded) || len(s.extras.bins) > thinness+2 {
				t.Fatalf("thinning %d floats left %d, or is not final", len(shard), len(s.extras.bins))
			}
			mustMerge(t, ranks, encoded)
		}
		bins := floatState(Quantile, floats...)
		slices.Sort(floats)
		for _, q := range []float64{0, 0.001, 0.5, 0.99, 1, rng.Float64(), rng.Float64()} {
			for _, s := range []*State{ranks, bins} {
				v, lo, hi := s.Quantile(q)
				want, bound := trueQuantile(floats, q), s.RankBound(q)
				if math.IsInf(bound, 0) {
					if s == ranks && floats[0] > -math.MaxFloat64 && floats[len(floats)-1] < math.MaxFloat64 {
						t.Errorf("quantile %v of %d finite floats has no bound", q, len(floats))
					}
					continue
				}
				from, to := trueQuantile(floats, q-bound), trueQuantile(floats, q+bound)
				holds := (from <= v || near(from, v)) && (v <= to || near(v, to)) && (lo <= want && want <= hi || same(v, want))
				if !holds || s == ranks && bound > RankError {
					t.Errorf("kind %d: quantile %v±%v = %v in [%v, %v], want %v in [%v, %v]", s.kind, q, bound, v, lo, hi, want, from, to)
				}
			}
		}
	})
}

func distinctOf(trial, from, to int) *State {
	s := floatState(Distinct)
	var name []byte
	for i := from; i < to; i++ {
		name = fmt.Appendf(name[:0], "parcel\xff%d-%d\xff", trial, i)
		s.AddItem(xxhash.Sum64(name))
	}
	return s
}

func TestDistinctIsExactAndThenWithinItsBound(t *testing.T) {
	for trial, n := range []int{1, 100, maxItems, maxItems + 1, 10_000, 100_000, 700_000, 2_000_000} {
		s := distinctOf(trial, 0, n)
		v, lo, hi := s.Distinct()
		if s.Estimated() != (n > maxItems) || lo > float64(n) || hi < float64(n) || hi > v*1.01 || !s.Estimated() && lo != hi {
			t.Errorf("%d items count as %v in [%v, %v]", n, v, lo, hi)
		}
	}
}

func TestDistinctDependsOnlyOnItsItems(t *testing.T) {
	parts := [][2]int{{0, 3000}, {2000, 5000}, {4000, 20_000}, {7, 8}}
	var want []byte
	for range 2 * len(parts) {
		s := floatState(Distinct)
		for _, p := range parts {
			mustMerge(t, s, distinctOf(0, p[0], p[1]).AppendTo(nil))
		}
		got := s.AppendTo(nil)
		if want == nil {
			want = got
		} else if !bytes.Equal(got, want) {
			t.Fatalf("the order %v changes the encoding", parts)
		}
		if !slices.Equal(s.extras.registers, distinctOf(0, 0, 20_000).extras.registers) || s.Retract(distinctOf(0, 7, 8).AppendTo(nil)) {
			t.Fatal("repeated items show in the registers, or one was retracted from them")
		}
		parts = append(parts[1:], parts[0])
	}
	for _, cut := range []int{5, 3000, len(want) - 1} {
		if floatState(Distinct).Merge(want[:cut]) == nil {
			t.Errorf("merged the first %d bytes", cut)
		}
	}
}
