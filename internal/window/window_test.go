package window

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

func randomValue(rng *rand.Rand, style int, previous float64) float64 {
	if rng.IntN(20) == 0 {
		style = rng.IntN(5)
	}
	switch style {
	case 0:
		return math.Floor(math.Mod(math.Abs(previous), 1e12)) + float64(rng.IntN(1<<rng.IntN(20)))
	case 1:
		return float64(rng.IntN(100_000)-50_000) / 100
	case 2:
		return math.Float64frombits(rng.Uint64())
	case 3:
		return float64(rng.Int64N(1<<55) - 1<<54)
	}
	return []float64{math.Copysign(0, -1), 0, math.Inf(1), math.NaN(), math.Float64frombits(value.StaleNaN)}[rng.IntN(5)]
}

func FuzzAWindowGivesBackItsSamplesBitForBit(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		style, last := rng.IntN(5), promql.FPoint{T: 1e12}
		next := func() promql.FPoint {
			last = promql.FPoint{T: last.T + 6000 + int64(rng.IntN(8)/7*rng.IntN(1e6)), F: randomValue(rng, style, last.F)}
			return last
		}
		var want []promql.FPoint
		for range rng.IntN(30) {
			want = append(want, next())
		}
		w := New(want, 1e12)
		for range 500 {
			if p := next(); !w.Append(p.T, p.F) {
				t.Fatalf("seed %d: the newest sample was refused", seed)
			} else if p.T > w.After() {
				want = append(want, p)
			}
			if rng.IntN(3) == 0 {
				w.Trim(last.T + 20_000 - rng.Int64N(1e7))
				want = slices.DeleteFunc(want, func(p promql.FPoint) bool { return p.T <= w.After() })
			}
			if got := w.AppendTo(nil); !slices.EqualFunc(got, want, func(a, b promql.FPoint) bool {
				return a.T == b.T && math.Float64bits(a.F) == math.Float64bits(b.F)
			}) {
				t.Fatalf("seed %d: got %v, want %v", seed, got, want)
			}
		}
		if len(want) > 0 && w.Append(last.T, 1) {
			t.Fatalf("seed %d: a second sample for one time was taken", seed)
		}
	})
}

// BenchmarkHalfAnHour reads 300 samples of a counter, from a window and from the TSDB's encoding.
func BenchmarkHalfAnHour(b *testing.B) {
	rng, chunk := rand.New(rand.NewPCG(1, 0)), chunkenc.NewXORChunk()
	appender, _ := chunk.Appender()
	var points []promql.FPoint
	for i, v := int64(1), 0.0; i <= 300; i, v = i+1, v+float64(rng.IntN(40)) {
		points = append(points, promql.FPoint{T: 6000 * i, F: v})
		appender.Append(0, 6000*i, v)
	}
	b.Run("window", func(b *testing.B) {
		for w := New(points, 0); b.Loop(); {
			points = w.AppendTo(points[:0])
		}
	})
	b.Run("xor", func(b *testing.B) {
		for it := chunk.Iterator(nil); b.Loop(); {
			for points, it = points[:0], chunk.Iterator(it); it.Next() != chunkenc.ValNone; {
				t, v := it.At()
				points = append(points, promql.FPoint{T: t, F: v})
			}
		}
	})
}
