package tables

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/codec"
)

// Propose makes room for a view that is not in the plan, for as long as it is read. So the work of
// answering a new query is not lost if the query comes again. It reports whether the shard has the view.
func (t *Tables) Propose(e plan.Entry) bool {
	const most = 4096
	t.mu.Lock()
	defer t.mu.Unlock()
	tb := t.tables[e.ID]
	if tb == nil && t.plan != nil && len(t.tables) < len(t.plan.Entries)+most && t.bytes < t.budget.ShardBytes/2 {
		tb = t.create(e.View)
	}
	if tb != nil && tb.class == unplanned {
		tb.history = max(tb.history, e.History)
		t.reachBack(tb, t.clock())
	}
	return tb != nil && !tb.closed
}

// Supply computes what a Read of a proposed view would lack. No writer knows of such a view, so this is the one case in which a query
// computes summaries. It does so in place of reading the same raw samples, and within the same budget.
func (t *Tables) Supply(ctx context.Context, req *ReadRequest, position uint64) error {
	tb, _ := t.open(req.View, t.clock())
	if tb == nil {
		return nil
	}
	select { // Whoever holds it is most likely computing the same steps.
	case tb.busy <- struct{}{}:
		defer func() { <-tb.busy }()
	case <-ctx.Done():
		return ctx.Err()
	}
	w := t.workFor(tb, req.Grid, position)
	if w.Empty() {
		return nil
	}
	const scratchBytes = 512 << 10
	if err := meter.Charge(ctx, meter.Cost{Bytes: scratchBytes}); err != nil {
		return err
	}
	defer meter.Of(ctx).Refund(scratchBytes)
	t.counts.onDemand.Add(1)
	for !w.Empty() {
		j := w.Start()
		for more := true; more; more = j.Step() {
			if ctx.Err() != nil {
				j.Abandon()
				return ctx.Err()
			}
		}
		if errors.Is(j.Err(), roster.ErrExpired) { // The Read that follows says so.
			return nil
		} else if j.Err() != nil {
			return j.Err()
		}
	}
	return nil
}

func (t *Tables) workFor(tb *table, g engine.Grid, position uint64) *Work {
	return t.newWork(forReader, func(w *Work, _ *validator) {
		w.now = &publication{position, w.now.clock}
		if _, needs, err := t.holding(tb, g, position, nil); err == nil { // The Read that follows meets the same error.
			w.needs = needs
		}
	})
}

// Delegate has the writer do the work of Supply, and copies the result. So a look at weeks has the cores
// and the disks of all the servers. Nothing depends on it: the Supply that follows computes whatever is still missing.
func (t *Tables) Delegate(ctx context.Context, req *ReadRequest, position uint64) {
	const roundTrip = 50_000 // in samples
	help := t.help.Load()
	tb, _ := t.open(req.View, t.clock())
	if help == nil || tb == nil {
		return
	}
	w := t.workFor(tb, req.Grid, position)
	if workOf(w.needs) < roundTrip {
		return
	}
	var e encoding.Encbuf
	e.PutUvarintBytes(plan.Encode(0, []*plan.View{tb.view}))
	t.mu.RLock()
	history := tb.history
	t.mu.RUnlock()
	for _, n := range []int64{history, req.Grid.Start, req.Grid.End, req.Grid.Step} {
		e.PutVarint64(n)
	}
	help.Delegate(ctx, w, e.Get())
}

// Compute does what another replica's Delegate asks for, and returns the rest of the message.
func (t *Tables) Compute(ctx context.Context, message []byte) (rest []byte, _ error) {
	d, now := codec.NewDecoder(message), t.now.Load()
	_, views, err := plan.Decode(d.Bytes())
	history, g := d.Varint64(), engine.Grid{Start: d.Varint64(), End: d.Varint64(), Step: d.Varint64()}
	if !d.Require(len(views) == 1 && g.Step > 0 && g.Step%views[0].Def.Step == 0 && g.Start%views[0].Def.Step == 0) {
		return nil, errors.Join(err, d.Err())
	}
	g.End = g.Start + partial.Floor(min(g.End, now.clock)-g.Start, g.Step)
	if t.Propose(plan.Entry{View: views[0], History: history}) {
		err = t.Supply(ctx, &ReadRequest{View: views[0].ID, Grid: g}, now.position)
	}
	return d.Rest(), err
}
