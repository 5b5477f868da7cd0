package tables

import (
	"context"
	"errors"
	"math"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Copying reports whether another replica computes for the shard.
func (t *Tables) Copying() bool { return t.copying.Load() }

// Delegate has that replica compute what a Read would lack, and copies the result. So a look at weeks has the cores
// and the disks of all the servers. Nothing depends on it: the Read that follows computes whatever is still missing.
func (t *Tables) Delegate(ctx context.Context, req *ReadRequest, position uint64) {
	r, help := reader{Tables: t, req: req, position: position, x: new(ReadResponse)}, t.help.Load()
	if help == nil || help.Delegate == nil || !r.look(true) || r.worthAsking() == nil {
		return
	}
	var e encoding.Encbuf
	e.PutUvarintBytes(plan.Encode(0, []*plan.View{r.table.view})) // The plan may not have it.
	t.mu.RLock()
	history := r.table.history
	t.mu.RUnlock()
	for _, n := range []int64{history, req.Grid.Start, req.Grid.End, req.Grid.Step} {
		e.PutVarint64(n)
	}
	help.Delegate(ctx, &Work{t: t, now: t.now.Load(), purpose: forRead, needs: r.needs, reader: &r}, e.Get())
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
		err = t.Read(ctx, &ReadRequest{View: views[0].ID, Grid: g, MayWork: math.MaxInt64, MayDefer: batch.Forever}, now.position, new(ReadResponse))
	}
	return d.Rest(), err
}
