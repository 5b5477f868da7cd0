package receive

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/promql"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/internal/wire/batch"
)

// A stretched is a valid push, in no protocol yet, that is ordinary in all ways but one.
type stretched struct {
	series []stretchedSeries
	lost   []batch.Span
}

type stretchedSeries struct {
	promql.Series
	resource int
	help     string
}

// A stretch makes a push larger in one dimension. The time is that of the round.
type stretch struct {
	name string
	make func(p *stretched, n int, t int64)
}

func (p *stretched) add(t int64, v float64, pairs ...string) *stretchedSeries {
	b := labels.NewBuilder(labels.FromStrings(pairs...))
	for name, usual := range map[string]string{"__name__": "x", "instance": "a"} {
		if b.Get(name) == "" {
			b.Set(name, usual)
		}
	}
	p.series = append(p.series, stretchedSeries{Series: promql.Series{Metric: b.Labels(), Floats: []promql.FPoint{{T: t, F: v}}}})
	return &p.series[len(p.series)-1]
}

func (p *stretched) addHistogram(t int64, spans ...histogram.Span) {
	h := &histogram.FloatHistogram{Schema: 8, PositiveSpans: spans}
	for _, s := range spans {
		h.PositiveBuckets, h.Count = append(h.PositiveBuckets, slices.Repeat([]float64{1}, int(s.Length))...), h.Count+float64(s.Length)
	}
	if len(p.series) == 0 {
		p.add(t, 0).Floats = nil
	}
	p.series[0].Histograms = append(p.series[0].Histograms, promql.HPoint{T: t, H: h})
}

func numberedLabels(n int) (pairs []string) {
	for i := range n {
		pairs = append(pairs, fmt.Sprint("l", i), "v")
	}
	return pairs
}

// eachOf stretches the number of series, which differ in one label.
func eachOf(label string) func(*stretched, int, int64) {
	return func(p *stretched, n int, t int64) {
		for i := range n {
			p.add(t, 1, label, fmt.Sprint("v", i))
		}
	}
}

// samplesOf stretches the number of a series' samples, which go back from an age.
func samplesOf(age, apart time.Duration, pairs ...string) func(*stretched, int, int64) {
	return func(p *stretched, n int, t int64) {
		s := p.add(t, 1, pairs...)
		for i := range int64(n) {
			s.Floats = append(s.Floats, promql.FPoint{T: t - age.Milliseconds() - i*apart.Milliseconds(), F: float64(i)})
		}
	}
}

var stretches = []stretch{
	{"series", eachOf("pod")},
	{"metrics", eachOf("__name__")},
	{"producers", eachOf("instance")},
	{"replicas", eachOf(DefaultReplicaLabels[0])},
	{"labels", func(p *stretched, n int, t int64) { p.add(t, 1, numberedLabels(n)...) }},
	{"labels of each series", func(p *stretched, n int, t int64) {
		for i := range 20 {
			p.add(t, 1, append(numberedLabels(n/20), "z", fmt.Sprint(i))...)
		}
	}},
	{"label's name", func(p *stretched, n int, t int64) { p.add(t, 1, strings.Repeat("n", 16*n), "v") }},
	{"label's value", func(p *stretched, n int, t int64) { p.add(t, 1, "l", strings.Repeat("v", 16*n)) }},
	{"producer's name", func(p *stretched, n int, t int64) { p.add(t, 1, "instance", strings.Repeat("a", 16*n)) }},
	{"samples", samplesOf(time.Millisecond, time.Millisecond)},
	{"values for one time", samplesOf(0, 0)},
	{"samples that are too old", samplesOf(48*time.Hour, 6*time.Minute, numberedLabels(60)...)},
	{"samples of a refused series", samplesOf(time.Millisecond, time.Millisecond, numberedLabels(300)...)},
	{"buckets", func(p *stretched, n int, t int64) { p.addHistogram(t, histogram.Span{Length: uint32(n)}) }},
	{"spans", func(p *stretched, n int, t int64) {
		p.addHistogram(t, slices.Repeat([]histogram.Span{{Offset: 3, Length: 1}}, n)...)
	}},
	{"buckets' indexes", func(p *stretched, n int, t int64) {
		index := int32(min(n*n*1000, math.MaxInt32-1))
		p.addHistogram(t-1, histogram.Span{Offset: index, Length: 1})
		p.addHistogram(t, histogram.Span{Offset: -index, Length: 1})
	}},
	{"layouts of buckets", func(p *stretched, n int, t int64) {
		for i := range n {
			p.addHistogram(t-int64(n-i), histogram.Span{Offset: int32(2 * i), Length: 1})
		}
	}},
	{"resources", func(p *stretched, n int, t int64) {
		for i := range n {
			p.add(t, 1, "pod", fmt.Sprint(i)).resource = i
		}
	}},
	{"samples of a producer with many series", func(p *stretched, n int, t int64) {
		eachOf("pod")(p, n/2, t)
		samplesOf(25*time.Hour, 6*time.Minute)(p, n/2, t)
	}},
	{"gaps", samplesOf(time.Minute, 7*time.Minute)},
	{"failed scrapes", func(p *stretched, n int, t int64) {
		samplesOf(time.Second, time.Second, "__name__", "up")(p, n/2, t)
		samplesOf(time.Second, time.Second)(p, n/2, t)
		for i := 0; i < len(p.series[0].Floats); i += 2 {
			p.series[0].Floats[i].F, p.series[1].Floats[i].F = 0, math.Float64frombits(value.StaleNaN)
		}
	}},
	{"failing targets", func(p *stretched, n int, t int64) {
		for i := range n / 2 {
			p.add(t, 0, "__name__", "up", "job", fmt.Sprint(i))
			p.add(t, math.Float64frombits(value.StaleNaN), "job", fmt.Sprint(i))
		}
	}},
	{"descriptions", func(p *stretched, n int, t int64) {
		for i := range n {
			p.add(t, 1, "__name__", fmt.Sprint("m", i)).help = fmt.Sprint(t)
		}
	}},
	{"help", func(p *stretched, n int, t int64) { p.add(t, 1).help = strings.Repeat("h", 16*n) }},
	{"lost spans", func(p *stretched, n int, t int64) {
		eachOf("pod")(p, n/2, t)
		for i := range int64(n) {
			p.lost = append(p.lost, batch.Span{From: t - 2*i - 1, To: t - 2*i})
		}
	}},
}

