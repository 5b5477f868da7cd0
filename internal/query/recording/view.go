package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/sched/meter"
)

// A View is what one evaluation of a query reads of the rules. It is for one goroutine.
type View struct {
	session *Session
	query   *Query
	reader  *Rule // whose query it is; nil for a client's
	expr    parser.Expr
	grid    engine.Grid
	lens    Lens
	reads   []*read // by the places of their uses; nil where the query has no use
	rawFrom int64   // of its other selectors

	sent      Sent
	sentNotes []Noted
}

// A read is what one selector reads.
type read struct {
	*use
	site
	lens  Lens
	parts []part
	sent  bool // samples have been sent that it may match

	lackedPoints bool
}

// A part is what it reads of one rule.
type part struct {
	rule   *Rule
	wanted wanted
	layout
	through  int64     // no later step is seen
	stale    int64     // when the last step of a rule that has ended no longer stands
	evidence *Evidence // nil if nothing is lacking
	pieces   []piece   // once it is filled

	indexed   *coverage.Withheld // the first of the list in
	lastIndex coverage.Index
}

// maxSteps bounds those that one selector reads of one rule. It is four years at 15 s.
const maxSteps = 1 << 23

// Open works out which steps a query reads on a grid, and the evidence on them. expr is the query's, resolved.
// reader is the rule whose query it is, if any. complete says that none of the producers behind it lacks anything.
func (s *Session) Open(ctx context.Context, q *Query, reader *Rule, expr parser.Expr, g engine.Grid, lens Lens, complete bool) (*View, error) {
	v := &View{session: s, query: q, reader: reader, expr: expr, grid: g, lens: lens, rawFrom: forever}
	eachSelector(expr, g, func(at site) {
		u := q.uses[len(v.reads)]
		if u == nil || engine.MetricName(u.matchers) == "" {
			before, _ := at.width()
			v.rawFrom = min(v.rawFrom, at.ends().Start-orLookback(before)+1)
		}
		if u == nil {
			v.reads = append(v.reads, nil)
		} else {
			v.reads = append(v.reads, v.newRead(u, at))
		}
	})
	for rd, p := range v.parts {
		var err error
		if p.layout, err = s.layoutOf(ctx, p.rule, p.wanted.span); err != nil {
			return nil, err
		}
		if reader.seesEarlierStepOf(p.rule) { // It has been judged in its turn.
			continue
		}
		if p.evidence, err = s.evidenceOn(ctx, p, rd.lens, complete); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// orLookback returns how far back a selector of some width reads.
func orLookback(width int64) int64 {
	if width == 0 {
		return engine.Lookback.Milliseconds()
	}
	return width
}

func (v *View) newRead(u *use, at site) *read {
	rd := &read{use: u, site: at, lens: v.lens, parts: make([]part, 0, len(u.rules))}
	rd.site.matchers, rd.path = nil, slices.Clone(at.path)
	rd.lens.Reading, _ = v.lens.Reading.For(at.matchers)
	if rd.lens.Reading != v.lens.Reading && at.isCompared() { // In absent(job:up > 0), dead targets must count as down.
		rd.lens.Reading.Kind = reading.Saved
	}
	if slices.ContainsFunc(at.path, function.AsksPresence.In) {
		rd.lens.MinCoverage, rd.lens.Gaps = 0, false
	}
	ends := at.ends()
	before, after := at.width()
	rd.lens.Reading = v.readingOf(rd, ends.End-ends.Start+before+after)
	ends.Start, ends.End = ends.Start+after, ends.End+after
	for i := 0; i < len(u.rules) && ends.Len() > 0; i++ {
		r := u.rules[i]
		p := part{rule: r, through: min(v.session.Watermark, v.reader.sees(r, v.grid.End)), stale: u.staleOf(r, v.reader)}
		p.wanted = wanted{interval: r.Interval, at: ends, width: before + after}
		from := ends.Start - p.wanted.width + 1
		if before == 0 {
			p.wanted.width, from = r.Interval, floor(min(ends.Start, r.steps.to, p.through), r.Interval)
		}
		p.wanted.span = span{from, min(ends.End, p.through)}.within(r.steps).steps(r.Interval)
		if isOver := before == 0 && ends.Start >= p.stale; !isOver && !p.wanted.empty() {
			rd.parts = append(rd.parts, p)
		}
	}
	return rd
}

// longestOneOff bounds the time whose steps are evaluated for one query alone. Summaries have about as much.
const longestOneOff = 3600_000

// readingOf returns the reading in which a selector gets the steps of so long a time.
func (v *View) readingOf(rd *read, width int64) reading.Reading {
	readsUp := func(r *Rule) bool { return r.Query != nil && r.Query.readsUp }
	switch r := rd.lens.Reading; {
	case width-(v.grid.End-v.grid.Start) > longestOneOff:
		return r.Lasting()
	case v.reader == nil && slices.ContainsFunc(rd.rules, readsUp):
		return r.OfUp()
	default:
		return r
	}
}

// isCompared reports whether a selector's values are, before its series are counted or asked for.
func (s site) isCompared() bool {
	for _, e := range slices.Backward(s.path) {
		if b, ok := e.(*parser.BinaryExpr); ok && b.Op.IsComparisonOperator() {
			return true
		} else if a, ok := e.(*parser.AggregateExpr); ok && a.Op == parser.COUNT || function.AsksPresence.In(e) {
			break
		}
	}
	return false
}

// staleOf returns the time at which a rule's last step no longer stands. After an edit, that is its successor's first.
func (u *use) staleOf(r, reader *Rule) int64 {
	if !r.ended() {
		return forever
	}
	next := r
	for _, other := range u.rules {
		succeeds := other.Name == r.Name && other.Sent == r.Sent && other.steps.from == r.steps.to+1
		if succeeds && (next == r || labels.Equal(other.Labels, r.Labels)) {
			next = other
		}
	}
	first := floor(r.steps.to, next.Interval) + next.Interval
	if reader.seesEarlierStepOf(next) { // A rule that keeps a value carries on from its last version.
		return first + 1
	}
	return first
}

func (v *View) parts(yield func(*read, *part) bool) {
	for _, rd := range v.reads {
		for i := 0; rd != nil && i < len(rd.parts); i++ {
			if !yield(rd, &rd.parts[i]) {
				return
			}
		}
	}
}

// Fill gets the values of the steps, and evaluates those that nobody has yet. Without allPoints, it may get only totals; see LackedPoints.
func (v *View) Fill(ctx context.Context, allPoints bool) error {
	var lacking []func(context.Context) error
	for rd, p := range v.parts {
		p.wanted.totals, p.wanted.gaps = !allPoints && rd.takesTotals(), rd.gaps(p)
		err := v.fill(ctx, rd, p, v.reader != nil)
		if errors.Is(err, errLacking) {
			lacking = append(lacking, func(ctx context.Context) error { return v.fill(ctx, rd, p, true) })
		} else if err != nil {
			return err
		}
	}
	return together(ctx, lacking)
}

// together does some jobs on half the cores. A panic in one goes on in the caller, whose query it ends.
func together(ctx context.Context, jobs []func(context.Context) error) error {
	if len(jobs) == 0 {
		return nil
	} else if len(jobs) == 1 {
		return jobs[0](ctx)
	}
	var panicked atomic.Pointer[string]
	group, own := errgroup.WithContext(ctx)
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for i := 0; i < len(jobs) && own.Err() == nil && panicked.Load() == nil; i++ {
		group.Go(func() error {
			defer func() {
				if value := recover(); value != nil {
					panicked.Store(new(fmt.Sprint(value)))
				}
			}()
			return jobs[i](own)
		})
	}
	err := group.Wait()
	if value := panicked.Load(); value != nil {
		panic(*value)
	}
	return cmp.Or(err, ctx.Err())
}

// Samples estimates how many the engine will read of a view that is filled. The view may be nil.
func (v *View) Samples() (n int64) {
	if v != nil {
		for _, p := range v.parts {
			for _, piece := range p.pieces {
				if p.wanted.takesTotalOf(piece.tile) {
					n += int64(len(piece.series))
				} else {
					n += int64(len(piece.series) * piece.steps.len())
				}
			}
		}
	}
	return n
}

func (v *View) fill(ctx context.Context, rd *read, p *part, mayEvaluate bool) (err error) {
	p.pieces = nil
	for _, b := range p.pinned {
		r := b.row
		if rd.isRange() {
			r = b.ownSteps
		}
		p.pieces, _ = r.collect(p.pieces, p.wanted.within(b.span), nil)
	}
	for _, steps := range p.evaluated {
		if p.pieces, err = v.fillSteps(ctx, rd, p, p.wanted.within(steps), mayEvaluate); err != nil {
			return err
		}
	}
	if p.evidence != nil || p.pinned != nil {
		slices.SortFunc(p.pieces, func(a, b piece) int { return int(a.time(a.steps.first()) - b.time(b.steps.first())) })
	}
	return nil
}

func (v *View) fillSteps(ctx context.Context, rd *read, p *part, w wanted, mayEvaluate bool) (pieces []piece, err error) {
	s, r := v.session, p.rule
	if w.to-w.from > TileSteps*r.Interval {
		w = w.within(span{s.firstWithResults(r), forever})
	}
	switch {
	case w.len() > maxSteps:
		return nil, meter.Exceeded("it reads %d steps of the recording rule %s, and the limit is %d; shorten its range", w.len(), r.Name, maxSteps)
	case v.reader.inCycleWith(r): // Its caller has the lock, and has evaluated all that it may see.
		pieces, _ = s.heldOf(r, false, Lens{}).row.collect(p.pieces, w, nil)
		return pieces, nil
	case r.ReadsItself():
		return s.fillCycle(ctx, p.pieces, r, w, mayEvaluate)
	case p.evidence == nil:
		return s.fill(ctx, p.pieces, s.heldOf(r, false, Lens{}), w, nil, mayEvaluate)
	}
	basis, varied := basisOf(p.evidence.Notes)
	varied, plain := w.split(varied)
	pieces = p.pieces
	for i := 0; i < len(plain) && err == nil; i++ {
		pieces, err = s.fill(ctx, pieces, s.heldOf(r, false, Lens{}), w.within(plain[i]), nil, mayEvaluate)
	}
	for i := 0; i < len(varied) && err == nil; i++ {
		pieces, err = s.fill(ctx, pieces, s.heldOf(r, true, rd.lens), w.within(varied[i]), basis, mayEvaluate)
	}
	return pieces, err
}

func (rd *read) isRange() bool {
	_, is := rd.whole.(*parser.MatrixSelector)
	return is
}

// Failure returns the error of a rule that fails at every step that a selector reads, unless a namesake does not.
func (v *View) Failure() error {
	for _, rd := range v.reads {
		if rd != nil && engine.MetricName(rd.use.matchers) != "" && !rd.sent {
			if err := rd.failure(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (rd *read) failure() (err error) {
	for _, p := range rd.parts {
		for i := 0; i < len(p.pieces) && !p.rule.Sent; i++ {
			sound := p.pieces[i].steps
			for n, steps := range p.pieces[i].notes {
				if n.Of(p.rule) && !steps.and(sound).empty() {
					sound, err = sound.without(steps), fmt.Errorf("the recording rule %s fails: %s", p.rule.Name, n.Text)
				}
			}
			if !sound.empty() {
				return nil
			}
		}
	}
	return err
}
