package recording

import (
	"cmp"
	"context"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// Rules that read one another are evaluated as Prometheus evaluates a group: a step at a time, in the order of their files.
// So each sees the same step of those before it, and the step before of itself and the rest.

// fillCycle is fill for a rule in a cycle. The lock and the turn of its first member stand for those of all.
func (s *Session) fillCycle(ctx context.Context, pieces []tile.Piece, r *rulebook.Rule, w tile.Wanted, mayEvaluate bool) ([]tile.Piece, error) {
	var members []*held
	for _, member := range r.Cycle {
		members = append(members, s.heldOf(member, false, Lens{}))
	}
	members[0].mu.Lock()
	defer members[0].mu.Unlock()
	due := s.dueSteps(members, w.To)
	if len(due) > 0 && !mayEvaluate {
		return nil, errLacking
	} else if len(due) > 0 {
		done, err := s.takeTurn(ctx, members[0], len(due))
		if err != nil {
			return nil, err
		}
		defer done()
		if err := s.evaluateInTurn(ctx, members, s.dueSteps(members, w.To)); err != nil {
			return nil, err
		}
	}
	pieces, _ = members[r.Order].row.Collect(pieces, w, nil)
	return pieces, nil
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
		r := h.rule
		steps := r.Steps.Within(tile.Span{From: max(s.State.Terms[r.Term].Through()+1, s.Horizon, s.firstWithResults(r)), To: through})
		w := tile.Wanted{Span: steps.Steps(r.Interval), Interval: r.Interval}
		h.shelf.noteRead(w)
		_, lacking := h.row.Collect(nil, w, nil)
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
		if _, err := s.evaluate(ctx, step.held, engine.Grid{Start: step.time, End: step.time, Step: step.rule.Interval}, nil); err != nil {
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
