package slabs

import (
	"cmp"
	"context"
	"slices"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/storage/feeds"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
)

// A ReadRequest is for one view's summaries, at times that are among its steps.
type ReadRequest struct {
	View plan.ID
	Grid engine.Grid
	// MayDefer is the first step that a shard may leave out because it is about to have it anyway.
	MayDefer int64
	// Unhurried says that no person waits for it, so it may wait a moment to share a request to another server.
	Unhurried bool
	// Withheld are the series whose groups may be out of date at some steps.
	Withheld feeds.Withheld
	Hold     *Hold // nil for a view of the plan
	Asker    Asker
}

// An Asker says whose turns a mend takes.
type Asker uint8

// The askers.
const (
	Unnamed Asker = iota // it is guessed from the request
	Person
	Rule
)

// FewSteps is the most that a refresh asks for. More are a graph.
const FewSteps = 16

// IsGraph reports whether it is for more than FewSteps.
func (r ReadRequest) IsGraph() bool { return r.Grid.Len() > FewSteps }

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
	// Spared is the first step at which a group that is withheld is out of date, or batch.Forever.
	Spared int64
	Shed   bool // one of them has no time to keep the view up to date

	Failed      bool
	Annotations []cells.Annotation
	Kind        summary.Kind
	Blocks      []block.Block // to be merged; they never change
	Loaded      int64         // the bytes of those that were read from a shelf or mended, and so are the reader's own

	// These may be nil, and are set by the caller after Reset. A mend that takes turns ends with the context.
	Waiter  Waiter
	Context context.Context

	validator validator // memory for Read
}

// Reset empties the response, and keeps its memory.
func (x *ReadResponse) Reset() {
	clear(x.Blocks)
	last := &x.validator
	clear(last.sound)
	clear(last.extents)
	*x = ReadResponse{Lacking: batch.Forever, Stale: batch.Forever, Deferred: batch.Forever, Spared: batch.Forever, Blocks: x.Blocks[:0],
		validator: validator{sound: last.sound[:0], extents: last.extents[:0]}}
}

// Add takes in what other shards say.
func (x *ReadResponse) Add(o *ReadResponse) {
	x.Shards += o.Shards
	x.Delay = max(x.Delay, o.Delay)
	x.Dropped, x.Failed, x.Shed = x.Dropped || o.Dropped, x.Failed || o.Failed, x.Shed || o.Shed
	x.Lacking, x.Stale, x.Deferred = min(x.Lacking, o.Lacking), min(x.Stale, o.Stale), min(x.Deferred, o.Deferred)
	x.Spared = min(x.Spared, o.Spared)
	if o.OverBudget != "" {
		x.OverBudget = o.OverBudget
	}
	for _, n := range o.Annotations {
		x.note(cells.Note{Text: n})
	}
	x.Blocks = append(x.Blocks, o.Blocks...)
}

// Whole reports whether every shard so far has given every step.
func (x *ReadResponse) Whole() bool {
	return !x.Dropped && min(x.Lacking, x.Stale, x.Deferred) == batch.Forever
}

func (x *ReadResponse) note(n cells.Note) {
	if n.Text == cells.Failed {
		x.Failed = true
	} else if !slices.Contains(x.Annotations, n.Text) {
		x.Annotations = append(x.Annotations, n.Text)
	}
}

