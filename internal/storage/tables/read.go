package tables

import (
	"cmp"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/batch"
)

// A ReadRequest is for one view's summaries, at times that are among its steps.
type ReadRequest struct {
	View plan.ID
	Grid engine.Grid
	// MayDefer is the first step that a shard may leave out because it is about to have it anyway.
	MayDefer int64
}

// A Delay says whether it is worth asking again for steps that a read could not have. Of several, the highest counts.
type Delay uint8

// The delays.
const (
	Ready      Delay = iota // none are missing
	Coming                  // they are a little of a backfill or of an old repair, and the writer has been asked for them
	Late                    // the writer owes them
	Superseded              // they are there only as of a later position
	Distant                 // they will take long, or will not come
)

// A ReadResponse is what some shards say to a request, each at one position.
type ReadResponse struct {
	Shards     int  // that have answered
	Dropped    bool // one of them does not keep the view
	OverBudget string

	// The first step that one of them lacks, has only as of another position, or is about to have.
	// Each is batch.Forever if there is none.
	Lacking, Stale, Deferred int64
	Delay                    Delay // for the first two
	// Work is what Supply would take, in samples, if no plan has the view.
	Work int64
	Shed bool // one of them has no time to keep the view up to date

	Failed      bool
	Annotations []partial.Annotation
	Kind        summary.Kind
	Blocks      []block.Block // to be merged; they never change

	sound []extent // memory for Read
}

// Reset empties the response, and keeps its memory.
func (x *ReadResponse) Reset() {
	clear(x.Blocks)
	clear(x.sound)
	*x = ReadResponse{Lacking: batch.Forever, Stale: batch.Forever, Deferred: batch.Forever, Blocks: x.Blocks[:0], sound: x.sound[:0]}
}

// Add takes in what other shards say.
func (x *ReadResponse) Add(o *ReadResponse) {
	x.Shards += o.Shards
	x.Delay = max(x.Delay, o.Delay)
	x.Dropped, x.Failed, x.Shed = x.Dropped || o.Dropped, x.Failed || o.Failed, x.Shed || o.Shed
	x.Lacking, x.Stale, x.Deferred = min(x.Lacking, o.Lacking), min(x.Stale, o.Stale), min(x.Deferred, o.Deferred)
	if o.OverBudget != "" {
		x.OverBudget = o.OverBudget
	}
	for _, n := range o.Annotations {
		x.note(block.Annotation{Text: n})
	}
	x.Blocks = append(x.Blocks, o.Blocks...)
}

// Whole reports whether every shard so far has given every step.
func (x *ReadResponse) Whole() bool {
	return !x.Dropped && min(x.Lacking, x.Stale, x.Deferred) == batch.Forever
}

func (x *ReadResponse) note(n block.Annotation) {
	if n.Text == block.Failed {
		x.Failed = true
	} else if !slices.Contains(x.Annotations, n.Text) {
		x.Annotations = append(x.Annotations, n.Text)
	}
}

// Read adds this shard, as it was at a published position, to a response. It computes nothing, and waits for nothing. The steps
// must not be later than the log's time there. An error means that the producers' series could not be listed.
func (t *Tables) Read(req *ReadRequest, position uint64, x *ReadResponse) error {
	x.Shards++
	g, clock := req.Grid, t.clock()
	tb, oldest := t.open(req.View, clock)
	if tb == nil {
		t.noteDropped(req.View, x)
		return nil
	}
	x.Kind = tb.view.Def.Merge.Kind
	tb.use(clock)
	if g.Start > g.End {
		return nil
	} else if g.Start < oldest {
		x.Lacking = min(x.Lacking, g.Start)
		x.Delay = Distant
		return nil
	}
	sound, needs, err := t.holding(tb, g, position, x.sound[:0])
	x.sound = sound
	switch {
	case err == errSlowMatch: // The table has been closed.
		t.noteDropped(req.View, x)
	case err != nil:
		return err
	case t.deleted(tb, g, position): // If its series are gone, it has no feeders, and so seems to need nothing.
		x.Stale = min(x.Stale, g.Start)
		x.Delay = max(x.Delay, Superseded)
	case len(needs) > 0:
		t.fallShort(tb, req, position, needs, x)
	default:
		for _, one := range sound {
			one.Annotations(g.Start, g.End, x.note)
			x.Blocks = append(x.Blocks, one.Block)
		}
	}
	return nil
}

// open returns a view's table and the first step that it keeps, or nil if it is closed or unknown.
func (t *Tables) open(view plan.ID, clock int64) (_ *table, oldest int64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	tb := t.tables[view]
	if tb == nil || tb.closed {
		return nil, 0
	}
	return tb, tb.oldest(clock)
}

func (t *Tables) noteDropped(view plan.ID, x *ReadResponse) {
	_, why := t.Weigh(view)
	x.Dropped = true
	x.OverBudget = cmp.Or(why, x.OverBudget)
	x.Delay = Distant
}

// holding appends the extents that hold at a position, in no order, and returns a need for each part of g that they leave out.
func (t *Tables) holding(tb *table, g engine.Grid, position uint64, sound []extent) ([]extent, []need, error) {
	t.mu.RLock()
	extents, versions := tb.extents, tb.versions
	t.mu.RUnlock()
	s := validator{Tables: t, position: position}
	sound, needs, err := s.sort(tb, extents, g.Start, g.End, sound, nil)
	for i := 0; i < len(versions) && len(needs) > 0 && err == nil; i++ {
		if versions[i].until > position {
			sound, needs, err = s.meetFrom(versions[i].extents, sound, needs)
		}
	}
	return sound, slices.DeleteFunc(needs, func(n need) bool { return !hasStepOf(g, n.grid) }), err
}

// hasStepOf reports whether a grid, which may be coarser than a table's, has a step among those of part.
func hasStepOf(g, part engine.Grid) bool {
	step := max(g.Step, 1)
	return partial.Floor(part.End-g.Start, step)+g.Start >= part.Start
}
