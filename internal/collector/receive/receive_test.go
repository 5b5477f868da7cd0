package receive

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/internal/clock"
	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/uplink"
	"vouch/internal/sched/share"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

const contentType2 = "application/x-protobuf;proto=io.prometheus.write.v2.Request"

func TestAPushIsSplitByProducerAndSavedOnce(t *testing.T) {
	g := newGateway(t)
	push := &prompb.WriteRequest{
		Timeseries: []prompb.TimeSeries{
			sample(g.now, 1, "__name__", "x", "instance", "a"),
			sample(g.now, math.Inf(-1), "__name__", "x", "instance", "b"),
			sample(g.now+1, 0.25, "instance", "a", "empty", "", "__name__", "x"),
			sample(g.now, 4, "__name__", "x"),
			{Labels: []prompb.Label{{Name: "__name__", Value: "h"}}, Histograms: []prompb.Histogram{
				prompb.FromIntHistogram(g.now, tsdbutil.GenerateTestHistogram(0)),
				prompb.FromFloatHistogram(g.now+1, tsdbutil.GenerateTestFloatHistogram(1)),
			}},
		},
		Metadata: []prompb.MetricMetadata{{MetricFamilyName: "x", Type: prompb.MetricMetadata_GAUGE, Help: "An x."}},
	}
	for range 2 {
		g.post("/api/v1/write", compress(push), http.StatusNoContent, "")
		g.expect(`{__name__="h"} h12 h21`, `{__name__="x", instance="a"} 1 0.25`, `{__name__="x", instance="b"} -Inf`, `{__name__="x"} 4`)
	}
	g.expectMetadata(batch.Metadata{Metric: "x", Type: "gauge", Help: "An x."})
}

func TestBadSeriesAreNamedAndGoodOnesSaved(t *testing.T) {
	g := newGateway(t)
	broken := tsdbutil.GenerateTestHistogram(0)
	broken.Count++
	good := sample(g.now, 1, "__name__", "good")
	for reason, bad := range map[string]prompb.TimeSeries{
		`series {job="j"}: it has no metric name`: sample(g.now, 1, "job", "j"),
		`"a" is given twice`:                      sample(g.now, 1, "__name__", "x", "a", "1", "a", "2"),
		`not UTF-8`:                               sample(g.now, 1, "__name__", "x", "instance", "\xff"),
		`labels take more than`:                   sample(g.now, 1, "__name__", strings.Repeat("x", maxLabelBytes)),
		`ahead`:                                   sample(g.now+3_600_000, 1, "__name__", "x"),
		`another value`:                           sample(g.now, 2, "__name__", "good"),
		`the histogram of series`:                 {Labels: good.Labels, Histograms: []prompb.Histogram{prompb.FromIntHistogram(g.now+1, broken)}},
	} {
		g.cluster.Wipe()
		for range 2 { // the second time, the labels have been seen before
			g.write(http.StatusBadRequest, reason, good, bad)
		}
		g.expect(`{__name__="good"} 1`)
	}
}

func TestASeriesListIsSentOnceAndAgainWhenAskedFor(t *testing.T) {
	g := newGateway(t)
	push := func(n int64, metric string) {
		g.write(http.StatusNoContent, "", sample(g.now+n, float64(n), "__name__", metric, "instance", "a"))
	}
	push(0, "x")
	push(1, "y")
	push(2, "x")
	g.expect(`{__name__="x", instance="a"} 0 2`, `{__name__="y", instance="a"} 1`)
	g.cluster.Wipe()
	push(3, "x")
	push(4, "x")
	g.expect(`{__name__="x", instance="a"} 3 4`)

	var withSeriesList []bool
	for _, a := range g.cluster.Admitted() {
		withSeriesList = append(withSeriesList, a.Samples.SeriesList != nil)
	}
	if want := []bool{true, true, false, false, true, false}; !slices.Equal(withSeriesList, want) {
		t.Errorf("series lists were sent %v, want %v", withSeriesList, want)
	}
}

