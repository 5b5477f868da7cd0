package load

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// Each of some senders deals its hosts' series over its queues, as Prometheus does. The last is a pair.
const (
	queuedSenders, queuedHosts, queues, seriesOfQueue = 4, 100, 16, 10
	allQueues                                         = (queuedSenders + 1) * queues
	queuedInterval                                    = 2 * time.Second
	// Their scrapes begin so long ago, and the first few are sent before the gap.
	queuedFrom, scrapesBeforeGap = time.Minute, 4
	catchUpWithin                = 2 * time.Minute
)

// CatchUp has such senders fall nearly a minute behind during gap. Each queue has one push under way, and must reach the present.
// Then every server must have all their samples, and name none of their hosts.
func (l *Load) CatchUp(ctx context.Context, gap func()) {
	start := time.Now().Add(-queuedFrom)
	timeOf := func(scrape int) time.Time { return start.Add(time.Duration(scrape) * queuedInterval) }
	var sending, behind sync.WaitGroup
	defer sending.Wait()
	for queue := range allQueues {
		sending.Go(func() {
			for scrape := range scrapesBeforeGap {
				l.pushPieces(ctx, queue, timeOf(scrape))
			}
		})
	}
	sending.Wait()
	gap()

	going, stop := context.WithCancel(ctx)
	defer stop()
	deadline := time.Now().Add(catchUpWithin)
	for queue := range allQueues {
		behind.Add(1)
		sending.Go(func() {
			done := sync.OnceFunc(behind.Done)
			defer done()
			for scrape := scrapesBeforeGap; sleep(going, time.Until(timeOf(scrape))); scrape++ {
				l.pushPieces(ctx, queue, timeOf(scrape))
				if now := time.Now(); now.Before(timeOf(scrape+1)) || now.After(deadline) {
					done()
				}
			}
		})
	}
	behind.Wait()
	if time.Now().After(deadline) {
		l.record.Note(record.Unsettled, "", "some queues have not caught up")
		return
	}
	const owed = int(queuedFrom / queuedInterval)
	for server := range l.Servers() {
		l.auditQueued(ctx, server, owed, timeOf(owed-1))
	}
}

func (l *Load) pushPieces(ctx context.Context, queue int, at time.Time) {
	sender, first := min(queue/queues, queuedSenders-1), queue%queues*seriesOfQueue
	var series []prompb.TimeSeries
	for host := range queuedHosts {
		name := fmt.Sprintf("queued-%d-%d", sender, host)
		series = append(series, block("queued", name, first, first+seriesOfQueue, at.UnixMilli())...)
		if first == 0 {
			up := prompb.FromLabels(labels.FromStrings("__name__", "up", "instance", name), nil)
			series = append(series, prompb.TimeSeries{Labels: up, Samples: series[0].Samples})
		}
	}
	for i := 0; sender == queuedSenders-1 && i < len(series); i++ {
		series[i].Labels = slices.Insert(series[i].Labels, 1, prompb.Label{Name: "__replica__", Value: strconv.Itoa(queue / queues)})
	}
	l.deliver(ctx, "a queue's write", sender, series)
}

func (l *Load) auditQueued(ctx context.Context, server, scrapes int, through time.Time) {
	want := float64(scrapes * queuedSenders * queuedHosts * queues * seriesOfQueue)
	l.count(ctx, record.Probe{Kind: "the backlog's samples", Required: true, Min: want, Max: want}, server, "sum(count_over_time(queued[10m]))", through)
	err := await(ctx, func() error {
		e := l.send(ctx, l.question(record.Other, workload.Query{Expr: "sum(sum_over_time(queued[2m]))"}, time.Now()), server, patience)
		if c := e.Reply().Certificate; !e.OK() || c == nil || c.Producers.AbsentCount > 0 {
			return fmt.Errorf("the senders have caught up, and there is no clean answer: %.300s", e.Body)
		}
		return nil
	})
	if err != nil {
		l.record.Note(record.Unsettled, "", err.Error())
	}
}
