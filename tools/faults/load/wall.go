package load

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

const (
	storerooms, shelves = 100, 100 // producers, and the series of each
	stockDepth          = 240      // samples of a series, one in each step
	stockStep           = 15 * time.Second
	wallPanels          = 400
	wallRefresh         = 2 * time.Second
)

// A Wall is panels over so many samples that their backfill takes a while, and the exact path cannot stand in for it.
// Every sample is 1, so their answers follow from arithmetic.
type Wall struct {
	*Load
	times  []int64
	panels []workload.Query
}

// StockWall saves an hour of samples, and waits until their producers are absent and hold no watermark back.
func (l *Load) StockWall(ctx context.Context) *Wall {
	w, start := &Wall{Load: l}, time.Now().Add(-stockDepth*stockStep)
	for i := range stockDepth {
		w.times = append(w.times, start.Add(time.Duration(i)*stockStep).UnixMilli())
	}
	for i := range wallPanels {
		w.panels = append(w.panels, workload.Query{Expr: fmt.Sprintf("sum(sum_over_time(stock[%dms]))", window(i)), Step: stockStep, Range: time.Hour})
	}
	for i := range storerooms {
		l.deliver(ctx, "stock", i, block("stock", fmt.Sprint("storeroom-", i), 0, shelves, w.times...))
	}
	sleep(ctx, 30*time.Second)
	return w
}

// window is a panel's own, in milliseconds, so that no two share their work.
func window(panel int) int64 { return 60_000 + 100*int64(panel) }

// Declare puts the panels in the plan.
func (w *Wall) Declare(ctx context.Context) {
	w.record.Add(record.Probe{Kind: "the wall's set", Required: true, Exchange: w.declareQuietly(ctx, 0, "wall", w.panels)})
}

// Watch refreshes the panels until the cluster has recovered, and a whole refresh in a row has come from summaries.
func (w *Wall) Watch(ctx context.Context) {
	watching, stop := context.WithCancel(ctx)
	var streak atomic.Int64
	go func() {
		defer stop()
		w.awaitRecovery(ctx, func() error {
			if n := streak.Load(); n < wallPanels {
				return fmt.Errorf("only %d of the wall's panels in a row came from summaries", n)
			}
			return nil
		})
	}()
	every(watching, wallRefresh/wallPanels, func(ctx context.Context, n int) {
		if w.refreshPanel(ctx, record.Probe{Kind: "the wall's panels"}, n%wallPanels, n, "auto") {
			streak.Add(1)
		} else {
			streak.Store(0)
		}
	})
}

// AwaitBackfill holds a server to its word: once it says that nothing is backfilling, summaries must answer every panel.
func (w *Wall) AwaitBackfill(ctx context.Context, server int) {
	err := await(ctx, func() error {
		var plan struct{ Backfilling *bool }
		e := w.Get(ctx, w.server(server)+"/api/v1/plan")
		if json.Unmarshal([]byte(e.Body), &plan) != nil || plan.Backfilling == nil || *plan.Backfilling {
			return failure(e)
		}
		return nil
	})
	if err != nil {
		w.record.Note(record.Unsettled, "", err.Error())
		return
	}
	for panel := range wallPanels {
		w.refreshPanel(ctx, record.Probe{Kind: "a panel that is backfilled", Required: true}, panel, server, "summary")
	}
}

// refreshPanel records the sum of a panel's points, and reports whether they came from summaries.
func (w *Wall) refreshPanel(ctx context.Context, p record.Probe, panel, server int, source string) bool {
	q := w.question(record.Other, w.panels[panel], time.Now(), "min_coverage", "0", "certificate", "brief", "source", source)
	p.Exchange = w.send(ctx, q, server, patience)
	reply := p.Reply()
	answered := p.OK() && reply.Data != nil && reply.Certificate != nil
	p.Min, p.Max = 1, 1
	if answered {
		for _, series := range reply.Data.Result {
			for _, point := range series.Values {
				p.Got += point.V
			}
		}
		start, _ := strconv.ParseFloat(q.Params.Get("start"), 64) // We wrote it.
		from := record.Millis(start)
		p.Min = w.total(panel, from, min(from+time.Hour.Milliseconds(), record.Millis(reply.Certificate.Watermark)))
		p.Max = p.Min
	}
	p.Body = p.Body[:min(len(p.Body), 300)]
	w.record.Add(p)
	return answered && reply.Certificate.Source == "summary"
}

// total is what a panel's points add up to.
func (w *Wall) total(panel int, from, to int64) (sum float64) {
	for step := from; step <= to; step += stockStep.Milliseconds() {
		for _, t := range w.times {
			if step-window(panel) < t && t <= step {
				sum += storerooms * shelves
			}
		}
	}
	return sum
}
