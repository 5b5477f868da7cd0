package slabs

import (
	"cmp"
	"context"
	"slices"
	"time"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/sched/share"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/feeds"
	"vouch/internal/wire/batch"
)

// A reader does not wait for a round. If its steps are stale, it mends a copy of them: it takes the producers that have
// changed out as they were, and puts them in as they are at its own position. It passes over those of which it will show nothing.
// The view's extents stay as they are, so a mend takes no lock of the shard, and any replica can make one. See journal/decisions/summaries/mending.md.

// These are in samples, as a need's work is.
const (
	// eachMended is what a producer costs however few its samples are.
	eachMended = 400
	// tinyMend takes less than standing in line would: a second request to the owner, and a second search of the change log.
	tinyMend = 10_000
	// smallMend takes about two milliseconds. A larger one takes turns with the server's other long work, on several cores.
	smallMend = 40_000
	// largestMend is for one view in one shard. Beyond it, the reader waits for the writer, whose work all readers share.
	largestMend = 4_000_000
)

// longestLine is the wait for a turn from which readers leave all mending to the writer. Most would have given up before their mends were done.
const longestLine = 2 * time.Second

// longestHeldLine is that wait for a held view. Its readers are refused instead, since a build would do more than their mends.
const longestHeldLine = 10 * time.Second

// A Waiter is a reader that has something to give up while its mend takes turns. It may decline with an error, which Read then returns.
type Waiter interface{ Aside(mend func() error) error }

// A mend is what a reader has to do for one need.
type mend struct {
	need
	stretches feeds.Stretches // nil if the steps are computed afresh
	shown     []feeds.Feeder  // those that have to be evaluated
	spares    bool            // some others would have to be, or at other steps, but are withheld
	spared    []extent        // those other steps, as they are
	first     int64           // the first step, with those
	origin    uint64          // see lastMend
}

func (m *mend) work(f *feeds.Feeds) int64 { return m.need.work(f) + eachMended*int64(len(m.shown)) }

// planMends returns none if that would be too much work.
func (x *validator) planMends(stale []need, withheld feeds.Withheld) (mends []mend, work int64) {
	largest := int64(largestMend)
	if x.kindOfMends() == forMend && x.s.delayOfMends(forMend) > longestLine {
		largest = 0
	}
	for _, n := range joinRepairs(x.s.Feeds, slices.Clone(stale)) {
		m := mend{need: x.fromLastMend(n), first: n.grid.Start, origin: n.base}
		m.stretches = slices.Clone(m.need.stretches())
		if !x.findChanges(m.stretches, n.grid) {
			return nil, 0
		}
		m.chooseChanged(x.s.Feeds, withheld)
		if len(m.shown) > 0 && !(m.repairable() && m.retractable(x.s.Feeds, x.position)) {
			m.chooseAll(x.s.Feeds, withheld)
		}
		if work += m.work(x.s.Feeds); work > largest {
			return nil, 0
		}
		mends = append(mends, m)
	}
	return mends, work
}

// chooseChanged plans to evaluate the producers that have changed a step which is shown.
func (m *mend) chooseChanged(f *feeds.Feeds, withheld feeds.Withheld) {
	m.changed, m.changedSeries = 0, 0
	steps := engine.Grid{Start: batch.Forever, End: batch.Never}
	for feeder, changed := range m.stretches.Changed(m.view.Def, m.grid, m.feeders) {
		shown := f.Shown(withheld, m.view.input, feeder.Producer, changed)
		m.spares = m.spares || shown != changed
		if shown.Start > shown.End {
			continue
		}
		steps = feeds.Hull(steps, shown)
		m.shown = append(m.shown, feeder)
		m.changed++
		m.changedSeries += int64(feeder.Series)
	}
	if m.spares && len(m.shown) > 0 {
		m.narrowTo(steps)
	}
}

// narrowTo leaves all other steps as they are. Hosts go dark over some seconds, so often only an outage's first step is shown.
func (m *mend) narrowTo(g engine.Grid) {
	if m.grid.Start < g.Start {
		m.spared = appendWithin(m.spared, m.stale, m.grid.Start, g.Start-g.Step)
	}
	if g.End < m.grid.End {
		m.spared = appendWithin(m.spared, m.stale, g.End+g.Step, m.grid.End)
	}
	m.grid, m.stale = g, appendWithin(nil, m.stale, g.Start, g.End)
}