func TestAPushTooLargeForOneBatchIsSplit(t *testing.T) {
	g, rng := newGateway(t), rand.NewChaCha8([32]byte{})
	var series []prompb.TimeSeries
	for range 1000 {
		noise := make([]byte, batch.MaxBytes/900)
		_, _ = rng.Read(noise)
		series = append(series, sample(g.now, 1, "__name__", "x", "noise", fmt.Sprintf("%x", noise)))
	}
	for range 2 {
		g.write(http.StatusNoContent, "", series...)
	}
	if batches, saved := len(g.cluster.Admitted()), len(g.cluster.Saved()); batches < 4 || saved != len(series) {
		t.Errorf("%d of %d series are saved, in %d batches", saved, len(series), batches)
	}
}

// clusterFunc is for the replies that a shard never gives.
type clusterFunc func(encoded [][]byte) ([]batch.Verdict, error)

func (clusterFunc) HeldUp(holdup.Sender) {}

func (clusterFunc) Clock() *clock.Clock { return nil }

func (clusterFunc) ProducerLabel() string { return "instance" }

func (f clusterFunc) Send(_ context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	return f(encoded)
}

func TestDoubtIsNeverAnAckOrAFinalRefusal(t *testing.T) {
	g := newGateway(t)
	good, bad := sample(g.now, 1, "__name__", "x"), sample(g.now, 1, "job", "j")
	for _, fault := range []shardtest.Fault{shardtest.Away, shardtest.ReplyLost, shardtest.Undecided} {
		g.cluster.SetFault(fault)
		g.write(http.StatusServiceUnavailable, "again", good)
		g.write(http.StatusServiceUnavailable, "again", good, bad)
	}
	g.handler = Handler(clusterFunc(func([][]byte) ([]batch.Verdict, error) { return []batch.Verdict{{Outcome: batch.Busy}}, nil }), defaults)
	g.write(http.StatusServiceUnavailable, "more than usual", good, bad)
	g.handler = Handler(clusterFunc(func([][]byte) ([]batch.Verdict, error) { return nil, uplink.ErrOverloaded }), defaults)
	if header := g.write(http.StatusServiceUnavailable, "overloaded", good); header.Get("Retry-After") == "" {
		t.Error("a 429 has no Retry-After")
	}
}

func TestPushesBeyondTheMemoryBudgetAreTurnedAway(t *testing.T) {
	g := newGateway(t)
	series, waiting := sample(g.now, 1, "__name__", "x"), true
	g.handler = newReceiver(clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
		if waiting {
			g.write(http.StatusServiceUnavailable, "too many", series)
		}
		return g.cluster.Send(t.Context(), encoded)
	}), defaults, pushOverhead*3).routes()
	g.write(http.StatusNoContent, "", series)
	waiting = false
	g.write(http.StatusNoContent, "", series)
}

func TestUnreadableAndOversizedPushesTakeNothing(t *testing.T) {
	g := newGateway(t)
	wire, _ := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sample(g.now, 1, "__name__", "x")}}).Marshal()
	g.post("/api/v1/write", []byte("not snappy"), http.StatusBadRequest, "nothing was taken")
	g.post("/api/v1/write", snappy.Encode(nil, append(wire, 0x0a, 9)), http.StatusBadRequest, "nothing was taken")
	g.post("/api/v1/write", nil, http.StatusUnsupportedMediaType, "snappy", "Content-Encoding", "zstd")
	g.post("/api/v1/write", nil, http.StatusUnsupportedMediaType, "1.0 or 2.0", "Content-Type", "application/x-protobuf;proto=v3")

	const tooLarge = http.StatusRequestEntityTooLarge
	g.post("/api/v1/write", make([]byte, maxBodyBytes+1), tooLarge, "")
	g.post("/api/v1/write", binary.AppendUvarint(nil, 1<<30), tooLarge, "")
	g.post("/v1/metrics", gzipped(make([]byte, maxInflatedBytes+1)), tooLarge, "", "Content-Type", "application/json", "Content-Encoding", "gzip")
	amplified := &writev2.Request{Symbols: []string{"", strings.Repeat("x", 1<<20)}, Timeseries: []writev2.TimeSeries{
		{LabelsRefs: slices.Repeat([]uint32{1}, 10_000), Samples: []writev2.Sample{{}}},
	}}
	g.post("/api/v1/write", compress(amplified), tooLarge, "", "Content-Type", contentType2)
	g.expect()
}

