package recording

import (
	"cmp"
	"context"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// Rules that read one another are evaluated as Prometheus evaluates a group: a step at a time, in the order of their files.
// So each sees the same step of those before it, and the step before of itself and the rest.

// What a reading makes of a step is carried to all later ones. So a cycle has steps of its own in each reading, from the
// first at which any of its producers lacks something. The basis of each is all that was lacking up to it.

// cycleLens returns the lens whose steps of a cycle a selector gets. A kind that is about one step is about each in its turn,
// so the steps can be kept.
func cycleLens(of Lens) Lens {
	if of.Reading.Kind == reading.Survivors || of.Reading.Kind == reading.Resumed { // Which hosts that counts depends on the query.
		of.Reading = of.Reading.Lasting()
	}
	return Lens{Reading: reading.Reading{Kind: of.Reading.Kind}}
}

// A fork is where a cycle's steps in a reading leave the plain ones.
type fork struct {
	from  int64
	basis tile.Basis
	plain []tile.Row // of each member
}

// fillCycle is fill for a rule in a cycle.
func (s *Session) fillCycle(ctx context.Context, pieces []tile.Piece, r *rulebook.Rule, w tile.Wanted, lens Lens, mayEvaluate bool) ([]tile.Piece, error) {
	f, err := s.forkOf(ctx, r, w.To, lens)
	if err != nil {
		return nil, err
	}
	if f.plain, err = s.advance(ctx, r, Lens{}, fork{from: -tile.Forever}, min(w.To, f.from-1), mayEvaluate); err != nil {
		return nil, err
	}
	rows := f.plain
	if f.from <= w.To {
		if rows, err = s.advance(ctx, r, lens, f, w.To, mayEvaluate); err != nil {
			return nil, err
		}
	}
	return f.collect(pieces, r, rows[r.Order], w), nil
}

// forkOf returns that of a cycle's steps up to a time, without the plain ones.
func (s *Session) forkOf(ctx context.Context, r *rulebook.Rule, through int64, lens Lens) (fork, error) {
	f := fork{from: tile.Forever}
	if lens == (Lens{}) {
		return f, nil
	}
	carried, err := s.carriedAbsent(ctx, r)
	if err != nil {
		return f, err
	}
	var causes []tile.Noted
	for _, member := range r.Cycle {
		steps := s.unpinned(member, through)
		if steps.Empty() {
			continue
		}
		if carried != nil {
			causes = append(causes, tile.Noted{Note: carriedCause, From: -tile.Forever, To: tile.Forever})
			f.from = min(f.from, steps.From)
		}
		e, err := s.Source.Judge(ctx, member, engine.Grid{Start: steps.From, End: steps.To, Step: member.Interval}, Lens{Reading: reading.Reading{Kind: reading.Saved}})
		if err != nil {
			return f, err
		}
		for _, n := range e.Notes {
			if n.Kind == tile.Cause {
				n.To = tile.Forever
				causes = append(causes, n)
				f.from = min(f.from, max(n.From, steps.From))
			}
		}
	}
	f.basis, _ = tile.BasisOf(tile.JoinNotes(causes, r.Interval))
	return f, nil
}

// collect appends some steps of a member, given its row after the fork.
func (f fork) collect(pieces []tile.Piece, r *rulebook.Rule, after tile.Row, w tile.Wanted) []tile.Piece {
	if f.plain != nil && w.From < f.from {
		pieces, _ = f.plain[r.Order].Collect(pieces, w.Within(tile.Span{From: -tile.Forever, To: f.from - 1}), nil)
	}
	if f.from <= w.To {
		pieces, _ = after.Collect(pieces, f.after(w), f.basis)
	}
	return pieces
}

func (f fork) after(w tile.Wanted) tile.Wanted {
	return w.Within(tile.Span{From: f.from, To: tile.Forever})
}

// advance returns the rows of a cycle's members, with all steps from a fork up to a time. The lock and the turn of its first member stand for those of all.
func (s *Session) advance(ctx context.Context, r *rulebook.Rule, lens Lens, f fork, through int64, mayEvaluate bool) (rows []tile.Row, _ error) {
	var members []*held
	for _, member := range r.Cycle {
		members = append(members, s.heldInCycle(member, lens))
	}
	members[0].mu.Lock()
	defer members[0].mu.Unlock()
	for _, h := range members {
		h.fork = f
	}
	due := s.dueSteps(members, through)
	if len(due) > 0 && !mayEvaluate {
		return nil, errLacking
	} else if len(due) > 0 {
		done, err := s.takeTurn(ctx, members[0], len(due))
		if err != nil {
			return nil, err
		}
		defer done()
		if err := s.evaluateInTurn(ctx, members, s.dueSteps(members, through)); err != nil {
			return nil, err
		}
	}
	for _, h := range members {
		rows = append(rows, h.row)
	}
	return rows, nil
}

func (s *Session) heldInCycle(r *rulebook.Rule, lens Lens) *held {
	return s.heldOf(r, lens != Lens{}, lens)
}

// unpinned returns the steps of a member, up to a time, that are evaluated.
func (s *Session) unpinned(r *rulebook.Rule, through int64) tile.Span {
	return r.Steps.Within(tile.Span{From: max(s.State.Terms[r.Term].Through()+1, s.Horizon, s.firstWithResults(r)), To: through}).Steps(r.Interval)
}

// A dueStep is one that a member of a cycle lacks.
type dueStep struct {
	*held
	time int64
}

// dueSteps returns all up to a time, in the order in which they are to be evaluated.
func (s *Session) dueSteps(members []*held, through int64) (due []dueStep) {
	for _, h := range members {
		s.look(h)
		w := h.fork.after(tile.Wanted{Span: s.unpinned(h.rule, through), Interval: h.rule.Interval})
		h.shelf.noteRead(w)
		_, lacking := h.row.Collect(nil, w, h.fork.basis)
		for _, time := range lacking {
			due = append(due, dueStep{h, time})
		}
	}
	slices.SortStableFunc(due, func(a, b dueStep) int { return cmp.Compare(a.time, b.time) })
	return due
}

func (s *Session) evaluateInTurn(ctx context.Context, members []*held, due []dueStep) error {
	for i, step := range due {
		if len(due)-i > fewSteps*len(members) && s.exhausted() {
			return ErrFilling
		}
		if _, err := s.evaluate(ctx, step.held, engine.Grid{Start: step.time, End: step.time, Step: step.rule.Interval}, step.fork.basis); err != nil {
			return err
		}
		if step.diverged { // The step may be right only for this session, and all later ones follow from it.
			for _, h := range members {
				h.shelf = nil
			}
		}
	}
	return nil
}