// chooseAll plans to compute the steps afresh.
func (m *mend) chooseAll(f *feeds.Feeds, withheld feeds.Withheld) {
	m.shown = slices.DeleteFunc(slices.Clone(m.feeders), func(feeder feeds.Feeder) bool {
		shown := f.Shown(withheld, m.view.input, feeder.Producer, m.grid)
		return shown.Start > shown.End
	})
	m.spares = m.spares || len(m.shown) < len(m.feeders)
	m.feeders, m.stale, m.stretches = m.shown, nil, nil
}

// unmendable returns the validator's needs, less the stale ones if those could be mended.
func (x *validator) unmendable(req *ReadRequest) []need {
	stale := slices.DeleteFunc(slices.Clone(x.needs), need.missing)
	if mends, _ := x.planMends(stale, req.Withheld); mends == nil {
		return x.needs
	}
	return slices.DeleteFunc(x.needs, func(n need) bool { return !n.missing() })
}

// mend reports whether it has added the steps of the validator's needs to a response. None of those may be missing.
func (x *validator) mend(req *ReadRequest, to *ReadResponse) (ok bool) {
	mends, work := x.planMends(x.needs, req.Withheld)
	if mends == nil {
		return false
	}
	// On crowded cores, many small mends would starve the round that ends them.
	inTurns := work > smallMend || (work > tinyMend && x.s.help.Load().Turns.IsCrowded())
	if !inTurns || to.Waiter == nil {
		return x.runMends(mends, work, inTurns, req, to)
	}
	x.err = to.Waiter.Aside(func() error {
		ok = x.runMends(mends, work, true, req, to)
		return x.err
	})
	return ok
}

func (x *validator) runMends(mends []mend, work int64, inTurns bool, req *ReadRequest, to *ReadResponse) bool {
	var mended []extent
	ctx := cmp.Or(to.Context, context.Background())
	for i := range mends {
		m := &mends[i]
		extents, err := x.runMend(ctx, m, inTurns)
		if err == errNoRepair {
			m.chooseAll(x.s.Feeds, req.Withheld)
			if work += m.work(x.s.Feeds); work <= largestMend {
				extents, err = x.runMend(ctx, m, inTurns || work > smallMend)
			}
		}
		if err != nil {
			x.err = cmp.Or(x.err, ctx.Err())
			if err == ErrBusy && x.view.held != nil { // A build would do more than the mend.
				x.err = err
			}
			return false
		}
		x.keep(m, extents)
		if len(m.shown) > 0 {
			to.Loaded += int64(len(extents[0].Data))
		}
		if m.spares {
			to.Spared = min(to.Spared, m.first)
		}
		mended = append(append(mended, m.spared...), extents...)
	}
	x.sound = append(x.sound, mended...)
	if work > 0 {
		x.s.noteMended(x.view, x.needs)
	}
	return true
}

// checkHeldLine refuses a reader that would have to mend a held view behind too many others.
func (s *Summaries) checkHeldLine(req *ReadRequest) error {
	kind := forHeldMend
	if req.IsGraph() {
		kind = forGraphsMend
	}
	if s.delayOfMends(kind) > longestHeldLine {
		return ErrBusy
	}
	return nil
}

// delayOfMends is how long the next of people's mends have waited for room and for a turn.
func (s *Summaries) delayOfMends(kind Kind) time.Duration {
	help, class := s.help.Load(), turns.Awaited
	if kind == forGraphsMend {
		class = turns.Graphs
	}
	return help.Room.lineOfMends(kind).Delay() + help.Turns.Delay(class)
}

// awaitRoom comes before a mend that takes turns. It keeps its memory from one to the next, so only as many begin as fit.
// A person's mend that has waited for too long gets ErrBusy.
func awaitRoom(ctx context.Context, line *share.Line, kind Kind, bytes int64) (share.Place, error) {
	if place, ok := line.TryEnter(bytes); ok {
		return place, nil
	} else if kind == forRulesMend {
		return line.Enter(ctx, bytes)
	}
	longest := longestHeldLine
	if kind == forMend {
		longest = longestLine
	}
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	place, err := line.Enter(ctx, bytes)
	if err != nil {
		return place, ErrBusy
	}
	return place, nil
}