func remoteWrite2Push(now int64) *writev2.Request {
	return &writev2.Request{
		Symbols: []string{"", "__name__", "instance", "a", "wait_seconds_bucket", "size", "How long."},
		Timeseries: []writev2.TimeSeries{
			{
				LabelsRefs: []uint32{1, 4, 2, 3},
				Samples:    []writev2.Sample{{Timestamp: now, Value: 1, StartTimestamp: 5}, {Timestamp: now + 1, Value: 2}},
				Exemplars:  []writev2.Exemplar{{Value: 9}},
				Metadata:   writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM, HelpRef: 6},
			},
			{LabelsRefs: []uint32{1, 5}, Histograms: []writev2.Histogram{
				writev2.FromIntHistogram(5, now, tsdbutil.GenerateTestCustomBucketsHistogram(0)),
			}},
		},
	}
}

func TestRemoteWrite2ReportsWhatWasWritten(t *testing.T) {
	g := newGateway(t)
	push := remoteWrite2Push(g.now)
	check := func(status int, text string) {
		t.Helper()
		header := g.post("/api/v1/write", compress(push), status, text, "Content-Type", contentType2)
		for kind, want := range map[string]string{"Samples": "2", "Histograms": "1", "Exemplars": "1"} {
			if got := header.Get("X-Prometheus-Remote-Write-" + kind + "-Written"); got != want {
				t.Errorf("%s written = %q, want %s", kind, got, want)
			}
		}
		g.expect(`{__name__="size"} h5`, `{__name__="wait_seconds_bucket", instance="a"} 1 2`)
	}
	check(http.StatusNoContent, "")
	g.expectMetadata(batch.Metadata{Metric: "wait_seconds", Type: "histogram", Help: "How long."})

	push.Timeseries[0].Samples = append(push.Timeseries[0].Samples, writev2.Sample{Timestamp: 1})
	push.Timeseries = append(push.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, 99}, Samples: []writev2.Sample{{Timestamp: g.now}}})
	check(http.StatusBadRequest, "not in the table")
}

func gzipped(b []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = w.Write(b)
	_ = w.Close()
	return out.Bytes()
}

// otlpPush has a counter of the given temporality, and a cumulative exponential histogram.
func otlpPush(now int64, temporality pmetric.AggregationTemporality) pmetric.Metrics {
	metrics, at := pmetric.NewMetrics(), pcommon.NewTimestampFromTime(time.UnixMilli(now))
	resource := metrics.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.instance.id", "a")
	list := resource.ScopeMetrics().AppendEmpty().Metrics()

	counter := list.AppendEmpty()
	counter.SetName("parcels.sent")
	counter.SetEmptySum().SetIsMonotonic(true)
	counter.Sum().SetAggregationTemporality(temporality)
	point := counter.Sum().DataPoints().AppendEmpty()
	point.SetTimestamp(at)
	point.SetIntValue(7)

	wait := list.AppendEmpty()
	wait.SetName("wait")
	wait.SetUnit("s")
	wait.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	buckets := wait.ExponentialHistogram().DataPoints().AppendEmpty()
	buckets.SetTimestamp(at)
	buckets.SetCount(3)
	buckets.Positive().BucketCounts().FromRaw([]uint64{1, 2})
	return metrics
}

func TestOTLP(t *testing.T) {
	const counter, histogram = `{__name__="parcels_sent_total", instance="a"} 7`, `{__name__="wait_seconds", instance="a"} h3`
	for media, marshaler := range map[string]pmetric.Marshaler{
		"application/x-protobuf": &pmetric.ProtoMarshaler{}, "application/json; charset=utf-8": &pmetric.JSONMarshaler{},
	} {
		g := newGateway(t)
		delta, _ := marshaler.MarshalMetrics(otlpPush(g.now, pmetric.AggregationTemporalityDelta))
		g.post("/v1/metrics", delta, http.StatusOK, `" has delta temporality`, "Content-Type", media)
		g.expect(histogram)

		cumulative, _ := marshaler.MarshalMetrics(otlpPush(g.now, pmetric.AggregationTemporalityCumulative))
		g.post("/v1/metrics", gzipped(cumulative), http.StatusOK, "", "Content-Type", media, "Content-Encoding", "gzip")
		g.expect(counter, histogram)
		g.expectMetadata(batch.Metadata{Metric: "wait_seconds", Type: "histogram", Unit: "seconds"})
	}
}

