package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

const retryAfter = 100 * time.Millisecond

// A pusher sends its scrapes in order and never gives one up, as an agent with a write-ahead log does.
type pusher struct {
	workload.Producer
	acked atomic.Int64 // halves of scrapes
	held  atomic.Bool
}

// Hold stops a pusher from sending, or lets it catch up.
func (l *Load) Hold(id string, held bool) {
	for _, p := range l.pushers {
		if p.ID == id {
			p.held.Store(held)
			l.record.Note(map[bool]string{true: "hold", false: "release"}[held], id, "")
		}
	}
}

// push sends each scrape when it is due, changing gateway every time. A fifth of its requests overlap
// acknowledged scrapes, a tenth are sent first with no time for the ack, and a tenth are followed by a
// replay of some stretch of the past.
func (l *Load) push(ctx context.Context, p *pusher, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	for turn := 0; ctx.Err() == nil; turn++ {
		from := int(p.acked.Load())
		due := 2 * int((time.Now().UnixMilli()+p.Skew-p.Origin)/workload.Interval+1)
		if due <= from || p.held.Load() {
			sleep(ctx, 20*time.Millisecond)
			continue
		}
		to := min(due, from/2*2+20)
		if p.Splits && due == from+2 {
			to--
		}
		switch rng.IntN(10) {
		case 0, 1:
			from = max(0, from-rng.IntN(12))
		case 2:
			l.pushScrapes(ctx, p, turn+1, from, to, time.Duration(1+rng.IntN(4))*time.Millisecond)
		}
		if !l.pushScrapes(ctx, p, turn, from, to, pushTimeout) {
			sleep(ctx, retryAfter)
			continue
		}
		p.acked.Store(int64(to))
		if to%2 == 1 {
			sleep(ctx, 300*time.Millisecond)
		} else if rng.IntN(10) == 0 {
			from = max(0, to-1-rng.IntN(60))
			l.pushScrapes(ctx, p, turn+1, from, from+1+rng.IntN(to-from), pushTimeout)
		}
	}
}

func (l *Load) pushScrapes(ctx context.Context, p *pusher, gateway, from, to int, timeout time.Duration) bool {
	var series []prompb.TimeSeries
	for half := from; half < to; half++ {
		for _, reading := range p.Scrape(half / 2)[half%2] {
			series = append(series, oneSample(reading.Labels, p.Time(half/2), reading.V))
		}
	}
	e := l.write(ctx, timeout, gateway, series)
	l.record.Add(record.Push{Exchange: e, Producer: p.ID, Kind: record.Scrapes, From: from, To: to})
	return e.OK()
}

// revise writes late samples, one at a time, and reads each back from every server as soon as it is
// acknowledged. In between it writes samples that must be turned away.
func (l *Load) revise(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	rng := rand.New(rand.NewPCG(0, 1))
	finishing := context.WithoutCancel(ctx)
	for n := 0; sleep(ctx, 400*time.Millisecond); n++ {
		p := l.pushers[rng.IntN(len(l.pushers))]
		saved := p.Time(max(0, int(p.acked.Load()/2)-2-rng.IntN(30)))
		push := record.Push{Producer: p.ID, Kind: record.Late, T: saved + 1 + int64(n%(workload.Interval-1)), V: float64(1e10 + n)}
		switch n % 10 {
		case 4:
			push.Kind, push.T = record.Conflict, saved
		case 9:
			push.Kind, push.T = record.Future, time.Now().Add(time.Hour).UnixMilli()
		}
		for gateway := n; ; gateway++ {
			push.Exchange = l.write(finishing, pushTimeout, gateway, []prompb.TimeSeries{oneSample(p.Gauge(), push.T, push.V)})
			l.record.Add(push)
			if !push.Retryable() || !sleep(ctx, retryAfter) {
				break
			}
		}
		for server := range l.Servers() {
			reads.Go(func() {
				l.askOne(finishing, l.question(record.Other, workload.ReadBack, time.Now()), server, queryTimeout)
			})
		}
	}
}

func oneSample(l labels.Labels, t int64, v float64) prompb.TimeSeries {
	return prompb.TimeSeries{Labels: prompb.FromLabels(l, nil), Samples: []prompb.Sample{{Timestamp: t, Value: v}}}
}

func (l *Load) write(ctx context.Context, timeout time.Duration, gateway int, series []prompb.TimeSeries) record.Exchange {
	body, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	if err != nil {
		panic(err) // The generated code has no way to fail.
	}
	return exchange(ctx, l.client, timeout, http.MethodPost, l.gateways[gateway%len(l.gateways)]+"/api/v1/write", snappy.Encode(nil, body),
		"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
}