// Read adds this shard, as it was at a published position, to a response. It mends stale steps, but waits for no writer. The steps
// must not be later than the log's time there. An error means that the producers' series could not be listed.
func (s *Summaries) Read(req *ReadRequest, position uint64, x *ReadResponse) error {
	x.Shards++
	g, clock := req.Grid, s.Clock()
	sorter := &x.validator
	sorter.s = s
	sorter.position = position
	sorter.asker = req.Asker
	sorter.mayBeRule = req.Asker == Unnamed && g.Step == 0 && len(req.Withheld) == 0
	sorter.isForGraph = req.IsGraph()
	v, oldest := sorter.open(req, clock)
	if v == nil {
		s.noteDropped(req.View, x)
		return nil
	}
	x.Kind = v.Def.Merge.Kind
	v.use(clock)
	if v.held != nil {
		defer v.noteRead(req, clock)
	}
	if g.Start > g.End {
		return nil
	} else if g.Start < oldest || s.leavesToBackfill(v, sorter.extents, g.Start) {
		x.Lacking = min(x.Lacking, g.Start)
		x.Delay = Distant
		return nil
	}
	sorter.sortForReader(g)
	defer sorter.trail.Drop()
	switch err := sorter.err; {
	case err == feeds.ErrSlowMatch || err == errClosed: // The view has been closed.
		s.noteDropped(req.View, x)
	case err != nil:
		return err
	case s.deleted(v, g, position): // If its series are gone, it has no feeders, and so seems to need nothing.
		x.Stale = min(x.Stale, g.Start)
		x.Delay = max(x.Delay, Superseded)
	case slices.ContainsFunc(sorter.needs, need.missing):
		s.fallShort(v, req, position, sorter.unmendable(req), x)
	case len(sorter.needs) > 0 && !x.Whole(): // Nobody would merge what it mends.
		if needs := sorter.unmendable(req); len(needs) > 0 {
			s.fallShort(v, req, position, needs, x)
		}
	case len(sorter.needs) > 0 && !sorter.mend(req, x):
		if sorter.err != nil {
			return sorter.err
		}
		s.fallShort(v, req, position, sorter.needs, x)
	default:
		for i := range sorter.sound {
			x.addExtent(&sorter.sound[i], g)
		}
	}
	return nil
}

func (x *ReadResponse) addExtent(r *extent, g engine.Grid) {
	if r.shelved != nil && !x.Whole() { // Nobody will merge it.
		return
	}
	b, err := r.load()
	if err != nil {
		x.Lacking = min(x.Lacking, g.Start)
		x.Delay = Distant
		return
	}
	if r.shelved != nil {
		x.Loaded += int64(len(b.Data))
	}
	b.Annotations(g.Start, g.End, x.note)
	x.Blocks = append(x.Blocks, b)
}

// open takes the view that a request is for, and returns the first step that it keeps. It returns nil if the view is closed or unknown.
func (x *validator) open(req *ReadRequest, clock int64) (_ *view, oldest int64) {
	v := x.s.views.find(req.View)
	if v == nil {
		return nil, 0
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.closed {
		return nil, 0
	}
	x.take(v, req.Grid.Start, req.Grid.End)
	return v, v.oldest(clock)
}

// open returns a view, or nil if it is closed or unknown.
func (s *Summaries) open(id plan.ID) *view {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if v := s.views.byID[id]; v != nil && !v.closed {
		return v
	}
	return nil
}

func (s *Summaries) noteDropped(view plan.ID, x *ReadResponse) {
	_, why := s.Weigh(view)
	x.Dropped = true
	x.OverBudget = cmp.Or(why, x.OverBudget)
	x.Delay = Distant
}

// sortForReader also looks among the view's versions, so the sound extents are in no order.
func (x *validator) sortForReader(g engine.Grid) {
	x.sort(x.extents, g.Start, g.End)
	if len(x.needs) == 0 {
		return
	}
	for _, extents := range x.versions() {
		if len(x.needs) > 0 && x.err == nil {
			x.meetFrom(extents)
		}
	}
	x.needs = slices.DeleteFunc(x.needs, func(n need) bool { return !hasStepOf(g, n.grid) })
}

// versions returns those that may meet a need.
func (x *validator) versions() (found [][]extent) {
	from, to := x.needs[0].grid.Start, x.needs[len(x.needs)-1].grid.End
	x.view.mu.Lock()
	defer x.view.mu.Unlock()
	for _, old := range x.view.versions {
		if old.until > x.position && len(overlapping(old.extents, from, to)) > 0 {
			found = append(found, old.extents)
		}
	}
	return found
}

// hasStepOf reports whether a grid, which may be coarser than a view's, has a step among those of part.
func hasStepOf(g, part engine.Grid) bool {
	step := max(g.Step, 1)
	return cells.Floor(part.End-g.Start, step)+g.Start >= part.Start
}