func saveAll(encoded [][]byte) ([]batch.Verdict, error) {
	return slices.Repeat([]batch.Verdict{{Outcome: batch.Saved}}, len(encoded)), nil
}

func hostPush(samples int64) *prompb.WriteRequest {
	var push prompb.WriteRequest
	for i := range 225 {
		s := sample(1_800_000_000_000, float64(1000*i), "__name__", fmt.Sprint("parcel_scans_total_", i/15),
			"depot", "d7", "instance", "host-17", "job", "scanner", "route", fmt.Sprint("/route/", i%15))
		for n := int64(1); n < samples; n++ {
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: s.Samples[0].Timestamp + 6000*n, Value: float64(1000*i) + float64(7*n)})
		}
		push.Timeseries = append(push.Timeseries, s)
	}
	return &push
}

func BenchmarkRemoteWrite1(b *testing.B) {
	run := func(name string, push *prompb.WriteRequest, forget bool) {
		r, body := newReceiver(clusterFunc(saveAll), defaults, memoryBudget), compress(push)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if forget {
					r.seriesLists = newSeriesLists()
				}
				held := reservation{r.memory.Begin(share.Source{})}
				if _, err := r.forward(b.Context(), remoteWrite1, body, &held); err != nil {
					b.Fatal(err)
				}
				held.Release()
			}
		})
	}
	run("known series list", hostPush(1), false)
	run("new series list", hostPush(1), true)
	run("history", hostPush(20), false)
	traced := hostPush(1)
	for i := 0; i < len(traced.Timeseries); i += 10 {
		traced.Timeseries[i].Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: fmt.Sprintf("%032x", i)}}}}
	}
	run("an exemplar for every tenth series", traced, false)
	b.Run("only unmarshalling with prompb", func(b *testing.B) {
		body := compress(hostPush(1))
		for b.Loop() {
			wire, _ := snappy.Decode(nil, body)
			if err := new(prompb.WriteRequest).Unmarshal(wire); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestSmallPushesAreDecodedFirstAndTheLargestTurnedAway(t *testing.T) {
	d := &decoders{}
	_, large := d.join(maxUndecodedBytes / 2)
	_, largest := d.join(maxUndecodedBytes/2 + 1)
	_, small := d.join(100)
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := d.acquire(gone, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("a sender that has gone got %v", err)
	}
	d.release(newPush())
	if _, open := <-largest; open || len(small) != 1 || len(large) != 0 {
		t.Error("the largest still waits, or the smallest did not get the decoder")
	}
}

func TestEachOTLPResourceIsAStreamOfItsOwn(t *testing.T) {
	g := newGateway(t)
	for round := range int64(2) {
		both := pmetric.NewMetrics()
		for _, service := range []string{"one", "other"} {
			resource := otlpPush(g.now+round, pmetric.AggregationTemporalityCumulative).ResourceMetrics().At(0)
			resource.Resource().Attributes().PutStr("service.name", service)
			resource.MoveTo(both.ResourceMetrics().AppendEmpty())
		}
		body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(both)
		g.post("/v1/metrics", body, http.StatusOK, "", "Content-Type", "application/x-protobuf")
	}
	g.write(http.StatusNoContent, "", sample(g.now, 1, "__name__", "x", "instance", "a"))
	var streams []batch.Stream
	for _, a := range g.cluster.Admitted() {
		streams = append(streams, a.Stream)
	}
	if len(streams) != 5 || streams[0] == streams[1] || slices.Contains(streams[:2], 0) || !slices.Equal(streams[2:], []batch.Stream{streams[0], streams[1], 0}) {
		t.Errorf("the batches have the streams %v", streams)
	}
}

func (clusterFunc) Founded() int { return 0 }
