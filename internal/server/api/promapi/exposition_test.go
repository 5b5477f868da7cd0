package promapi

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"

	"vouch/internal/query"
)

// Prometheus's parser is the oracle.
func TestAScraperReadsBackWhatIsFederated(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		pick := func(of ...string) string { return of[rng.IntN(len(of))] }
		want := map[string]promql.Sample{}
		var samples promql.Vector
		for range 20 {
			s := promql.Sample{T: 1 + rng.Int64N(1e12), Metric: labels.FromStrings("__name__", pick("a", "b:c", "with.dots"), "instance", "h", "k", pick("v", "\"\n\\", "é"))}
			switch rng.IntN(5) {
			case 0:
				s.H = tsdbutil.GenerateTestFloatHistogram(rng.Int64N(100))
			case 1:
				s.H = tsdbutil.GenerateTestGaugeFloatHistogram(rng.Int64N(100))
			default:
				s.F = rng.NormFloat64()
			}
			key := labels.NewBuilder(s.Metric).Set("region", "eu").Labels().String()
			if _, known := want[key]; !known {
				want[key] = s
			}
			samples = append(samples, want[key]) // as if several selectors had matched it
		}
		body, err := expose(expfmt.NewFormat(expfmt.TypeProtoDelim)+"; escaping=allow-utf-8", samples, labels.FromStrings("k", "never", "region", "eu"), new(query.Answer))
		if err != nil {
			t.Fatal(err)
		}
		parser := textparse.NewProtobufParser(body, false, false, false, false, labels.NewSymbolTable())
		for entry, err := parser.Next(); !errors.Is(err, io.EOF); entry, err = parser.Next() {
			var got promql.Sample
			var at *int64
			switch {
			case err != nil:
				t.Fatalf("seed %d: %v", seed, err)
			case entry == textparse.EntrySeries:
				_, at, got.F = parser.Series()
			case entry == textparse.EntryHistogram:
				_, at, _, got.H = parser.Histogram()
			default:
				continue
			}
			parser.Labels(&got.Metric)
			if strings.HasPrefix(nameOf(got), "vouch_federate_") {
				continue
			}
			s, wanted := want[got.Metric.String()]
			delete(want, got.Metric.String())
			isSame := got.F == s.F && (s.H == nil || s.H.Equals(got.H))
			if !wanted || *at != s.T || !isSame {
				t.Fatalf("seed %d: got %v at %d, want %v", seed, got, *at, s)
			}
		}
		if len(want) > 0 {
			t.Fatalf("seed %d: these are missing: %v", seed, want)
		}
	}
}

func TestTextSaysWhatItCannotHold(t *testing.T) {
	custom := &histogram.FloatHistogram{Schema: histogram.CustomBucketsSchema, CustomValues: []float64{1, 2, 3}, Count: 7, Sum: 9,
		PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}, {Offset: 1, Length: 1}}, PositiveBuckets: []float64{5, 2}}
	body, err := expose(expfmt.NewFormat(expfmt.TypeTextPlain), promql.Vector{
		{Metric: labels.FromStrings("__name__", "native"), T: 5, H: tsdbutil.GenerateTestFloatHistogram(1)},
		{Metric: labels.FromStrings("__name__", "custom"), T: 5, H: custom},
	}, labels.EmptyLabels(), new(query.Answer))
	for _, line := range []string{`custom_bucket{instance="",le="1"} 0 5`, `custom_bucket{instance="",le="3"} 5 5`, `custom_bucket{instance="",le="+Inf"} 7 5`,
		`custom_count{instance=""} 7 5`, "vouch_federate_left_out_series 1", "vouch_federate_clean 0"} {
		if !strings.Contains(string(body), "\n"+line+"\n") {
			t.Errorf("%s is missing (%v) from:\n%s", line, err, body)
		}
	}
}
