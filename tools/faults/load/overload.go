package load

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

const (
	million       = 1_000_000
	seriesLimit   = 200_000 // a producer's, by default
	ballastSeries = 1000
	ballastDepth  = 1440 // samples, 57 s apart so that the oldest is not too late to be taken
)

// Overload notes that one begins, and returns what notes its end.
func (l *Load) Overload(what string) (relieve func()) {
	l.record.Note(record.Overload, what, "")
	return func() { l.record.Note(record.Relief, what, "") }
}

// TimeBystander asks an idle server a trivial question, as often as recurring ones are asked, until ctx ends.
// What that takes is the doing of this machine and of these clients, and not of the cluster.
func (l *Load) TimeBystander(ctx context.Context, server string) {
	every(ctx, refreshEvery, func(ctx context.Context, _ int) {
		l.probe(record.Bystander, exchange(ctx, l.dashboards, queryTimeout, http.MethodGet, server+"/api/v1/query?query=1", nil))
	})
}

// probe records a request whose reply holds no number.
func (l *Load) probe(kind string, e record.Exchange) {
	e.Body = e.Body[:min(len(e.Body), 300)]
	l.record.Add(record.Probe{Exchange: e, Kind: kind})
}

// count asks one server for a number that must lie in [p.Min, p.Max]. An empty answer counts as 0.
func (l *Load) count(ctx context.Context, p record.Probe, server int, expr string, at time.Time) record.Exchange {
	q := l.question(record.Other, workload.Query{Expr: expr}, at, "min_coverage", "0", "source", "exact", "certificate", "brief")
	p.Exchange = l.send(ctx, q, server, patience)
	if data := p.Reply().Data; data != nil && len(data.Result) > 0 {
		p.Got = data.Result[0].Value.V
	}
	p.Body = p.Body[:min(len(p.Body), 300)]
	l.record.Add(p)
	return p.Exchange
}

// block is samples of value 1 for a producer outside the fleet: each of the series [from, to), at each time.
func block(name, producer string, from, to int, times ...int64) []prompb.TimeSeries {
	samples := make([]prompb.Sample, len(times))
	for i, t := range times {
		samples[i] = prompb.Sample{Timestamp: t, Value: 1}
	}
	var series []prompb.TimeSeries
	for i := from; i < to; i++ {
		l := labels.FromStrings("__name__", name, "instance", producer, "n", strconv.Itoa(i))
		series = append(series, prompb.TimeSeries{Labels: prompb.FromLabels(l, nil), Samples: samples})
	}
	return series
}

// FloodQueries loads a day of samples and times a query over them, which is the budget of a server with
// one exact slot. Then it sends that server twenty times as many, all different, and every server a
// query over every series for a day.
func (l *Load) FloodQueries(ctx context.Context, lasting time.Duration) {
	at := time.Now().Add(-time.Minute)
	times := make([]int64, ballastDepth)
	for i := range times {
		times[i] = at.UnixMilli() - int64(ballastDepth-i)*57_000
	}
	for from := 0; from < ballastSeries; from += 20 {
		l.record.Add(record.Probe{Kind: "ballast", Required: true, Exchange: l.write(ctx, patience, from, block("ballast", "archive", from, from+20, times...))})
	}
	const all = ballastSeries * ballastDepth
	scan := func(ctx context.Context, n int) time.Duration {
		e := l.count(ctx, record.Probe{Kind: "one-off query", Min: all, Max: all}, 0, fmt.Sprintf("sum(sum_over_time(ballast[%ds]))", 86400+n), at)
		return e.Done.Sub(e.Sent)
	}
	cost := min(scan(ctx, 0), scan(ctx, 1), scan(ctx, 2))
	defer l.Overload(fmt.Sprintf("one-off queries of %v each, %.0f a second", cost, 20/cost.Seconds()))()

	flooding, stop := context.WithTimeout(ctx, lasting)
	defer stop()
	var floods sync.WaitGroup
	floods.Go(func() { every(flooding, cost/20, func(ctx context.Context, n int) { scan(ctx, 3+n) }) })
	every(flooding, lasting/6, func(ctx context.Context, n int) {
		everything := workload.Query{Expr: `{__name__=~".+"}`, Step: 15 * time.Second, Range: 24 * time.Hour}
		l.probe("every series for a day", l.send(ctx, l.question(record.Other, everything, time.Now(), "min_coverage", "0"), n, patience))
	})
	floods.Wait()
}

// OpenDashboards opens so many at once. Each has three declared panels and one of its own.
func (l *Load) OpenDashboards(ctx context.Context, count int) {
	defer l.Overload(fmt.Sprint(count, " dashboards"))()
	var panels sync.WaitGroup
	for n := range 4 * count {
		q := workload.Declared[n%len(workload.Declared)]
		if n%4 == 0 {
			q = workload.ReadBack
			q.Expr = fmt.Sprintf(`sum by (depot) (rate(jobs_total[%dms]))`, 30_000+n)
		}
		panels.Go(func() { l.askOne(ctx, l.question(record.Burst, q, time.Now()), n/4, patience) })
	}
	panels.Wait()
}

// PushWild pushes a million new series of one producer. Those acknowledged must be saved, and no more
// than a producer may have.
func (l *Load) PushWild(ctx context.Context) {
	const size = 10_000
	at, acked := time.Now(), 0
	relieve := l.Overload("a million series")
	for from := 0; from < million; from += size {
		e := l.write(ctx, patience, from/size, block("sprawl", "sprawler", from, from+size, at.UnixMilli()))
		l.probe("new series", e)
		if e.OK() {
			acked += size
		}
	}
	relieve()
	sleep(ctx, 15*time.Second) // until the producer is absent, and holds no watermark back
	l.count(ctx, record.Probe{Kind: "new series saved", Required: true, Min: float64(acked), Max: seriesLimit}, 0, "count(sprawl)", at)
}

// FloodWrites has so many senders push as fast as they are answered, each depth samples of its series at a time.
// Afterwards every server must hold those that were acknowledged, once.
func (l *Load) FloodWrites(ctx context.Context, senders, series, depth int, lasting time.Duration) {
	relieve := l.Overload(fmt.Sprint(senders, " senders"))
	end := time.Now().Add(lasting)
	var acked atomic.Int64
	var sending sync.WaitGroup
	for sender := range senders {
		sending.Go(func() {
			next, times := end.Add(-time.Hour).UnixMilli(), make([]int64, depth)
			for time.Now().Before(end) && ctx.Err() == nil {
				for i := range times {
					times[i] = next + int64(i)
				}
				e := l.write(ctx, patience, sender, block("torrent", fmt.Sprint("sender-", sender), 0, series, times...))
				l.probe("bulk write", e)
				if e.OK() {
					acked.Add(int64(series * depth))
					next += int64(depth)
				} else {
					sleep(ctx, time.Second)
				}
			}
		})
	}
	sending.Wait()
	relieve()
	sleep(ctx, 15*time.Second)
	saved := record.Probe{Kind: "bulk writes saved", Required: true, Min: float64(acked.Load())}
	saved.Max = saved.Min + float64(senders*series*depth) // Each sender's last request may be in doubt.
	for server := range l.Servers() {
		l.count(ctx, saved, server, "sum(count_over_time(torrent[2h]))", end.Add(-30*time.Minute))
	}
}
