package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/tools/faults/produced"
	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// Troubled is producers beside the usual fleet, to which a scenario does what no acknowledgement shows. Their
// answers are held to all that they produced.
type Troubled struct {
	Ledger *produced.Ledger

	load    *Load
	ctx     context.Context
	running sync.WaitGroup
	tap     *produced.Tap
	answers []produced.Answer
	outages map[string][][2]int64 // of collectors, by the labels of what they scrape
}

// A Sender is one stream of a producer that pushes. A script changes its atomic fields as it runs.
type Sender struct {
	ID, Job, Depot string
	OTLP           bool // else it has two queues of remote write
	Delay          time.Duration

	Gone    atomic.Bool
	Batch   atomic.Int64 // the label of a series that churns, without stale markers
	Extra   atomic.Int64 // series
	Padding atomic.Int64 // of their labels
	Stalled atomic.Bool  // its second queue
	Lose    atomic.Int64 // so many of that queue's requests
}

type reading struct {
	*produced.Series
	t int64
	v float64
}

func (s *Sender) read(ledger *produced.Ledger, t int64) (all []reading) {
	add := func(name, part string) {
		set := labels.FromStrings("__name__", name, "instance", s.ID, "job", s.Job, "depot", s.Depot, "part", part)
		r := reading{ledger.Series(set, produced.Habits{Every: workload.Interval, Delay: s.Delay.Milliseconds()}), t, float64(rand.IntN(1e6))}
		r.Add(t, r.v)
		all = append(all, r)
	}
	add("level", "a")
	add("rows", strconv.FormatInt(s.Batch.Load(), 10))
	for i := range s.Extra.Load() {
		add("level", strconv.FormatInt(i, 10)+strings.Repeat("x", int(s.Padding.Load())))
	}
	add("level", "b")
	return all
}

// Push starts a sender.
func (f *Troubled) Push(s *Sender) *Sender {
	queues := [2]chan []reading{make(chan []reading, 1000), make(chan []reading, 1000)}
	for i, queue := range queues {
		f.running.Go(func() {
			for request := range queue {
				sleep(f.ctx, time.Until(time.UnixMilli(request[0].t).Add(s.Delay)))
				for (i == 1 && s.Stalled.Load() || !f.send(s, request)) && sleep(f.ctx, 100*time.Millisecond) {
				}
			}
		})
	}
	f.running.Go(func() {
		defer close(queues[0])
		defer close(queues[1])
		for at := time.Now(); sleep(f.ctx, time.Until(at)) && !s.Gone.Load(); at = at.Add(workload.Interval * time.Millisecond) {
			all := s.read(f.Ledger, at.UnixMilli())
			if s.OTLP {
				queues[0] <- all
				continue
			}
			queues[0] <- all[:len(all)-1]
			if s.Lose.Load() > 0 {
				s.Lose.Add(-1)
			} else {
				queues[1] <- all[len(all)-1:]
			}
		}
	})
	return s
}

// send reports whether a request has its verdict.
func (f *Troubled) send(s *Sender, readings []reading) bool {
	request := httptest.NewRequestWithContext(f.ctx, http.MethodPost, "/v1/metrics", bytes.NewReader(asExport(s, readings)))
	if !s.OTLP {
		request = httptest.NewRequestWithContext(f.ctx, http.MethodPost, "/api/v1/write", bytes.NewReader(asWrite(readings)))
		request.Header.Set("Content-Encoding", "snappy")
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	reply := httptest.NewRecorder()
	f.tap.ServeHTTP(reply, request)
	return reply.Code < 500 && reply.Code != http.StatusTooManyRequests
}

func asWrite(readings []reading) []byte {
	var write prompb.WriteRequest
	for _, r := range readings {
		write.Timeseries = append(write.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(r.Labels, nil), Samples: []prompb.Sample{{Timestamp: r.t, Value: r.v}}})
	}
	body, _ := write.Marshal() // Plain values cannot fail.
	return snappy.Encode(nil, body)
}

func asExport(s *Sender, readings []reading) []byte {
	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", s.Job)
	resource.Resource().Attributes().PutStr("service.instance.id", s.ID)
	list := resource.ScopeMetrics().AppendEmpty().Metrics()
	for _, r := range readings {
		m := list.AppendEmpty()
		m.SetName(r.Labels.Get("__name__"))
		point := m.SetEmptyGauge().DataPoints().AppendEmpty()
		point.SetTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(r.t)))
		point.SetDoubleValue(r.v)
		point.Attributes().PutStr("depot", s.Depot)
		point.Attributes().PutStr("part", r.Labels.Get("part"))
	}
	body, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics) // Plain values cannot fail.
	return body
}

// Target serves a gauge for a collector to scrape, and fails while it is told to. It returns its address.
func (f *Troubled) Target(failing *atomic.Bool) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", exposition)
		if failing.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintln(w, `level{part="a"}`, rand.IntN(1e6))
	}))
	context.AfterFunc(f.ctx, server.Close)
	return server.Listener.Addr().String()
}

// Away notes that some producers' collectors are not heard while something runs, and for as long as they take to start again.
func (f *Troubled) Away(producers []workload.Producer, meanwhile func()) {
	from := time.Now().UnixMilli()
	meanwhile()
	const starting = 20_000 // Discovery takes 5 s, and a batch as long.
	to := time.Now().UnixMilli() + starting
	for _, p := range producers {
		f.Ledger.Silent(p.ID, from, to)
		f.outages[p.ID+p.Job] = append(f.outages[p.ID+p.Job], [2]int64{from, to})
	}
}

// enterScrapes enters what the collectors' targets produced. Only the cluster knows when those were scraped, and
// the times in between, and after the last, are when they should have been.
func (f *Troubled) enterScrapes(dump record.Reply, end int64) {
	const firstBatch = 5500 // Until that has left its collector, no server has seen the series.
	for _, found := range dump.Data.Result {
		s := f.Ledger.Series(labels.FromMap(found.Metric), produced.Habits{Every: workload.Interval, Scraped: true})
		for i, p := range found.Values {
			s.Add(p.T, p.V)
			s.Sent(p.T, p.T)
			acked := max(p.T+workload.Interval, found.Values[0].T+firstBatch)
			outages := f.outages[found.Metric["instance"]+found.Metric["job"]]
			if j := slices.IndexFunc(outages, func(o [2]int64) bool { return o[0]-6000 < p.T && p.T < o[1] }); j >= 0 {
				acked = outages[j][1] // It may have been in hand, or in the spool.
			}
			s.Acked(p.T, acked, false)
			next := end
			if i+1 < len(found.Values) {
				next = found.Values[i+1].T
			}
			for t := p.T + workload.Interval; t < next-workload.Interval/2; t += workload.Interval {
				s.Add(t, -1)
			}
		}
	}
}