// bytes is about its length in any protocol, without compression.
func (p *stretched) bytes() int {
	n := 16 * len(p.lost)
	for _, s := range p.series {
		n += int(s.Metric.ByteSize()) + len(s.help) + 16*len(s.Floats)
		for _, h := range s.Histograms {
			n += 32 + 8*batch.CountBuckets(h.H)
		}
	}
	return n
}

func (p *stretched) remoteWrite1() []byte {
	var r prompb.WriteRequest
	for _, s := range p.series {
		one := prompb.TimeSeries{Labels: prompb.FromLabels(s.Metric, nil)}
		for _, f := range s.Floats {
			one.Samples = append(one.Samples, prompb.Sample{Timestamp: f.T, Value: f.F})
		}
		for _, h := range s.Histograms {
			one.Histograms = append(one.Histograms, prompb.FromFloatHistogram(h.T, h.H))
		}
		r.Timeseries = append(r.Timeseries, one)
		if s.help != "" {
			r.Metadata = append(r.Metadata, prompb.MetricMetadata{MetricFamilyName: s.Metric.Get("__name__"), Help: s.help})
		}
	}
	return compress(&r)
}

func (p *stretched) remoteWrite2() []byte {
	r, symbols := writev2.Request{}, writev2.NewSymbolTable()
	for _, s := range p.series {
		one := writev2.TimeSeries{LabelsRefs: symbols.SymbolizeLabels(s.Metric, nil), Metadata: writev2.Metadata{HelpRef: symbols.Symbolize(s.help)}}
		for _, f := range s.Floats {
			one.Samples = append(one.Samples, writev2.Sample{Timestamp: f.T, Value: f.F})
		}
		for _, h := range s.Histograms {
			one.Histograms = append(one.Histograms, writev2.FromFloatHistogram(0, h.T, h.H))
		}
		r.Timeseries = append(r.Timeseries, one)
	}
	r.Symbols = symbols.Symbols()
	return compress(&r)
}

// otlp has a point for each sample, with all of its series' labels, and only the first span of a histogram.
func (p *stretched) otlp() []byte {
	const mostAttributes = 200_000
	all, attributes := pmetric.NewMetrics(), 0
	scopes := map[string]pmetric.ScopeMetrics{}
	for _, s := range p.series {
		key := fmt.Sprint(s.resource, s.Metric.Get("instance"))
		if _, known := scopes[key]; !known {
			r := all.ResourceMetrics().AppendEmpty()
			r.Resource().Attributes().PutStr("service.instance.id", s.Metric.Get("instance"))
			r.Resource().Attributes().PutInt("process.pid", int64(s.resource))
			scopes[key] = r.ScopeMetrics().AppendEmpty()
		}
		m, own := scopes[key].Metrics().AppendEmpty(), map[string]any{}
		m.SetName(s.Metric.Get("__name__"))
		m.SetDescription(s.help)
		s.Metric.Range(func(l labels.Label) { own[l.Name] = l.Value })
		delete(own, "__name__")
		delete(own, "instance")
		if len(s.Histograms) == 0 {
			m.SetEmptyGauge()
		} else {
			m.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		}
		for _, f := range s.Floats {
			if attributes += len(own); attributes > mostAttributes {
				break
			}
			point := m.Gauge().DataPoints().AppendEmpty()
			point.SetTimestamp(pcommon.Timestamp(f.T * 1e6))
			point.SetDoubleValue(f.F)
			_ = point.Attributes().FromRaw(own) // It takes any strings.
		}
		for _, h := range s.Histograms {
			point, span := m.ExponentialHistogram().DataPoints().AppendEmpty(), h.H.PositiveSpans[0]
			point.SetTimestamp(pcommon.Timestamp(h.T * 1e6))
			point.SetScale(h.H.Schema)
			point.SetCount(uint64(span.Length))
			point.Positive().SetOffset(span.Offset)
			point.Positive().BucketCounts().FromRaw(slices.Repeat([]uint64{1}, int(span.Length)))
		}
	}
	wire, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	return wire
}

