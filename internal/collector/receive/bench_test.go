package receive

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/pushtest"
	"vouch/internal/collector/uplink"
	"vouch/internal/wire/batch"
)

// A traffic is a way in which senders push a fleet's scrapes.
type traffic struct {
	senders                   int // each has hosts and queues of its own
	hosts, queues, perRequest int
	replicas                  []string
	histograms                int // of a host's series
	newToShards               bool
	allNew                    bool // no piece is known. Otherwise all are, but those that the end of a request cuts
	path, media               string
	encode                    func([]prompb.TimeSeries) []byte
}

// requests returns those for one scrape of every host.
func (tr traffic) requests(turn int) (bodies [][]byte) {
	for n := range tr.senders * len(tr.replicas) {
		replica := tr.replicas[n/tr.senders]
		queues := make([][]prompb.TimeSeries, tr.queues)
		for host := range tr.hosts {
			host = n%tr.senders*tr.hosts + (host+37*turn)%tr.hosts // So the requests end within other pieces at each turn.
			scrape := pushtest.Scrape{Host: host, Turn: turn, Time: 1_800_000_000_000 + int64(7*host), Replica: replica, Histograms: tr.histograms}
			scrape.Deal(queues)
		}
		for _, queue := range queues {
			for request := range slices.Chunk(queue, tr.perRequest) {
				bodies = append(bodies, tr.encode(request))
			}
		}
	}
	return bodies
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
	turn := 0
	for ; turn < 2; turn++ { // A shape of OTLP is learned the second time.
		tr.push(b, handler, tr.requests(turn))
	}
	var spent int64
	for ; b.Loop(); turn++ {
		b.StopTimer()
		bodies := tr.requests(turn)
		runtime.GC()
		b.StartTimer()
		before := processorNanoseconds()
		if tr.allNew {
			r := newReceiver(link, defaults, memoryBudget)
			for i := 0; tr.newToShards && i < len(r.strangers); i++ {
				r.strangers[i].Store(math.MaxInt64)
			}
			handler = r.routes()
		}
		tr.push(b, handler, bodies)
		spent += processorNanoseconds() - before
	}
	b.ReportMetric(float64(spent)/float64(b.N*tr.senders*tr.hosts*pushtest.SeriesOfHost*len(tr.replicas)), "cpu-ns/sample")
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
		tr.encode = pushtest.AsRemoteWrite2
		tr.media = version2Type
	}
	whole := func(tr *traffic) {
		tr.queues = 1
		tr.perRequest = pushtest.SeriesOfHost
	}
	run := func(name string, changes ...func(*traffic)) {
		tr := traffic{senders: 1, hosts: 1000, queues: 16, perRequest: 2000, replicas: []string{""}, path: RemoteWritePath, media: protobufType, encode: pushtest.AsRemoteWrite1}
		for _, change := range changes {
			change(&tr)
		}
		b.Run(name, tr.benchmark)
	}
	run("whole scrapes", whole)
	run("16 queues")
	run("10 senders", func(tr *traffic) { tr.senders = 10 }) // Their lists do not fit in the processor's caches.
	run("10 senders taken over", func(tr *traffic) { tr.senders, tr.allNew = 10, true })
	run("50 queues", func(tr *traffic) { tr.queues = 50 })
	run("new pieces", func(tr *traffic) { tr.allNew, tr.newToShards = true, true })
	run("a pair", func(tr *traffic) { tr.replicas = []string{"a", "b"} })
	run("native histograms", func(tr *traffic) { tr.histograms = pushtest.SeriesOfHost })
	run("version 2", version2)
	run("version 2 whole", version2, whole)
	run("OTLP", whole, func(tr *traffic) {
		tr.encode = pushtest.AsOTLP
		tr.path = OTLPPath
	})
}
