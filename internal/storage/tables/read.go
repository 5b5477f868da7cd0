package tables

import (
	"context"
	"errors"
	"slices"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/batch"
)

// QuickWork takes no longer than sending a reply.
const QuickWork = 5 * tinyWork

// SmallWork is what a query may always have computed, in samples. It takes some milliseconds.
const SmallWork = 500_000

// ShardWork is what each shard may compute for a query that cannot have more done in a turn of the exact budget.
const ShardWork = 2_000_000

// repairWork is what a shard may do for any query, to put in late samples. Readers cannot cause such
// work, and it must not queue behind the scans that they do cause.
const repairWork = 8_000_000

// A ReadRequest is for one view's summaries, at times that are among its steps.
type ReadRequest struct {
	View plan.ID
	Grid engine.Grid
	// MayWork bounds the samples that a shard may read to supply steps that it lacks.
	MayWork int64
	// MayDefer is the first step that a shard may leave out because it is about to have it anyway.
	MayDefer int64
}

// A ReadResponse is what some shards say to a request, each at one position.
type ReadResponse struct {
	Shards     int  // that have answered
	Dropped    bool // one of them does not keep the view
	OverBudget string

	// The first step that one of them lacks, has only as of another position, or is about to have.
	// Each is batch.Forever if there is none.
	Lacking, Stale, Deferred int64
	// Work is what they would have to be allowed for the first two, or 0 if that would not help.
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
	x.Shards, x.Work = x.Shards+o.Shards, x.Work+o.Work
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

// Read adds this shard, as it was at a published position, to a response. The steps must not be later
// than the log's time there. An error means that the raw samples could not be read.
func (t *Tables) Read(ctx context.Context, req *ReadRequest, position uint64, x *ReadResponse) (err error) {
	x.Shards++
	r := reader{Tables: t, req: req, position: position, x: x, sound: x.sound}
	defer func() {
		x.sound = r.sound
		if err == errSlowMatch { // The table has been closed.
			x.Dropped, x.OverBudget, err = true, err.Error(), nil
		}
	}()
	if !r.look(false) {
		return r.err
	}
	busy := r.table.busy // The next look may find another table, if the view has left the plan and come back.
	select {             // Whoever holds it is most likely computing the same steps.
	case busy <- struct{}{}:
		defer func() { <-busy }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if !r.look(true) {
		return r.err
	}
	if help := t.help.Load(); help != nil {
		r.askPeers(ctx, help)
		defer help.Supplied()
	}
	// A job keeps its scratch memory between its turns, and a server that has fallen behind has thousands under way.
	const scratchBytes = 512 << 10
	if err := meter.Charge(ctx, meter.Cost{Bytes: scratchBytes}); err != nil {
		return err
	}
	defer meter.Of(ctx).Refund(scratchBytes)
	r.supply(ctx)
	return r.err
}

// Help is what a server lends to its tables.
type Help struct {
	// Consult asks the shard's other replicas for what they have of some work, and has it adopt their replies.
	Consult func(context.Context, *Work)
	// Delegate is Consult of the replica that computes for the shard, which is first given a message for Compute.
	Delegate func(_ context.Context, _ *Work, message []byte)
	// Turns is shared by all that computes new steps or what reads lack, in all the server's shards.
	Turns *turns.Queue
	// Supplied is called when a read has computed what it lacked, which another replica may be waiting for.
	Supplied func()
}

// SetHelp may be called at any time.
func (t *Tables) SetHelp(h Help) { t.help.Store(&h) }

// queue is nil until the tables have help.
func (t *Tables) queue() *turns.Queue {
	if help := t.help.Load(); help != nil {
		return help.Turns
	}
	return nil
}

// askPeers waits for no longer than it would take to do the work here.
func (r *reader) askPeers(ctx context.Context, help *Help) {
	const sampleTime, least, most = 20 * time.Nanosecond, 10 * time.Millisecond, time.Second
	needs := r.worthAsking()
	if needs == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, min(least+time.Duration(workOf(r.needs))*sampleTime, most))
	defer cancel()
	help.Consult(ctx, &Work{t: r.Tables, now: r.now.Load(), purpose: forRead, needs: needs, reader: r})
}

// worthAsking returns the needs, unless computing them is quicker than a round trip.
func (r *reader) worthAsking() []need {
	const roundTrip = 50_000 // in samples
	if r.err != nil || workOf(r.needs) < roundTrip {
		return nil
	}
	return r.needs
}

// validate sorts the table's extents into those that are sound and what is needed.
func (r *reader) validate(published uint64) (extents []extent) {
	r.mu.RLock()
	extents = r.table.extents
	r.mu.RUnlock()
	g, s := r.req.Grid, validator{Tables: r.Tables, position: r.position, published: published}
	r.sound, r.needs, r.err = s.sort(r.table, extents, g.Start, g.End, r.sound[:0], r.needs[:0])
	r.needs = slices.DeleteFunc(r.needs, func(n need) bool { return !hasStepOf(g, n.grid) })
	if len(r.sound) > 1 && len(r.needs) > 0 && r.err == nil {
		r.mu.Lock()
		r.table.confirm(extents, r.sound)
		r.mu.Unlock()
	}
	return extents
}

type reader struct {
	*Tables
	req      *ReadRequest
	position uint64
	x        *ReadResponse

	table *table
	sound []extent
	needs []need
	ahead bool // the table has extents from a later position, which ours must not replace
	err   error
}

// look answers the request, unless there is work that it may do first.
func (r *reader) look(again bool) (work bool) {
	g, now := r.req.Grid, r.now.Load()
	r.mu.RLock()
	tb := r.tables[r.req.View]
	if tb == nil || tb.closed {
		r.x.Dropped = true
		if tb != nil && tb.why != "" {
			r.x.OverBudget = tb.why
		}
		r.mu.RUnlock()
		return false
	}
	oldest, eager, shed, many := tb.oldest(now.clock), tb.eager(now.clock), tb.shed, len(r.tables) > manyTables
	r.mu.RUnlock()
	r.table, r.x.Kind = tb, tb.view.Def.Merge.Kind
	if !again {
		tb.use(now.clock)
	}
	if g.Start > g.End {
		return false
	} else if g.Start < oldest {
		r.x.Lacking = min(r.x.Lacking, g.Start)
		return false
	}
	extents := r.validate(now.position)
	if r.err != nil {
		return false
	} else if r.deleted(tb, g, r.position) { // If its series are gone, it has no feeders, and so seems to need nothing.
		r.x.Stale = min(r.x.Stale, g.Start)
		return false
	}
	if len(r.needs) == 0 {
		r.give(r.sound)
		return false
	}
	if i := slices.IndexFunc(r.needs, func(n need) bool { return n.stale == nil }); i >= 0 && r.resuming.Load() && tb.class < learned && r.req.MayDefer != batch.Forever {
		r.x.Deferred = min(r.x.Deferred, r.needs[i].grid.Start)
		return false
	}
	last := r.needs[len(r.needs)-1]
	earliest := r.req.MayDefer
	if !many {
		earliest = max(earliest, now.clock-longestDeferral)
	}
	if eager && r.tended.Load() && imminent(last, extents, earliest) && (many || last.work() > tinyWork) {
		r.x.Deferred = min(r.x.Deferred, last.grid.Start)
		return false
	}
	r.ahead = slices.ContainsFunc(overlapping(extents, g.Start, g.End), func(o extent) bool { return o.position > r.position })
	r.x.Shed = r.x.Shed || shed
	return r.affordable()
}

// hasStepOf reports whether a grid, which may be coarser than a table's, has a step among those of part.
func hasStepOf(g, part engine.Grid) bool {
	step := max(g.Step, 1)
	return partial.Floor(part.End-g.Start, step)+g.Start >= part.Start
}

// tinyWork is less trouble to do than to put off, unless there are manyTables. Their steps take the background
// long enough for thousands of reads to come, each of which would load its own samples.
const tinyWork, manyTables = 2000, 1000

// longestDeferral bounds how far summaries hold the watermark back, in milliseconds. After that, queries
// stop waiting for the work in the background. With manyTables they wait as long as their max_staleness
// allows, since each doing its own work would take the cores that the background needs to catch up.
const longestDeferral = 20_000

// imminent reports whether a need is just for the next steps of a table that has all before them.
func imminent(n need, extents []extent, earliest int64) bool {
	return n.stale == nil && n.grid.Start >= earliest && len(extents) > 0 && extents[len(extents)-1].Grid.End+n.grid.Step == n.grid.Start
}

func (r *reader) affordable() bool {
	work := workOf(r.needs)
	repairs := !slices.ContainsFunc(r.needs, func(n need) bool { return n.stale == nil && n.grid.Len() > 1 })
	if work <= r.req.MayWork || repairs && work <= repairWork && r.req.MayWork != QuickWork {
		return true
	}
	r.x.Work += work
	r.table.asked.Store(new(r.req.Grid))
	for _, n := range r.needs {
		if n.stale == nil {
			r.x.Lacking = min(r.x.Lacking, n.grid.Start)
		} else {
			r.x.Stale = min(r.x.Stale, n.grid.Start)
		}
	}
	return false
}

// supply computes what is needed, and keeps it for the next reader.
func (r *reader) supply(ctx context.Context) {
	r.counts.onDemand.Add(uint64(min(1, len(r.needs))))
	r.table.supplying.Store(true)
	defer r.table.supplying.Store(false)
	if r.tended.Load() && slices.ContainsFunc(r.needs, func(n need) bool { return n.stale != nil }) {
		r.table.repairedAt.Store(r.clock())
	}
	queue := r.queue()
	if workOf(r.needs) <= QuickWork { // It would wait far longer for its first turn, behind every new heavy read, than it runs.
		queue = nil
	}
	task := queue.Task(ctx)
	for needs := r.needs; len(needs) > 0 && r.err == nil; {
		var some []need
		r.mu.RLock()
		some, needs = takeNeeds(needs)
		r.mu.RUnlock()
		j := r.newJob(r.position, some, task)
		j.discard = r.ahead
		for more := true; more; {
			if r.err = ctx.Err(); r.err != nil {
				j.Abandon()
				return
			}
			more = j.Step()
		}
		r.sound, r.err = append(r.sound, j.results...), j.Err()
		needs = append(needs, j.tooWide...)
		if len(j.results)+len(j.tooWide) < len(some) && r.err == nil {
			r.x.Dropped = true
			_, r.x.OverBudget = r.Weigh(r.req.View)
			return
		}
	}
	if errors.Is(r.err, roster.ErrExpired) {
		r.x.Stale, r.err = min(r.x.Stale, r.req.Grid.Start), nil
	} else if r.err == nil {
		r.give(r.sound)
	}
}

func (r *reader) give(extents []extent) {
	for _, one := range extents {
		one.Annotations(r.req.Grid.Start, r.req.Grid.End, r.x.note)
		r.x.Blocks = append(r.x.Blocks, one.Block)
	}
}

// takeNeeds splits off as much as one job should take: its states are all in memory at once, and so are
// one producer's samples. The newest steps of each need go first. The caller holds the lock.
func takeNeeds(needs []need) (some, rest []need) {
	const mostValues, mostSteps = 1 << 20, 256
	// A long view reads aggregates, but may have to fall back on samples: about ten million in seriesTime.
	const usualTime, seriesTime = 6 * 3600_000, 1000 * 24 * 3600_000
	states := 0
	for i, n := range needs {
		if states >= mostStates {
			return some, append(rest, needs[i:]...)
		}
		groups, series := max(n.table.groups, 4), 1
		if n.grid.Len() > 1 {
			for _, f := range n.feeders {
				series = max(series, int(f.count))
			}
			if n.table.groups == 0 { // It has yet to show how many it has.
				groups = max(groups, series*len(n.feeders)/8)
			}
		}
		longest := int64(usualTime)
		if n.table.view.Def.Long() && n.grid.Len() > 1 { // Each piece looks up all the series, even those that have ended.
			alive := float64(series) * max(n.table.input.shareAlive(n.grid), 1.0/8)
			longest = max(longest, int64(seriesTime/alive))
		}
		steps := int64(max(1, min(mostSteps, mostStates/groups, mostValues/series, int(longest/n.grid.Step))))
		if first := n.grid.End - (steps-1)*n.grid.Step; first > n.grid.Start {
			earlier := n
			earlier.grid.End, n.grid.Start = first-n.grid.Step, first
			rest = append(rest, earlier)
		}
		some, states = append(some, n), states+groups*n.grid.Len()
	}
	return some, rest
}
