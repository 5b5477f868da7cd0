package load

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

const (
	pairTargets = 12
	pairWindow  = 10 // scrapes
)

// A Pair is two Prometheus servers that scrape the same targets at different moments. A sample's value is its time.
type Pair struct {
	// Dead keeps a replica from scraping. Held keeps it from sending, so that it has a backlog afterwards.
	Dead, Held [2]atomic.Bool

	load  *Load
	acked [2][]int64 // the times of each replica's samples
}

var pairPanel = workload.Query{
	Expr: fmt.Sprintf(`count_over_time(paired[%dms])`, pairWindow*workload.Interval), Step: 5 * time.Second, Range: 15 * time.Second,
}

// WithPair runs script while a pair pushes, and a panel counts its samples. One replica must be sending at all
// times, and failovers must be a window apart. Then every server must show one sample for each scrape, and all of them by sender.
func (l *Load) WithPair(ctx context.Context, script func(*Pair)) {
	p, start := &Pair{load: l}, time.Now()
	var running sync.WaitGroup
	going, stop := context.WithCancel(ctx)
	for replica := range 2 {
		running.Go(func() { p.push(going, replica, start.UnixMilli()+int64(replica)*700) })
	}
	e := l.declareQuietly(ctx, 0, "pair", []workload.Query{pairPanel})
	l.record.Add(record.Probe{Exchange: e, Kind: "the pair's set", Required: true})
	sleep(ctx, 50*time.Second) // until the panel's first window is full, at a watermark that lags
	running.Go(func() { every(going, 200*time.Millisecond, p.watch) })
	script(p)
	end := time.Now()
	sleep(ctx, 15*time.Second)
	stop()
	running.Wait()
	for server := range l.Servers() {
		p.audit(ctx, server, start, end)
		p.auditSenders(ctx, server, end)
	}
}

func (p *Pair) push(ctx context.Context, replica int, origin int64) {
	var backlog []prompb.Sample
	for t := origin; sleep(ctx, time.Until(time.UnixMilli(t))); t += workload.Interval {
		if !p.Dead[replica].Load() {
			backlog = append(backlog, prompb.Sample{Timestamp: t, Value: float64(t)})
		}
		if p.Held[replica].Load() || len(backlog) == 0 {
			continue
		}
		var series []prompb.TimeSeries
		for target := range pairTargets {
			l := labels.FromStrings("__name__", "paired", "instance", fmt.Sprint("paired-", target), "__replica__", fmt.Sprint(replica))
			series = append(series, prompb.TimeSeries{Labels: prompb.FromLabels(l, nil), Samples: backlog})
		}
		p.load.deliver(context.WithoutCancel(ctx), "a replica's write", replica, series)
		for _, s := range backlog {
			p.acked[replica] = append(p.acked[replica], s.Timestamp)
		}
		backlog = nil
	}
}

// watch requires of an answer that every target has its count, give or take the one that a failover may cost.
func (p *Pair) watch(ctx context.Context, n int) {
	e := p.load.send(ctx, p.load.question(record.Other, pairPanel, time.Now()), n, queryTimeout)
	reply := e.Reply()
	if !e.OK() || reply.Data == nil || reply.Certificate == nil {
		return
	}
	p.demand(e, "a pair's absent producers", float64(reply.Certificate.Producers.AbsentCount), 0, 0)
	worst := float64(pairWindow)
	for _, s := range reply.Data.Result {
		for _, point := range s.Points() {
			if math.Abs(point.V-pairWindow) > math.Abs(worst-pairWindow) {
				worst = point.V
			}
		}
	}
	if len(reply.Data.Result) > 0 { // Else all steps are after the watermark.
		p.demand(e, "a pair's series", float64(len(reply.Data.Result)), pairTargets, pairTargets)
		p.demand(e, "a pair's samples in a window", worst, pairWindow-1, pairWindow+1)
	}
}

// audit requires every gap to be from half an interval to one and a half, from start to end.
func (p *Pair) audit(ctx context.Context, server int, start, end time.Time) {
	e := p.load.send(ctx, p.load.question(record.Other, workload.Query{Expr: "paired[1h]"}, end), server, patience)
	var result []record.Series
	if data := e.Reply().Data; data != nil {
		result = data.Result
	}
	shortest, longest, edge, altered := math.Inf(1), 0.0, 0.0, 0.0
	for _, s := range result {
		for i, point := range s.Values {
			altered = max(altered, math.Abs(point.V-float64(point.T)))
			if i > 0 {
				gap := float64(point.T - s.Values[i-1].T)
				shortest, longest = min(shortest, gap), max(longest, gap)
			}
		}
		edge = max(edge, float64(s.Values[0].T-start.UnixMilli()), float64(end.UnixMilli()-s.Values[len(s.Values)-1].T))
	}
	const least, most = workload.Interval / 2, workload.Interval * 3 / 2
	p.demand(e, "a pair's saved series", float64(len(result)), pairTargets, pairTargets)
	p.demand(e, "a pair's shortest gap", min(shortest, most), least, most)
	p.demand(e, "a pair's longest gap", max(longest, edge), least, most)
	p.demand(e, "the change to a pair's values", altered, 0, 0)
}

// auditSenders requires each target to have one series for each replica, with just the samples that it had acknowledged.
func (p *Pair) auditSenders(ctx context.Context, server int, end time.Time) {
	e := p.load.send(ctx, p.load.question(record.Other, workload.Query{Expr: `paired{__sender__!=""}[1h]`}, end, "min_coverage", "0"), server, patience)
	var result []record.Series
	if data := e.Reply().Data; data != nil {
		result = data.Result
	}
	p.demand(e, "a pair's series by sender", float64(len(result)), 2*pairTargets, 2*pairTargets)
	for _, acked := range p.acked {
		n, _ := slices.BinarySearch(acked, end.UnixMilli()+1)
		whole := 0.0
		for _, s := range result {
			if slices.EqualFunc(s.Values, acked[:n], func(got record.Point, t int64) bool { return got.T == t && got.V == float64(t) }) {
				whole++
			}
		}
		p.demand(e, "a replica's whole series", whole, pairTargets, pairTargets)
	}
}

func (p *Pair) demand(e record.Exchange, kind string, got, least, most float64) {
	e.Body = e.Body[:min(len(e.Body), 300)]
	p.load.record.Add(record.Probe{Exchange: e, Kind: kind, Required: true, Got: got, Min: least, Max: most})
}