// bytes estimates what each core of a mend holds: its cells as they were and as they are, and one producer's samples and values likewise.
func (m *mend) bytes(s *Summaries, jobBytes int64) int64 {
	const pointBytes, assumedInterval = 16, 10_000
	const least = 1 << 20 // An evaluator keeps the buffers of its earlier work.
	var series int64
	for _, feeder := range m.shown {
		series = max(series, int64(feeder.Series))
	}
	s.mu.RLock()
	steps, cellBytes := m.jobSize(s.Feeds, jobBytes)
	s.mu.RUnlock()
	all, def := int64(m.grid.Len()), m.view.Def
	points := series * (all + (m.grid.End-m.grid.Start+def.Reach-def.Lag)/assumedInterval)
	return least + min(2*cellBytes*all/int64(steps), jobBytes) + 2*pointBytes*min(points, largestMend)
}

// kindOfMends keeps a rule from waiting behind people's mends.
func (x *validator) kindOfMends() Kind {
	v := x.view
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case v.held != nil && x.isForGraph:
		return forGraphsMend
	case v.held != nil:
		return forHeldMend
	case x.asker == Rule, v.class == forRule && x.mayBeRule:
		return forRulesMend
	}
	return forMend
}

// runMend returns extents that have the need's steps.
func (x *validator) runMend(ctx context.Context, m *mend, inTurns bool) ([]extent, error) {
	if len(m.shown) == 0 && !m.missing() {
		return m.stale, nil
	}
	s, v, budget, kind := x.s, m.view, x.s.Budget(), x.kindOfMends()
	target := feeds.Target{View: &cells.View{View: v.View}, Input: v.input, Grid: m.grid, Repair: m.stretches}
	task := &feeds.Task{Position: x.position, Limits: budget.limits(), Desk: kind.desk(), Targets: []feeds.Target{target}}
	evaluators := make([]*feeds.Evaluator, mostCores)
	evaluatorOf := func(core int) *feeds.Evaluator {
		if evaluators[core] == nil {
			evaluators[core] = s.NewEvaluator(task, budget.cellLimits(&reservation{most: budget.jobBytes()}))
		}
		return evaluators[core]
	}
	var places [mostCores]share.Place
	defer func() {
		for core, e := range evaluators {
			if e != nil {
				e.Release()
			}
			places[core].Leave()
		}
	}()
	if !inTurns {
		first := evaluatorOf(0)
		for _, feeder := range m.shown {
			first.EvaluateAlone(feeder)
		}
	} else {
		line, bytes := s.help.Load().Room.lineOfMends(kind), m.bytes(s, budget.jobBytes())
		var err error
		if places[0], err = awaitRoom(ctx, line, kind, bytes); err != nil {
			return nil, err
		}
		admit := func(core int) (ok bool) {
			places[core], ok = line.TryEnter(bytes)
			return ok
		}
		evaluatorOf(0)
		(&Work{s: s, kind: kind}).spread(ctx, len(m.shown), admit, func(h *hand, i int) {
			h.inTurn(func() { evaluatorOf(h.number).EvaluateAlone(m.shown[i]) })
		})
		if ctx.Err() != nil { // Some producers have been left out.
			return nil, ctx.Err()
		}
	}
	f := finishers.Get().(*finisher)
	defer finishers.Put(f)
	fresh, old := addUp(slices.DeleteFunc(slices.Clone(evaluators), func(e *feeds.Evaluator) bool { return e == nil }), target.View)
	b, err := f.blockOf(s, &m.need, x.position, fresh, old)
	if err != nil {
		return nil, err
	}
	return []extent{{Block: b.Clone()}}, nil
}

// noteMended has the writer repair the steps that no round will, so that they are not mended for each reader.
func (s *Summaries) noteMended(v *view, needs []need) {
	clock := s.Clock()
	v.mu.Lock()
	owed := v.class == unplanned || !slices.ContainsFunc(needs, func(n need) bool { return !v.owes(n, clock) })
	v.mu.Unlock()
	if !owed {
		s.want(v, needs)
	}
}
