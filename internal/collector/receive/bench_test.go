package receive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/internal/collector/uplink"
	"vouch/internal/wire/batch"
)

// A traffic is a way in which senders push a fleet's scrapes.
type traffic struct {
	hosts, queues, perRequest int
	replicas                  []string
	histograms                bool // every series is a native one
	allNew                    bool // no piece is known. Otherwise all are, though a real sender cuts one anew at the end of each request
	path, media               string
	encode                    func([]prompb.TimeSeries) []byte
}

const seriesOfHost = 225

// A family is a metric of which every host has the same series.
type family struct {
	name     string
	labels   []string
	series   int
	size     float64 // of a usual value
	decimals float64
}

// families have seriesOfHost series in all. Their names, labels and values are as uneven as a real host's, so that a processor cannot learn them.
var families = []family{
	{"node_cpu_seconds_total", []string{"cpu", "mode"}, 24, 1e4, 2},
	{"node_memory_bytes", []string{"state"}, 5, 2e9, 0},
	{"node_load1", nil, 1, 1, 2},
	{"node_filesystem_used_ratio", []string{"device", "fstype", "mountpoint"}, 4, 0.5, 3},
	{"node_network_bytes_total", []string{"device", "direction"}, 14, 1e11, 0},
	{"node_vmstat_events_total", []string{"event"}, 40, 1e3, 0},
	{"node_kernel_setting", []string{"setting"}, 38, 1, 0},
	{"up", nil, 1, 1, 0},
	{"http_requests_total", []string{"code", "handler"}, 24, 1e5, 0},
	{"http_request_duration_seconds_bucket", []string{"le", "method"}, 48, 1e5, 0},
	{"http_request_duration_seconds_sum", []string{"method"}, 4, 1e4, 11},
	{"parcels_scanned_total", []string{"lane", "result"}, 16, 1e4, 0},
	{"container_cpu_seconds_total", []string{"container", "pod"}, 6, 1e3, 3},
}

func familyAt(i int) (_ family, place int) {
	for _, f := range families {
		if i < f.series {
			return f, i
		}
		i -= f.series
	}
	panic("a host has fewer series")
}

func (tr traffic) series(host, i int, replica string) prompb.TimeSeries {
	f, place := familyAt(i)
	random := rand.New(rand.NewPCG(uint64(host), uint64(i)))
	unit := math.Pow(10, f.decimals)
	value := math.Round(f.size*math.Exp(2*random.NormFloat64())*unit) / unit
	s := sample(1_800_000_000_000+int64(7*host), value, "__name__", f.name, "depot", fmt.Sprint("depot-", host*7%400), "instance", fmt.Sprint("host-", host*37),
		"job", "scanner", "region", "region-3", "service", fmt.Sprint("service-", host*11%160))
	for n, name := range f.labels {
		s.Labels = append(s.Labels, prompb.Label{Name: name, Value: fmt.Sprint(name[:1+n], place/(1+3*n))})
	}
	slices.SortFunc(s.Labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) })
	if replica != "" {
		s.Labels = slices.Insert(s.Labels, 1, prompb.Label{Name: "__replica__", Value: replica})
	}
	if tr.histograms {
		h := &histogram.Histogram{Schema: 3, Count: 210, Sum: s.Samples[0].Value, PositiveSpans: []histogram.Span{{Length: 20}}, PositiveBuckets: slices.Repeat([]int64{1}, 20)}
		s.Histograms = []prompb.Histogram{prompb.FromIntHistogram(s.Samples[0].Timestamp, h)}
		s.Samples = nil
	}
	return s
}

// requests returns those for one scrape of every host.
func (tr traffic) requests() (bodies [][]byte) {
	for _, replica := range tr.replicas {
		queues := make([][]prompb.TimeSeries, tr.queues)
		for host := range tr.hosts {
			dealer := rand.New(rand.NewPCG(uint64(host), 1))
			for i := range seriesOfHost {
				q := dealer.IntN(tr.queues)
				queues[q] = append(queues[q], tr.series(host, i, replica))
			}
		}
		for _, queue := range queues {
			for request := range slices.Chunk(queue, tr.perRequest) {
				bodies = append(bodies, tr.encode(request))
			}
		}
	}
	return bodies
}

func asRemoteWrite1(all []prompb.TimeSeries) []byte {
	return compress(&prompb.WriteRequest{Timeseries: all})
}

const helpOfScans = "Parcels that were scanned at this depot, by the route that they take."

func asRemoteWrite2(all []prompb.TimeSeries) []byte {
	var request writev2.Request
	table := writev2.NewSymbolTable()
	for _, s := range all {
		out := writev2.TimeSeries{Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER, HelpRef: table.Symbolize(helpOfScans)}}
		for _, l := range s.Labels {
			out.LabelsRefs = append(out.LabelsRefs, table.Symbolize(l.Name), table.Symbolize(l.Value))
		}
		out.Samples = []writev2.Sample{{Timestamp: s.Samples[0].Timestamp, Value: s.Samples[0].Value}}
		request.Timeseries = append(request.Timeseries, out)
	}
	request.Symbols = table.Symbols()
	return compress(&request)
}