// batches are a collector's. Each is the first of its epoch, so it comes after an Open.
func (p *stretched) batches(epoch uint64, t int64) (encoded [][]byte) {
	byProducer := map[string]*batch.Batch{}
	var all []*batch.Batch
	for _, s := range p.series {
		id := s.Metric.Get("instance")
		if byProducer[id] == nil {
			byProducer[id] = &batch.Batch{Producer: id, Kind: batch.Sequenced, Epoch: epoch, Seq: 1, Seal: t, Lost: p.lost}
			all = append(all, &batch.Batch{Producer: id, Kind: batch.Open, Seq: epoch}, byProducer[id])
		}
		b := byProducer[id]
		b.Samples.Add(s.Metric, s.Floats, s.Histograms)
		if s.help != "" {
			b.Metadata = append(b.Metadata, batch.Metadata{Metric: s.Metric.Get("__name__"), Help: s.help})
		}
	}
	for _, b := range all {
		if e := b.AppendTo(nil); len(e) <= batch.MaxBytes {
			encoded = append(encoded, e)
		}
	}
	return encoded
}

var stretchedProtocols = []string{"remote write 1.0", "remote write 2.0", "OTLP", "batches"}

// An expense is what a push took. It is in the processor's time, which a busy machine does not stretch much.
type expense struct{ size, allocated, seconds float64 }

func spent() expense {
	var usage syscall.Rusage
	var memory runtime.MemStats
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	runtime.ReadMemStats(&memory)
	return expense{allocated: float64(memory.TotalAlloc), seconds: time.Duration(usage.Utime.Nano()).Seconds()}
}

// pushStretched sends it in three rounds, since what one leaves in the shard may make the next costly.
func pushStretched(t *testing.T, s stretch, protocol string, n int) (total expense) {
	g := newGateway(t)
	for round := range int64(3) {
		p, at := new(stretched), g.now+1000*round
		s.make(p, n, at)
		var body []byte
		var encoded [][]byte
		path, contentType, size := "/api/v1/write", protobuf, p.bytes()
		switch protocol {
		case "remote write 1.0":
			body = p.remoteWrite1()
		case "remote write 2.0":
			body, contentType = p.remoteWrite2(), contentType2
		case "OTLP":
			body, path = p.otlp(), "/v1/metrics"
		default:
			encoded = p.batches(uint64(round+1), at)
		}
		r, w, before := httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)), httptest.NewRecorder(), spent()
		r.Header.Set("Content-Type", contentType)
		if body != nil {
			g.handler.ServeHTTP(w, r)
		} else if _, err := g.cluster.Send(t.Context(), encoded); err != nil {
			t.Fatal(err)
		}
		after := spent()
		if w.Code >= http.StatusTooManyRequests || strings.Contains(w.Body.String(), "cannot decode") {
			t.Fatalf("%s, with %d for its %s: %d %.300s", protocol, n, s.name, w.Code, w.Body)
		}
		total = expense{total.size + float64(max(size, len(body))), total.allocated + after.allocated - before.allocated, total.seconds + after.seconds - before.seconds}
	}
	return total
}

// FuzzValidPushesCostInProportion stretches one dimension at a time, through a gateway and a real shard. No byte may take
// much more time than one of the costliest ordinary push, which is of new producers, nor more than some memory.
func FuzzValidPushesCostInProportion(f *testing.F) {
	for s := range stretches {
		for protocol := range stretchedProtocols {
			f.Add(uint8(s), uint8(protocol), uint16(1500))
		}
	}
	onceBySquare := func(name, protocol string, n uint16) {
		f.Add(uint8(slices.IndexFunc(stretches, func(s stretch) bool { return s.name == name })), uint8(slices.Index(stretchedProtocols, protocol)), n)
	}
	onceBySquare("replicas", "remote write 1.0", 6000)
	onceBySquare("resources", "OTLP", 8000)
	onceBySquare("labels", "OTLP", 30_000)
	var usual expense
	f.Fuzz(func(t *testing.T, dimension, protocol uint8, size uint16) {
		if usual.size == 0 {
			usual = pushStretched(t, stretch{"producers", eachOf("instance")}, stretchedProtocols[0], 2000)
		}
		s, way, n := stretches[int(dimension)%len(stretches)], stretchedProtocols[int(protocol)%len(stretchedProtocols)], max(1, int(size))
		got := pushStretched(t, s, way, n)
		const slack, fixedBytes, allocatedPerByte = 10, 400 << 10, 500
		if room := got.size + fixedBytes; got.seconds > slack*usual.seconds/usual.size*room || got.allocated > allocatedPerByte*room {
			t.Errorf("%s, with %d for its %s: %.0f KiB took %.2f s and %.0f MiB", way, n, s.name, got.size/1024, got.seconds, got.allocated/(1<<20))
		}
	})
}
