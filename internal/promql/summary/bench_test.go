package summary

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
)

// BenchmarkFloats merges 1,024 partials of four lognormal values each.
func BenchmarkFloats(b *testing.B) {
	for _, c := range []struct {
		name  string
		kind  Kind
		scale float64
		read  func(*State)
	}{
		{"Sum", Sum, 1, func(s *State) { s.Sum() }},
		{"SpilledSum", Sum, 1e30, func(s *State) { s.Sum() }},
		{"Max", Max, 1, func(s *State) { s.Extreme() }},
		{"Moments", Moments, 1, func(s *State) { s.Variance() }},
		{"Quantile", Quantile, 1, func(s *State) { s.Quantile(0.99) }},
	} {
		rng := rand.New(rand.NewPCG(1, 0))
		var floats [4096]float64
		for i := range floats {
			floats[i] = c.scale * math.Exp(2*rng.NormFloat64())
		}
		var partials [1024][]byte
		for i := range partials {
			partials[i] = floatState(c.kind, floats[4*i:4*i+4]...).AppendTo(nil)
		}
		b.Run(c.name+"/Add", func(b *testing.B) {
			s := floatState(c.kind)
			for i := 0; b.Loop(); i++ {
				s.Add(floats[i%len(floats)])
			}
		})
		b.Run(c.name+"/Merge", func(b *testing.B) {
			s := floatState(c.kind)
			for i := 0; b.Loop(); i++ {
				if err := s.Merge(partials[i%len(partials)]); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(c.name+"/AppendTo", func(b *testing.B) {
			s, buf := floatState(c.kind, floats[:4]...), []byte(nil)
			for b.Loop() {
				buf = s.AppendTo(buf[:0])
			}
			b.ReportMetric(float64(len(buf)), "bytes")
		})
		b.Run(c.name+"/Read", func(b *testing.B) {
			s := floatState(c.kind, floats[:]...)
			for b.Loop() {
				c.read(s)
			}
		})
	}
}

func BenchmarkHistogramOf30Buckets(b *testing.B) {
	h := &histogram.FloatHistogram{Schema: 3, PositiveSpans: []histogram.Span{{Offset: -20, Length: 30}}}
	for i := range 30 {
		h.PositiveBuckets = append(h.PositiveBuckets, float64(i+1)/285)
	}
	var s State
	s.AddHistogram(h)
	encoded := s.AppendTo(nil)
	b.Run("Add", func(b *testing.B) {
		for b.Loop() {
			s.AddHistogram(h)
		}
	})
	b.Run("Merge", func(b *testing.B) {
		for b.Loop() {
			if err := s.Merge(encoded); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(encoded)), "bytes")
	})
	b.Run("Read", func(b *testing.B) {
		for b.Loop() {
			s.HistogramSum()
		}
	})
}
