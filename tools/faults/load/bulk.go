package load

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// Bulk is the clients of the bulk fleet.
type Bulk struct {
	load   *Load
	origin int64
	acked  [workload.BulkProducers]atomic.Int64 // scrapes
	held   atomic.Int64                         // the first so many producers send nothing
}

// Hold keeps so many producers from sending. Any others deliver their backlogs.
func (b *Bulk) Hold(producers int) {
	b.held.Store(int64(producers))
	b.load.record.Note("hold", "bulk", fmt.Sprint(producers))
}

// WithBulk runs a script while the bulk fleet pushes, late samples keep coming, and its panels are watched.
func (l *Load) WithBulk(ctx context.Context, script func(*Bulk)) {
	b := &Bulk{load: l, origin: time.Now().Add(-workload.BulkHistory).UnixMilli()}
	var producers, readers sync.WaitGroup
	defer producers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for p := range workload.BulkProducer(workload.BulkProducers) {
		producers.Go(func() { b.push(ctx, p) })
	}
	l.record.Add(record.Probe{Kind: "the bulk set", Required: true, Exchange: l.declareQuietly(ctx, 0, "bulk", workload.BulkPanels)})
	if !b.AwaitSummaries(ctx) {
		return
	}
	asking, stopAsking := context.WithCancel(ctx)
	readers.Go(func() { b.revise(asking) })
	readers.Go(func() { every(asking, 250*time.Millisecond, b.refresh) })
	readers.Go(func() { every(asking, 3*time.Second, b.improvise) })
	script(b)
	stopAsking()
	readers.Wait()
	b.AwaitSummaries(ctx)
}

// AwaitSummaries demands that every server comes to answer every panel from summaries, for the whole fleet.
func (b *Bulk) AwaitSummaries(ctx context.Context) bool {
	since := time.Now().Add(-workload.BulkPanels[0].Step).UnixMilli()
	for server := range b.load.Servers() {
		for _, panel := range workload.BulkPanels {
			err := await(ctx, func() error {
				e := b.load.send(ctx, b.question(record.Other, panel, "source", "summary"), server, queryTimeout)
				if c := e.Reply().Certificate; !e.OK() || c == nil || c.Producers.Required < workload.BulkProducers || record.Millis(c.Watermark) < since {
					return failure(e)
				}
				return nil
			})
			if err != nil {
				b.load.record.Note(record.Unsettled, "", "the bulk fleet: "+err.Error())
				return false
			}
		}
	}
	return true
}

// push sends history in large requests, and a backlog in many small ones, so that reads fall between them.
func (b *Bulk) push(ctx context.Context, p workload.BulkProducer) {
	for turn := int(p); ctx.Err() == nil; turn++ {
		from := int(b.acked[p].Load())
		due := int((time.Now().UnixMilli()-p.Time(b.origin, 0))/workload.BulkInterval) + 1
		if due <= from || int64(p) < b.held.Load() {
			sleep(ctx, 50*time.Millisecond)
			continue
		}
		to := from + 1
		if due-from > 20 {
			to = min(due, from+200)
		}
		series := make([]prompb.TimeSeries, workload.BulkSeries)
		for i := range series {
			series[i].Labels = prompb.FromLabels(p.Series(i), nil)
			for n := from; n < to; n++ {
				series[i].Samples = append(series[i].Samples, prompb.Sample{Timestamp: p.Time(b.origin, n), Value: p.Value(i, n)})
			}
		}
		e := b.load.write(ctx, pushTimeout, turn, series)
		b.load.record.Add(record.BulkPush{Exchange: e, Producer: p, Origin: b.origin, To: to})
		if e.OK() {
			b.acked[p].Store(int64(to))
		}
		sleep(ctx, retryAfter)
	}
}

// revise writes late samples, one at a time. As soon as one is acknowledged, a crowd asks one server for the same panel,
// and the next is written while they wait for one another. Those who come after it must not be given their cut.
func (b *Bulk) revise(ctx context.Context) {
	const viewers, inARow = 4, 4
	var reads sync.WaitGroup
	defer reads.Wait()
	rng, finishing := rand.New(rand.NewPCG(0, 2)), context.WithoutCancel(ctx)
	for n := 0; n%inARow != 0 || sleep(ctx, 500*time.Millisecond); n++ {
		p, depth := workload.BulkProducer(rng.IntN(workload.BulkProducers)), []int{12, 240, 240, 1800}[rng.IntN(4)]
		saved := p.Time(b.origin, int(b.acked[p].Load())-2-rng.IntN(depth))
		push := record.BulkPush{Producer: p, Origin: b.origin, T: saved + 1 + int64(n%(workload.BulkInterval-1)), V: float64(rng.IntN(1 << 21))}
		for gateway := n; !push.OK(); gateway++ {
			push.Exchange = b.load.write(finishing, pushTimeout, gateway, []prompb.TimeSeries{oneSample(p.Series(0), push.T, push.V)})
			b.load.record.Add(push)
			if !push.OK() && (!push.Retryable() || !sleep(ctx, retryAfter)) {
				return
			}
		}
		for range viewers {
			reads.Go(func() { b.ask(finishing, b.question(record.Other, workload.BulkPanels[0]), n/inARow) })
		}
	}
}

// refresh asks the declared panels in turn, and each again from raw samples. Producers that catch up are named only if something
// can be withheld. At the lower coverage their groups are shown all the same.
func (b *Bulk) refresh(ctx context.Context, n int) {
	panel := workload.BulkPanels[n%len(workload.BulkPanels)]
	q := b.question(record.Recurring, panel)
	q.Params.Set("min_coverage", []string{"0", "0.01", "0.9"}[n/2%3])
	b.repeat(ctx, b.ask(ctx, q, n), n/2)
}

// improvise asks all servers at once for a panel that is new, and again after late samples have come.
func (b *Bulk) improvise(ctx context.Context, n int) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for server := range b.load.Servers() {
		asking.Go(func() {
			b.repeat(ctx, b.ask(ctx, b.question(record.Unplanned, workload.UnplannedPanel(n)), server), server+n)
			sleep(ctx, 2*time.Second)
			b.repeat(ctx, b.ask(ctx, b.question(record.Unplanned, workload.UnplannedPanel(n)), server), server+n)
		})
	}
}

func (b *Bulk) question(class string, panel workload.Query, params ...string) record.Query {
	return b.load.question(class, panel, time.Now(), append(params, "min_coverage", "0")...)
}

func (b *Bulk) ask(ctx context.Context, q record.Query, server int) record.Query {
	q.Exchange = b.load.send(ctx, q, server, pushTimeout) // A frozen server's answer must be right too, when it comes.
	b.load.record.Add(record.BulkQuery{Query: q})
	return q
}

// repeat asks for an answer from summaries again, from raw samples at its cut.
func (b *Bulk) repeat(ctx context.Context, first record.Query, server int) {
	c := first.Reply().Certificate
	if !first.OK() || c == nil || c.Source == "exact" {
		return
	}
	again := record.Query{Question: b.load.questions.Add(1), Class: record.Other, Params: maps.Clone(first.Params), Repeats: first.Question}
	again.Params.Set("cut", c.Cut)
	again.Params.Set("source", "exact")
	b.ask(ctx, again, server)
}
