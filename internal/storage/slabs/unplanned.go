package slabs

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/codec"
)

// Propose makes room for a view that is not in the plan, for as long as it is read. So the work of
// answering a new query is not lost if the query comes again. It reports whether the shard has the view.
func (s *Summaries) Propose(e plan.Entry) bool {
	const most = 4096
	s.mu.Lock()
	defer s.mu.Unlock()
	v := s.views.byID[e.ID]
	if v == nil && s.views.plan != nil && len(s.views.byID) < len(s.views.plan.Entries)+most && s.views.bytes < s.views.budget.ShardBytes/2 {
		v = s.views.create(e.View)
	}
	if v != nil && v.class == unplanned {
		v.keep(max(v.history, e.History), unplanned)
		s.ReachBack(v.input, v.reach())
	}
	return v != nil && !v.closed
}

// Supply computes what a Read would lack, and no writer is going to bring: the steps of a proposed view, or those of an old cut that
// have been Superseded. A query does so in place of reading the same raw samples, and within the same budget.
func (s *Summaries) Supply(ctx context.Context, req *ReadRequest, position uint64) error {
	v := s.open(req.View)
	if v == nil {
		return nil
	}
	s.mu.Lock()
	if v.busy == nil {
		v.busy = make(chan struct{}, 1)
	}
	s.mu.Unlock()
	select { // Whoever holds it is most likely computing the same steps.
	case v.busy <- struct{}{}:
		defer func() { <-v.busy }()
	case <-ctx.Done():
		return ctx.Err()
	}
	w := s.workFor(v, req.Grid, position)
	if w.Empty() {
		return nil
	}
	const scratchBytes = 512 << 10
	if err := meter.Charge(ctx, meter.Cost{Bytes: scratchBytes}); err != nil {
		return err
	}
	defer meter.Of(ctx).Refund(scratchBytes)
	s.counts.onDemand.Add(1)
	for !w.Empty() {
		j := w.Start()
		for more := true; more; more = j.Step(ctx) {
			if ctx.Err() != nil {
				j.Abandon()
				return ctx.Err()
			}
		}
		if errors.Is(j.Err(), rosterview.ErrExpired) { // The Read that follows says so.
			return nil
		} else if j.Err() != nil {
			return j.Err()
		}
	}
	return nil
}

func (s *Summaries) workFor(v *view, g engine.Grid, position uint64) *Work {
	return s.newWork(forReader, func(w *Work, x *validator) {
		w.now.Position = position
		x.position = position
		s.mu.RLock()
		x.take(v, g.Start, g.End)
		s.mu.RUnlock()
		x.sortForReader(g)
		if x.err == nil { // The Read that follows meets the same error.
			w.needs = x.needs
		}
	})
}

// Delegate has the writer do the work of Supply, and copies the result. So a look at weeks has the cores
// and the disks of all the servers. Nothing depends on it: the Supply that follows computes whatever is still missing.
func (s *Summaries) Delegate(ctx context.Context, req *ReadRequest, position uint64) {
	const roundTrip = 50_000 // in samples
	help := s.help.Load()
	v := s.open(req.View)
	if help.Delegate == nil || v == nil {
		return
	}
	w := s.workFor(v, req.Grid, position)
	if workOf(s.Feeds, w.needs) < roundTrip {
		return
	}
	var e encoding.Encbuf
	e.PutUvarintBytes(plan.Encode(0, []*plan.View{v.View}))
	s.mu.RLock()
	history := v.history
	s.mu.RUnlock()
	for _, n := range []int64{history, req.Grid.Start, req.Grid.End, req.Grid.Step} {
		e.PutVarint64(n)
	}
	help.Delegate(ctx, w, e.Get())
}

// Compute does what another replica's Delegate asks for, and returns the rest of the message.
func (s *Summaries) Compute(ctx context.Context, message []byte) (rest []byte, _ error) {
	d := codec.NewDecoder(message)
	now := s.Now()
	_, views, err := plan.Decode(d.Bytes())
	history := d.Varint64()
	g := engine.Grid{Start: d.Varint64(), End: d.Varint64(), Step: d.Varint64()}
	if !d.Require(len(views) == 1 && g.Step > 0 && g.Step%views[0].Def.Step == 0 && g.Start%views[0].Def.Step == 0) {
		return nil, errors.Join(err, d.Err())
	}
	g.End = g.Start + cells.Floor(min(g.End, now.Clock)-g.Start, g.Step)
	if s.Propose(plan.Entry{View: views[0], History: history}) {
		err = s.Supply(ctx, &ReadRequest{View: views[0].ID, Grid: g}, now.Position)
	}
	return d.Rest(), err
}