// asOTLP takes one host's series.
func asOTLP(all []prompb.TimeSeries) []byte {
	export := pmetric.NewMetrics()
	resource := export.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "scanner")
	scope := resource.ScopeMetrics().AppendEmpty()
	scope.Scope().SetName("example.com/scanner")
	var points pmetric.NumberDataPointSlice
	for i, s := range all {
		if f, place := familyAt(i); place == 0 {
			m := scope.Metrics().AppendEmpty()
			m.SetName(f.name)
			m.SetDescription(helpOfScans)
			points = m.SetEmptyGauge().DataPoints()
		}
		point := points.AppendEmpty()
		point.SetTimestamp(pcommon.Timestamp(s.Samples[0].Timestamp * 1e6))
		point.SetDoubleValue(s.Samples[0].Value)
		for _, l := range s.Labels[1:] {
			if l.Name == "instance" {
				resource.Resource().Attributes().PutStr("service.instance.id", l.Value)
			} else if l.Name != "job" {
				point.Attributes().PutStr(l.Name, l.Value)
			}
		}
	}
	body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(export)
	return body
}

// savesAll stands in for the network and a server.
type savesAll struct{}

func (savesAll) RoundTrip(req *http.Request) (*http.Response, error) {
	reply := []byte(`{"producer_label": "instance", "serving": true, "servers": ["http://server"], "owners": [[0], [0], [0]]}`)
	if req.Method == http.MethodPost {
		body := make([]byte, req.ContentLength)
		if _, err := io.ReadFull(req.Body, body); err != nil {
			return nil, err
		}
		encoded, _ := batch.SplitRequest(body)
		verdicts, _ := saveAll(encoded)
		reply = batch.AppendVerdicts(nil, verdicts)
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(reply)), Body: io.NopCloser(bytes.NewReader(reply))}, nil
}

func processorNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func (tr traffic) benchmark(b *testing.B) {
	link, err := uplink.New([]string{"http://server"}, &http.Client{Transport: savesAll{}}, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	running.Go(func() { link.Run(ctx) })
	<-link.Connected()
	handler := Handler(link, defaults)

	defer debug.SetGCPercent(debug.SetGCPercent(600)) // as memory.SpaceCollections does
	bodies := tr.requests()
	for range 2 { // A shape of OTLP is learned the second time.
		tr.push(b, handler, bodies)
	}
	runtime.GC()
	before := processorNanoseconds()
	for b.Loop() {
		if tr.allNew {
			handler = Handler(link, defaults)
		}
		tr.push(b, handler, bodies)
	}
	spent := processorNanoseconds() - before
	b.ReportMetric(float64(spent)/float64(b.N*tr.hosts*seriesOfHost*len(tr.replicas)), "cpu-ns/sample")
}

func (tr traffic) push(b *testing.B, handler http.Handler, bodies [][]byte) {
	var senders sync.WaitGroup
	var taken atomic.Int64
	for range 64 {
		senders.Go(func() {
			for n := taken.Add(1); n <= int64(len(bodies)); n = taken.Add(1) {
				req, _ := http.NewRequest(http.MethodPost, tr.path, bytes.NewReader(bodies[n-1]))
				req.Header.Set("Content-Type", tr.media)
				w := httptest.NewRecorder()
				handler.ServeHTTP(w, req)
				if w.Code >= 300 {
					b.Error(w.Code, w.Body)
				}
			}
		})
	}
	senders.Wait()
}

// BenchmarkFleet goes from compressed requests to verdicts, through the uplink, without sockets. An operation is one scrape of every host.
func BenchmarkFleet(b *testing.B) {
	version2 := func(tr *traffic) {
		tr.encode = asRemoteWrite2
		tr.media = version2Type
	}
	whole := func(tr *traffic) {
		tr.queues = 1
		tr.perRequest = seriesOfHost
	}
	run := func(name string, changes ...func(*traffic)) {
		tr := traffic{hosts: 1000, queues: 16, perRequest: 2000, replicas: []string{""}, path: RemoteWritePath, media: protobufType, encode: asRemoteWrite1}
		for _, change := range changes {
			change(&tr)
		}
		b.Run(name, tr.benchmark)
	}
	run("whole scrapes", whole)
	run("16 queues")
	run("50 queues", func(tr *traffic) { tr.queues = 50 })
	run("new pieces", func(tr *traffic) { tr.allNew = true })
	run("a pair", func(tr *traffic) { tr.replicas = []string{"a", "b"} })
	run("native histograms", func(tr *traffic) { tr.histograms = true })
	run("version 2", version2)
	run("version 2 whole", version2, whole)
	run("OTLP", whole, func(tr *traffic) {
		tr.encode = asOTLP
		tr.path = OTLPPath
	})
}
