package head_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/head"
)

func TestRowsKeepEveryBitAndTheirOrder(t *testing.T) {
	odd := []float64{0, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), math.NaN(), math.Float64frombits(value.StaleNaN), math.MaxFloat64, 5e-324, 1 << 53}
	for seed := range uint64(100) {
		h, rng := head.New(), rand.New(rand.NewPCG(seed, 0))
		var levels [bundle.Size]float64
		var want [bundle.Size]bundle.Points
		for n := range int64(100) {
			sets := []uint64{math.MaxUint64, math.MaxUint64 - 1, 1, rng.Uint64() | 1, rng.Uint64()&rng.Uint64()&rng.Uint64() | 2}
			row := bundle.Row{ID: id, Slots: bundle.Slots(sets[rng.IntN(len(sets))]), T: n/2 + rng.Int64N(2)}
			for slot := range row.Slots.All() {
				was := levels[slot]
				next := []float64{was, was, was + float64(rng.IntN(1<<rng.IntN(30))), was - 1, float64(rng.IntN(9)), rng.Float64(), odd[rng.IntN(len(odd))]}
				levels[slot] = next[rng.IntN(3+slot%5)]
				row.Floats = append(row.Floats, levels[slot])
				want[slot].AddFloat(row.T, levels[slot])
			}
			h.Add(nil, row)
		}
		var got bundle.ReadBuffer
		got.Start(id)
		for slot := range want {
			got.Want(slot, bundle.Always)
		}
		_ = h.Read(&got)
		same := func(a, b promql.FPoint) bool { return a.T == b.T && math.Float64bits(a.F) == math.Float64bits(b.F) }
		for slot := range want {
			if !slices.EqualFunc(got.Points[slot].Floats, want[slot].Floats, same) {
				t.Fatalf("seed %d: slot %d has %v, want %v", seed, slot, got.Points[slot].Floats, want[slot].Floats)
			}
		}
	}
}

func TestCountersAndConstantsTakeFewBytes(t *testing.T) {
	const scrapes = 24
	h := head.New()
	for scrape := range int64(scrapes) {
		row := bundle.Row{ID: id, Slots: math.MaxUint64, T: scrape}
		for slot := range int64(bundle.Size) {
			row.Floats = append(row.Floats, float64(1e12+slot%2*slot*scrape*1234))
		}
		h.Add(nil, row)
	}
	if each := float64(h.Bytes()) / (scrapes * bundle.Size); each > 3.5 {
		t.Errorf("a float takes %.1f bytes", each)
	}
}
