package receive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
)

const tooOld = 48 * 3600_000

func (g *gateway) serve(path, contentType string, body []byte) *httptest.ResponseRecorder {
	req, w := httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)), httptest.NewRecorder()
	req.Header.Set("Content-Type", contentType)
	g.handler.ServeHTTP(w, req)
	return w
}

// The oracle is the test's own count of what it has made fit to be saved.
func FuzzRemoteWrite2SaysExactlyWhatWasWritten(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng, g := rand.New(rand.NewPCG(seed, 0)), newGateway(t)
		symbols := writev2.NewSymbolTable()
		var request writev2.Request
		want, isWhole := map[string]int{}, true
		count := func(kind string, isGood bool) bool {
			isWhole = isWhole && isGood
			if isGood {
				want[kind]++
			}
			return isGood
		}
		for i := range 1 + rng.IntN(6) {
			s := writev2.TimeSeries{LabelsRefs: []uint32{symbols.Symbolize("__name__"), symbols.Symbolize(fmt.Sprint("m", i)), symbols.Symbolize("instance"), symbols.Symbolize(fmt.Sprint("h", rng.IntN(2)))}}
			kind := []string{"Samples", "Histograms"}[rng.IntN(2)]
			for n := range int64(1 + rng.IntN(2)) {
				at := g.now - 1000 + n
				if !count(kind, rng.IntN(6) > 0) {
					at -= tooOld
				}
				if kind == "Samples" {
					s.Samples = append(s.Samples, writev2.Sample{Timestamp: at, Value: 1})
				} else {
					s.Histograms = append(s.Histograms, writev2.FromIntHistogram(0, at, &histogram.Histogram{Count: 1, ZeroCount: 1}))
				}
			}
			if rng.IntN(2) == 0 {
				trace := symbols.Symbolize("abc")
				if !count("Exemplars", rng.IntN(3) > 0) {
					trace = []uint32{symbols.Symbolize(strings.Repeat("x", 200)), 1 << 20}[rng.IntN(2)]
				}
				s.Exemplars = []writev2.Exemplar{{LabelsRefs: []uint32{symbols.Symbolize("trace_id"), trace}, Value: 1, Timestamp: g.now}}
			}
			request.Timeseries = append(request.Timeseries, s)
		}
		request.Symbols = symbols.Symbols()
		for try := range 2 { // The second time, its series are known.
			w := g.serve(RemoteWritePath, "application/x-protobuf;proto=io.prometheus.write.v2.Request", compress(&request))
			if want := map[bool]int{true: http.StatusNoContent, false: http.StatusBadRequest}[isWhole]; w.Code != want {
				t.Errorf("seed %d, try %d: got %d %q, want %d", seed, try, w.Code, w.Body, want)
			}
			for _, kind := range []string{"Samples", "Histograms", "Exemplars"} {
				if got := w.Header().Get("X-Prometheus-Remote-Write-" + kind + "-Written"); got != strconv.Itoa(want[kind]) {
					t.Errorf("seed %d, try %d: %s written = %s, want %d", seed, try, kind, got, want[kind])
				}
			}
		}
	})
}

type timedPoint interface {
	SetTimestamp(pcommon.Timestamp)
	SetStartTimestamp(pcommon.Timestamp)
	Attributes() pcommon.Map
}

// pointMakers each give a metric its type, and return a way to add a point with a value.
var pointMakers = []func(pmetric.Metric) func(value int) timedPoint{
	func(m pmetric.Metric) func(int) timedPoint {
		points := m.SetEmptyGauge().DataPoints()
		return func(value int) timedPoint {
			p := points.AppendEmpty()
			p.SetIntValue(int64(value))
			return p
		}
	},
	func(m pmetric.Metric) func(int) timedPoint {
		m.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		return func(value int) timedPoint {
			p := m.Histogram().DataPoints().AppendEmpty()
			p.ExplicitBounds().FromRaw([]float64{1, 2, 3})
			p.BucketCounts().FromRaw([]uint64{1, 0, 0, uint64(value)})
			p.SetCount(uint64(1 + value))
			if len(m.Name())%2 == 0 {
				p.SetSum(5)
			}
			return p
		}
	},
	func(m pmetric.Metric) func(int) timedPoint {
		m.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		return func(value int) timedPoint {
			p := m.ExponentialHistogram().DataPoints().AppendEmpty()
			p.SetCount(uint64(value))
			p.SetZeroCount(uint64(value))
			return p
		}
	},
	func(m pmetric.Metric) func(int) timedPoint {
		points := m.SetEmptySummary().DataPoints()
		return func(value int) timedPoint {
			p := points.AppendEmpty()
			p.SetCount(uint64(value))
			p.QuantileValues().AppendEmpty().SetQuantile(0.5)
			return p
		}
	},
}

// A point is rejected for its age, its labels, its resource, or for a part of it that differs from what is saved.
func FuzzAnExportCountsEachRejectedPointOnce(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		g := newGateway(t)
		// export has the same points each time, but for the values of some.
		export := func(isRepeat bool) (body []byte, rejected int64) {
			rng, all := rand.New(rand.NewPCG(seed, 0)), pmetric.NewMetrics()
			for r := range 2 + rng.IntN(2) {
				resource := all.ResourceMetrics().AppendEmpty()
				resource.Resource().Attributes().PutStr("service.instance.id", fmt.Sprint("h", r))
				resource.Resource().Attributes().PutStr("zone", "z")
				isRefused := r > 0 && rng.IntN(8) == 0
				for i := 0; isRefused && i <= maxOTLPAttributes; i++ {
					resource.Resource().Attributes().PutInt(fmt.Sprint("a", i), 1)
				}
				metrics := resource.ScopeMetrics().AppendEmpty().Metrics()
				for i := range 1 + rng.IntN(4) {
					m := metrics.AppendEmpty()
					m.SetName("m" + strings.Repeat("x", i))
					add := pointMakers[rng.IntN(len(pointMakers))](m)
					for n := range int64(1 + rng.IntN(3)) {
						fault, at, value, key := rng.IntN(12), g.now-5000+n, 1, fmt.Sprint(rng.IntN(2))
						switch {
						case r+i == 0 && n == 0: // Something is saved.
							fault = -1
						case fault == 0:
							at -= tooOld
						case fault == 1:
							key = strings.Repeat("x", 1<<17)
						case fault == 2 && isRepeat:
							value++
						default:
							fault = -1
						}
						p := add(value)
						p.SetTimestamp(pcommon.Timestamp(at * 1e6))
						p.SetStartTimestamp(pcommon.Timestamp(int64(seed%2) * (g.now - 60_000) * 1e6))
						p.Attributes().PutStr("key", key)
						if isRefused || fault >= 0 {
							rejected++
						}
					}
				}
			}
			body, _ = pmetricotlp.NewExportRequestFromMetrics(all).MarshalProto()
			return body, rejected
		}
		for try, path := range []string{OTLPPath, PrometheusOTLPPath, OTLPPath, OTLPPath} { // In the end its shapes are known.
			body, want := export(try > 1)
			w, reply := g.serve(path, protobufType, body), pmetricotlp.NewExportResponse()
			if err := reply.UnmarshalProto(w.Body.Bytes()); err != nil || w.Code != http.StatusOK {
				t.Fatalf("seed %d, try %d: got %d %.300q", seed, try, w.Code, w.Body)
			}
			if got := reply.PartialSuccess(); got.RejectedDataPoints() != want {
				t.Errorf("seed %d, try %d: %d points are rejected, want %d: %.300s", seed, try, got.RejectedDataPoints(), want, got.ErrorMessage())
			}
		}
	})
}
