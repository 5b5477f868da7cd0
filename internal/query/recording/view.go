package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/window"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/sched/meter"
)

// A View is what one evaluation of a query reads of the rules. It is for one goroutine.
type View struct {
	session *Session
	query   *rulebook.Query
	reader  *rulebook.Rule // whose query it is; nil for a client's
	expr    parser.Expr
	grid    engine.Grid
	lens    Lens
	anew    bool    // see JudgeAnew
	reads   []*read // by the places of their uses; nil where the query has no use
	rawFrom int64   // of its other selectors

	fillPart func(*read, *part) error // for a view that is only judged, within the request that opened it

	sent      Sent
	sentLike  SentLike
	sentNotes []tile.Noted
	stretch   stretch
}

// A read is what one selector reads.
type read struct {
	*rulebook.Use
	rulebook.Site
	lens Lens
	// lately, unless it is zero, is the reading of the last longestOneOff, while the lens has one for the steps before.
	lately reading.Reading
	parts  []part
	sent   bool // samples have been sent that it may match

	sentUnder map[string]bool     // the names of its rules under which they have
	sure      map[markedName]bool // whether those of each that may be copies surely are
	originals []part              // its parts with the steps of a copyLag before, if it may find copies

	unrecorded   int64 // the first step that it would read but for a rule's delay; 0 if there is none
	lackedPoints bool
}

// A part is what it reads of one rule.
type part struct {
	rule   *rulebook.Rule
	wanted tile.Wanted
	layout
	lag      int64        // by how much each window is lengthened
	through  int64        // no later step is seen
	delayed  bool         // the later ones that it would read are not recorded yet
	stale    int64        // when the last step of a rule that has ended no longer stands
	evidence *Evidence    // nil if nothing is lacking
	pieces   []tile.Piece // once it is filled

	indexed   *coverage.Withheld // the first of the list in
	lastIndex coverage.Index
}

// maxSteps bounds those that one selector reads of one rule. It is four years at 15 s.
const maxSteps = 1 << 23

