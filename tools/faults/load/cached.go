package load

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// WithLargePlan runs faults under a plan so large that clients leave new steps to the prefetcher. Meanwhile
// they keep asking an instant query that every late sample changes, and that the results cache would keep.
func (l *Load) WithLargePlan(ctx context.Context, faults func()) {
	rule := workload.Query{Expr: `sum by (depot) (count_over_time(queue_depth[70s]))`}
	queries := []workload.Query{rule}
	for i := range 1100 {
		queries = append(queries, workload.Query{Expr: fmt.Sprintf("sum(filler_%d)", i)})
	}
	l.record.Add(record.Probe{Exchange: l.declareQuietly(ctx, 0, "large", queries), Kind: "a large plan", Required: true})
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	asking.Go(func() {
		every(ctx, 40*time.Millisecond, func(ctx context.Context, n int) {
			l.ask(ctx, l.question(record.Recurring, rule, time.Now()), n)
		})
	})
	sleep(ctx, 15*time.Second) // until the queries are seen to recur
	faults()
}

// WithDeletions runs faults while an administrator deletes the past of some producers, a second at a time.
// Each had a sample of 1 in each of those seconds, and has sent only 0 since. So every point of their
// sum says how many deletions it has taken in: at least those acknowledged, and at most those begun.
func (l *Load) WithDeletions(ctx context.Context, faults func()) {
	const producers, seconds = 12, 60
	past := make([]int64, seconds)
	for i := range past {
		past[i] = (time.Now().Unix() - 3*seconds + int64(i)) * 1000
	}
	expr := "sum(sum_over_time(doomed[30m]))"
	queries := []workload.Query{{Expr: expr}, {Expr: expr, Step: 5 * time.Second, Range: time.Minute}}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for p := range producers {
		l.deliver(ctx, "doomed write", p, block("doomed", fmt.Sprint("doomed-", p), 0, 1, past...))
		clients.Go(func() {
			for at := past[seconds-1] + 1000; sleep(ctx, time.Until(time.UnixMilli(at))); at += 1000 {
				series := block("doomed", fmt.Sprint("doomed-", p), 0, 1, at)
				series[0].Samples[0].Value = 0
				l.deliver(context.WithoutCancel(ctx), "doomed write", p, series)
			}
		})
	}
	l.record.Add(record.Probe{Exchange: l.declareQuietly(ctx, 0, "doomed", queries), Kind: "a doomed plan", Required: true})

	var begun, acked, asked, answered atomic.Int64
	clients.Go(func() {
		every(ctx, 40*time.Millisecond, func(ctx context.Context, n int) {
			most := float64(producers * (seconds - acked.Load()))
			e := l.send(ctx, l.question(record.Recurring, queries[n%2], time.Now(), "min_coverage", "0"), n/2, queryTimeout)
			reply, least := e.Reply(), float64(producers*(seconds-begun.Load()))
			asked.Add(1)
			if e.Status == 0 { // That server is the one that has been harmed.
				return
			}
			p := record.Probe{Exchange: e, Kind: "sums of what is being deleted", Min: least, Max: most}
			if reply.Data != nil && len(reply.Data.Result) > 0 {
				points := reply.Data.Result[0].Points()
				p.Got = points[max(0, slices.IndexFunc(points, func(p record.Point) bool { return p.V < least || p.V > most }))].V
			}
			l.record.Add(p)
			if e.OK() {
				answered.Add(1)
			}
		})
	})
	clients.Go(func() {
		for server := 0; acked.Load() < seconds && sleep(ctx, 2*time.Second); server++ {
			begun.Store(acked.Load() + 1)
			url := fmt.Sprintf("%s/api/v1/admin/tsdb/delete_series?match[]=doomed&end=%d", l.server(server), past[acked.Load()]/1000)
			l.record.Note(record.Deleting, "", "")
			if exchange(context.WithoutCancel(ctx), l.client, 10*time.Second, http.MethodPost, url, nil).OK() {
				acked.Add(1)
			}
		}
	})
	faults()
	if acked.Load() < 3 || answered.Load() < max(100, asked.Load()/2) {
		l.record.Note(record.Unsettled, "", fmt.Sprintf("only %d deletions were acknowledged, and %d of %d sums answered", acked.Load(), answered.Load(), asked.Load()))
	}
}
