package chunk

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/codec"
)

func encode(t testing.TB, points []promql.FPoint) []byte {
	data, err := new(Encoder).Append(nil, 1000, &bundle.Points{Floats: points})
	if err != nil {
		t.Fatal(err)
	}
	return slices.Clip(data)
}

func series(n int, value func(i int) float64) (points []promql.FPoint) {
	for i := range n {
		points = append(points, promql.FPoint{T: int64(i) * 6000, F: value(i)})
	}
	return points
}

func FuzzEveryBitComesBack(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		width, shift, scale := rng.IntN(65), rng.IntN(3)*6, math.Pow10(rng.IntN(11))
		points := series(1+rng.IntN(300), func(int) float64 {
			bits := rng.Uint64() >> width << shift
			if seed%3 == 0 {
				return math.Float64frombits(bits)
			}
			return float64(int64(rng.Uint64())>>width<<shift) / scale
		})
		for i, jitter := 0, 1+rng.Int64N(2)*5000; i < len(points); i++ {
			points[i].T += rng.Int64N(jitter)
		}
		within := bundle.Span{First: rng.Int64N(200*6000) - 100*6000, Last: rng.Int64N(400 * 6000)}
		if seed%5 == 0 {
			points[len(points)-1].T, points[0].T, within = math.MaxInt64, math.MinInt64, bundle.Always
		}
		var got bundle.Points
		if err := new(Decoder).Decode(&got, encode(t, points), 1000, within); err != nil {
			t.Fatal(err)
		}
		want := slices.DeleteFunc(points, func(p promql.FPoint) bool { return !within.Has(p.T) })
		if !slices.EqualFunc(got.Floats, want, func(a, b promql.FPoint) bool {
			return a.T == b.T && math.Float64bits(a.F) == math.Float64bits(b.F)
		}) {
			t.Fatalf("got %v, want %v", got.Floats, want)
		}
	})
}

func TestUsualSeriesAreSmall(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	f := func(name string, mostBits float64, value func(i int) float64) {
		if bits := float64(8*len(encode(t, series(600, value)))) / 600; bits > mostBits {
			t.Errorf("%s takes %.1f bits a sample, want at most %v", name, bits, mostBits)
		}
	}
	f("a constant", 1.5, func(int) float64 { return 1 })
	f("CPU seconds", 10, func(i int) float64 { return float64(8640000+i*100+rng.IntN(100)) / 100 })
	f("pages of memory", 12, func(int) float64 { return float64(4096 * (1e6 + rng.IntN(100))) })
}

func FuzzDecodeNeverPanics(f *testing.F) {
	f.Add(encode(f, series(200, func(i int) float64 { return float64(i*i) / 10 })))
	f.Add(encode(f, []promql.FPoint{{T: 1, F: math.Pi}, {T: 3, F: math.NaN()}, {T: 9, F: -1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if hasHistograms(data) {
			t.Skip("Prometheus's decoder allocates as much as its input says; a checksum guards it")
		}
		for _, within := range []bundle.Span{bundle.Always, {First: 2, Last: 60_000}} {
			_ = new(Decoder).Decode(new(bundle.Points), data, 1000, within)
		}
	})
}

func hasHistograms(data []byte) bool {
	for r := codec.NewDecoder(data); r.Len() > 0; r.Take(uint64(r.Varint64())) {
		if r.Byte() == histograms {
			return true
		}
		r.Byte()
		r.Varint64()
		r.Varint64()
	}
	return false
}

func BenchmarkHalfAnHour(b *testing.B) {
	data := encode(b, series(300, func(i int) float64 { return float64(i*100 + rand.IntN(100)) }))
	var p bundle.Points
	var d Decoder
	for b.Loop() {
		p.Reset()
		if err := d.Decode(&p, data, 1000, bundle.Always); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkMerge is what a merge does with each series: one of half an hour, and one long enough to get sums.
func BenchmarkMerge(b *testing.B) {
	for name, valueOf := range map[string]func(int) float64{
		"counter": func(i int) float64 { return 1e11 + float64(i*100+rand.IntN(100)) },
		"gauge":   func(int) float64 { return float64(120+rand.IntN(40)) / 100 },
	} {
		for _, samples := range []int{300, 5000} {
			b.Run(name+"-"+strconv.Itoa(samples), func(b *testing.B) {
				data := encode(b, series(samples, valueOf))
				var p bundle.Points
				var d Decoder
				var e Encoder
				for b.Loop() {
					p.Reset()
					if err := d.Decode(&p, data, 1000, bundle.Always); err != nil {
						b.Fatal(err)
					}
					data, _ = e.Append(data[:0], 1000, &p)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
			})
		}
	}
}

func TestSingleValuesAreThoseOfTheWholeColumn(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for width := range maxFolded + 1 {
		for _, count := range []int{1, 2, 17, 100, maxSamples} {
			values, least, shift := make([]int64, count), rng.Int64N(1000), rng.IntN(3)
			for i := 1; i < count; i++ {
				values[i] = values[i-1] + least + max(rng.Int64N(1<<width), int64(min(1, i%16)*(count/maxSamples))*(1<<width-1))<<shift
			}
			var e ends
			if !e.open(appendColumn(make([]byte, 0, 2048), slices.Clone(values)), count) {
				t.Fatalf("%d values of width %d were not taken", count, width)
			}
			for i, want := range values {
				if got := e.value(i); got != want {
					t.Fatalf("value %d of %d of width %d is %d, want %d", i, count, width, got, want)
				}
			}
		}
	}
}

func TestHistogramsAreNotPaddedOutOfProportion(t *testing.T) {
	f := func(name string, layout func(i int) histogram.Span) {
		var p bundle.Points
		own := 0
		for i := range maxSamples {
			span := layout(i)
			p.AddHistogram(int64(i), &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Schema: 8, Count: float64(span.Length),
				PositiveSpans: []histogram.Span{span}, PositiveBuckets: slices.Repeat([]float64{1}, int(span.Length))})
			own += int(span.Length)
		}
		data, err := new(Encoder).Append(nil, 0, &p)
		var got bundle.Points
		if err != nil || new(Decoder).Decode(&got, data, 0, bundle.Always) != nil || got.Len() != p.Len() {
			t.Fatalf("%s: %d histograms came back: %v", name, got.Len(), err)
		}
		for i, point := range got.Histograms {
			if !point.H.Equals(p.Histograms[i].H) {
				t.Fatalf("%s: histogram %d differs from what the encoder left of it", name, i)
			}
		}
		if most := 16*own + 64*maxSamples; len(data) > most {
			t.Errorf("%s: %d buckets take %d bytes, want at most %d", name, own, len(data), most)
		}
	}
	wideAt := func(at int) func(int) histogram.Span {
		return func(i int) histogram.Span {
			if i == at {
				return histogram.Span{Length: 20_000}
			}
			return histogram.Span{Length: 1}
		}
	}
	f("no bucket in common", func(i int) histogram.Span { return histogram.Span{Offset: int32(i * 50), Length: 50} })
	f("a wide one first", wideAt(0))
	f("a wide one last", wideAt(maxSamples-1))
}