// Open works out which steps a query reads on a grid, and the evidence on them. expr is the query's, resolved.
// reader is the rule whose query it is, if any. complete says that none of the producers behind it lacks anything.
func (s *Session) Open(ctx context.Context, q *rulebook.Query, reader *rulebook.Rule, expr parser.Expr, g engine.Grid, lens Lens, complete bool) (*View, error) {
	v := &View{session: s, query: q, reader: reader, expr: expr, grid: g, lens: lens, rawFrom: tile.Forever}
	v.fillPart = func(rd *read, p *part) error { return v.fill(ctx, rd, p, true) }
	rulebook.EachSelector(expr, g, func(at rulebook.Site) {
		u := q.Uses[len(v.reads)]
		if u == nil || engine.MetricName(u.Matchers) == "" {
			before, _ := at.Width()
			v.rawFrom = min(v.rawFrom, at.Ends().Start-orLookback(before)+1)
		}
		if u == nil {
			v.reads = append(v.reads, nil)
		} else {
			v.reads = append(v.reads, v.newRead(u, at))
		}
	})
	for rd, p := range v.parts {
		if err := v.open(ctx, rd, p, complete); err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (v *View) open(ctx context.Context, rd *read, p *part, complete bool) (err error) {
	if p.layout, err = v.session.layoutOf(ctx, p.rule, p.wanted.Span); err != nil {
		return err
	}
	v.leaveOutExpired(rd, p)
	if !v.reader.SeesEarlierStepOf(p.rule) { // Or else it has been judged in its turn.
		p.evidence, err = v.session.evidenceOn(ctx, p, rd.lens, complete)
	}
	return err
}

// orLookback returns how far back a selector of some width reads.
func orLookback(width int64) int64 {
	if width == 0 {
		return engine.Lookback.Milliseconds()
	}
	return width
}

func (v *View) newRead(u *rulebook.Use, at rulebook.Site) *read {
	rd := &read{Use: u, Site: at, lens: v.lens}
	rd.Site.Matchers, rd.Path = nil, slices.Clone(at.Path)
	if kind := v.lens.Reading.Kind; kind != reading.Heard && kind != reading.Resumed {
		rd.lens.Reading, _ = v.lens.Reading.For(at.Matchers)
	}
	if rd.lens.Reading != v.lens.Reading && at.IsCompared() { // In absent(job:up > 0), dead targets must count as down.
		rd.lens.Reading.Kind = reading.Saved
	}
	if rd.asksPresence() {
		rd.lens.MinCoverage = 0
		rd.lens.Gaps = false
	}
	ends := at.Ends()
	before, after := at.Width()
	asked := rd.lens.Reading
	rd.lens.Reading = v.readingOf(rd, ends.End-ends.Start+before+after)
	if rd.lens.Reading != asked && slices.Contains(ofWhoIsAway, asked.Kind) {
		rd.lately = asked
	}
	rd.parts = v.partsOf(rd, 0)
	return rd
}

// partsOf returns the steps that a selector sees, and those of a lag before. A cycle has only the former of its own rules.
func (v *View) partsOf(rd *read, lag int64) []part {
	parts := make([]part, 0, len(rd.Rules))
	ends := rd.Ends()
	before, after := rd.Width()
	ends.Start += after
	ends.End += after
	for i := 0; i < len(rd.Rules) && ends.Len() > 0; i++ {
		r := rd.Rules[i]
		p := part{rule: r, through: min(v.session.Watermark, v.reader.Sees(r, v.grid.End)), stale: rd.StaleOf(r, v.reader)}
		if recorded := v.recordedOf(r); partial.Floor(recorded, r.Interval) < partial.Floor(min(ends.End, p.through), r.Interval) {
			p.through, p.delayed = recorded, true
			next := partial.Floor(recorded, r.Interval) + r.Interval
			rd.unrecorded = min(cmp.Or(rd.unrecorded, next), next)
		}
		if !v.reader.InCycleWith(r) {
			p.lag = lag
		}
		p.wanted = tile.Wanted{Interval: r.Interval, At: ends, Width: before + after + p.lag}
		from := ends.Start - p.wanted.Width + 1
		if before == 0 {
			p.wanted.Width, from = r.Interval+p.lag, partial.Floor(min(ends.Start-p.lag, r.Steps.To, p.through), r.Interval)
		}
		to := ends.End
		if r.Sent { // A sample is in the blocks of the steps on either side of it.
			from, to = from-r.Interval+1, to+r.Interval-1
		}
		p.wanted.Span = tile.Span{From: from, To: min(to, p.through)}.Within(r.Steps).Steps(r.Interval)
		if isOver := before == 0 && ends.Start >= p.stale; !isOver && !p.wanted.Empty() {
			parts = append(parts, p)
		}
	}
	return parts
}

// recordedOf returns the time up to which the view has a rule's steps. A rule waits for those that it reads, and so does pinning.
func (v *View) recordedOf(r *rulebook.Rule) int64 {
	if s := v.session; v.reader == nil && s.Pinning == nil {
		return r.Recorded(s.Taken, s.Watermark)
	}
	return tile.Forever
}

// Unrecorded returns the first step that the query would read if no rule had a delay, or 0. The view may be nil.
func (v *View) Unrecorded() (first int64) {
	for i := 0; v != nil && i < len(v.reads); i++ {
		if rd := v.reads[i]; rd != nil && rd.unrecorded != 0 {
			first = min(cmp.Or(first, rd.unrecorded), rd.unrecorded)
		}
	}
	return first
}

// longestOneOff bounds the time whose steps are evaluated for one query alone. Summaries have about as much.
const longestOneOff = 3600_000

// ofWhoIsAway are the readings that are about the hosts which are missing now. What has changed since those went lies in a long window's last steps.
var ofWhoIsAway = []reading.Kind{reading.Unreachable, reading.LeftOut, reading.Survivors}

// readingOf returns the reading in which a selector gets the steps of so long a time.
func (v *View) readingOf(rd *read, width int64) reading.Reading {
	readsUp := func(r *rulebook.Rule) bool { return r.Query != nil && r.Query.ReadsUp }
	switch r := rd.lens.Reading; {
	case width-(v.grid.End-v.grid.Start) > longestOneOff:
		return r.Lasting()
	case v.reader == nil && slices.ContainsFunc(rd.Rules, readsUp):
		return r.OfUp()
	default:
		return r
	}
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
		p.wanted.Totals, p.wanted.Gaps = !allPoints && rd.takesTotals(), rd.gaps(p)
		err := v.fill(ctx, rd, p, v.reader != nil)
		if errors.Is(err, errLacking) {
			lacking = append(lacking, func(ctx context.Context) error { return v.fill(ctx, rd, p, true) })
		} else if err != nil {
			return err
		}
	}
	if err := together(ctx, lacking); err != nil {
		return err
	}
	return v.fillOriginals(ctx)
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
				if p.wanted.TakesTotalOf(piece.Tile) {
					n += int64(len(piece.Series))
				} else {
					n += int64(len(piece.Series) * piece.Steps.Len())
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
		if inReading, differs := b.readings[v.lensOn(rd, p).Reading.Lasting().Kind]; differs {
			r = inReading
		} else if rd.isRange() {
			r = b.ownSteps
		}
		p.pieces, _ = r.Collect(p.pieces, p.wanted.Within(b.Span), nil)
	}
	for _, steps := range p.evaluated {
		if p.pieces, err = v.fillSteps(ctx, rd, p, p.wanted.Within(steps), mayEvaluate); err != nil {
			return err
		}
	}
	if p.evidence != nil || p.pinned != nil {
		slices.SortFunc(p.pieces, func(a, b tile.Piece) int { return int(a.Time(a.Steps.First()) - b.Time(b.Steps.First())) })
	}
	return v.checkLimits(p)
}

// lensOn returns the lens through which a selector sees a part. A cycle sees its own steps through one.
func (v *View) lensOn(rd *read, p *part) Lens {
	if v.reader.InCycleWith(p.rule) {
		return v.lens
	}
	return rd.lens
}

func (v *View) fillSteps(ctx context.Context, rd *read, p *part, w tile.Wanted, mayEvaluate bool) (pieces []tile.Piece, err error) {
	s := v.session
	r := p.rule
	if w.To-w.From > tile.Steps*r.Interval {
		w = w.Within(tile.Span{From: s.firstWithResults(r), To: tile.Forever})
	}
	switch {
	case w.Len() > maxSteps:
		return nil, meter.Exceeded("it reads %d steps of the recording rule %s, and the limit is %d; shorten its range", w.Len(), r.Name, maxSteps)
	case v.reader.InCycleWith(r): // Its caller has the lock, and has evaluated all that it may see.
		h := s.heldInCycle(r, cycleLens(v.lens))
		return h.fork.collect(p.pieces, r, h.row, w), nil
	case r.ReadsItself():
		return s.fillCycle(ctx, p.pieces, r, w, cycleLens(rd.lens), mayEvaluate)
	case rd.lately.Kind == reading.None:
		return v.fillThroughLens(ctx, rd, p, w, mayEvaluate)
	}
	lens, last := rd.lens, rd.lately.At-longestOneOff
	lens.Reading = rd.lately
	if pieces, err = v.fillThroughLens(ctx, rd, p, w.Within(tile.Span{From: -tile.Forever, To: last}), mayEvaluate); err != nil {
		return nil, err
	}
	return s.fill(ctx, pieces, s.heldOf(r, true, lens), w.Within(tile.Span{From: last + 1, To: tile.Forever}), nil, mayEvaluate)
}

// fillThroughLens takes the steps on which the evidence has no bearing from those that all readings share.
func (v *View) fillThroughLens(ctx context.Context, rd *read, p *part, w tile.Wanted, mayEvaluate bool) (pieces []tile.Piece, err error) {
	s, r := v.session, p.rule
	if p.evidence == nil {
		return s.fill(ctx, p.pieces, s.heldOf(r, false, Lens{}), w, nil, mayEvaluate)
	}
	basis, varied := tile.BasisOf(p.evidence.Notes)
	varied, plain := w.Split(varied)
	pieces = p.pieces
	for i := 0; i < len(plain) && err == nil; i++ {
		pieces, err = s.fill(ctx, pieces, s.heldOf(r, false, Lens{}), w.Within(plain[i]), nil, mayEvaluate)
	}
	for i := 0; i < len(varied) && err == nil; i++ {
		pieces, err = s.fill(ctx, pieces, s.heldOf(r, true, rd.lens), w.Within(varied[i]), basis, mayEvaluate)
	}
	return pieces, err
}

func (rd *read) isRange() bool {
	_, is := rd.Whole.(*parser.MatrixSelector)
	return is
}

func (rd *read) inSubquery() bool {
	return slices.ContainsFunc(rd.Path, func(n parser.Node) bool { _, is := n.(*parser.SubqueryExpr); return is })
}

func (rd *read) asksPresence() bool { return slices.ContainsFunc(rd.Path, function.AsksPresence.In) }

// Failure returns the error of a rule that fails at every step that a selector reads, unless a namesake does not.
func (v *View) Failure() error {
	for _, rd := range v.reads {
		if rd != nil && engine.MetricName(rd.Use.Matchers) != "" && !rd.sent {
			if err := v.failureOf(rd); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *View) failureOf(rd *read) (err error) {
	for _, p := range rd.parts {
		for i := 0; i < len(p.pieces) && !p.rule.Sent; i++ {
			sound := p.pieces[i].Steps
			for n, steps := range p.pieces[i].Notes {
				if p.rule.FailsIn(n) && !steps.And(sound).Empty() {
					_, text := v.Quote(n)
					sound = sound.Without(steps)
					err = fmt.Errorf("the recording rule %s fails: %s", p.rule.Name, text)
				}
			}
			if !sound.Empty() {
				return nil
			}
		}
	}
	return err
}

// takesTotals reports whether the engine is likely to be content with totals for a selector, wherever no window ends.
func (rd *read) takesTotals() bool {
	if len(rd.Path) == 0 || rd.sent || rd.Selector.Timestamp != nil {
		return false
	}
	call, isCall := rd.Path[len(rd.Path)-1].(*parser.Call)
	if width, _ := rd.Width(); !isCall || width < engine.LongWindow {
		return false
	}
	f := window.Functions[call.Func.Name]
	return f != nil && f.Needs&(window.Rising|window.Squares) == 0
}

// LackedPoints reports whether the engine has wanted the points of a thinned tile after all. Its result is then
// of no use, and the query is to be evaluated again on a view that is filled with all its points.
func (v *View) LackedPoints() bool {
	return v != nil && slices.ContainsFunc(v.reads, func(rd *read) bool { return rd != nil && rd.lackedPoints })
}
