package promjson_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	v1 "github.com/prometheus/prometheus/web/api/v1"

	"vouch/internal/wire/promjson"
)

func reference(t testing.TB, v parser.Value) []byte {
	text, err := v1.JSONCodec{}.Encode(&v1.Response{Data: &v1.QueryData{ResultType: v.Type(), Result: v}})
	if err != nil {
		t.Fatal(err)
	}
	return text[len(`{"status":"","data":`) : len(text)-1]
}

func FuzzSameBytesAsPrometheus(f *testing.F) {
	for _, v := range []float64{0, math.Copysign(0, -1), 1, -7, 0.1, 1e-6, 9e-7, 1 << 53, 1<<53 - 1, 1 << 62, 1e21, 5e-324, math.NaN(), math.Inf(1), math.Inf(-1)} {
		for _, t := range []int64{0, 4, -1050, 1798761600000, 1798761600200} {
			f.Add(t, v, "a\"\\\n\r\t\x01<é>\x7f")
		}
	}
	f.Fuzz(func(t *testing.T, at int64, v float64, text string) {
		if at == math.MinInt64 {
			return // Prometheus writes two minus signs.
		}
		set := labels.FromStrings("job", text, "z"+text, "1")
		h := tsdbutil.GenerateTestFloatHistogram(at & 7)
		custom := tsdbutil.GenerateTestCustomBucketsFloatHistogram(at & 7)
		for _, value := range []parser.Value{
			promql.Scalar{T: at, V: v},
			promql.String{T: at, V: text},
			promql.Vector{},
			promql.Matrix(nil),
			promql.Vector{{Metric: set, T: at, F: v}, {T: at, H: h}, {H: custom}, {H: &histogram.FloatHistogram{Sum: v}}},
			promql.Matrix{
				{Metric: set, Floats: []promql.FPoint{{T: at, F: v}, {T: 1, F: -v}}, Histograms: []promql.HPoint{{T: at, H: h}, {H: custom}}},
				{Histograms: []promql.HPoint{{T: at, H: h}}},
			},
		} {
			if got, want := string(promjson.AppendData(nil, value)), string(reference(t, value)); got != want {
				t.Fatalf("got  %s\nwant %s", got, want)
			}
		}
	})
}

// BenchmarkPanel encodes ten series of an hour at 15s.
func BenchmarkPanel(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 0))
	panel := make(promql.Matrix, 10)
	for i := range panel {
		panel[i].Metric = labels.FromStrings("service", "tracking")
		for step := range int64(240) {
			panel[i].Floats = append(panel[i].Floats, promql.FPoint{T: 1798761600000 + 15000*step, F: 1000 * rng.Float64()})
		}
	}
	b.Run("append", func(b *testing.B) {
		var buf []byte
		for b.Loop() {
			buf = promjson.AppendData(buf[:0], panel)
		}
	})
	b.Run("prometheus", func(b *testing.B) {
		for b.Loop() {
			reference(b, panel)
		}
	})
}

func TestSecondsAreWrittenAsAnyNumberIs(t *testing.T) {
	for ms := int64(0); ms < 1e15; ms += 1 + ms/997 {
		for _, v := range []float64{float64(ms) / 1000, float64(ms) / 7000, float64(ms / 10), -float64(ms)} {
			if got, want := string(promjson.AppendSeconds(nil, v)), string(promjson.AppendNumber(nil, v)); got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	}
}
