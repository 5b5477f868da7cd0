package evaluate

import (
	"context"
	"errors"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/ruler/alert"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/refusal"
)

// Findings are what a review has found.
type Findings struct {
	Corrections []alert.Correction
	// Belated has the episodes that are over, and would have fired if none of their steps had been unknown.
	Belated []alert.Occurrence
	// Open says that an alert has been true for longer than the rule's state has counted. If it ends before it fires, only another review finds it.
	Open bool
}

// Review evaluates again the decided steps from a time on, as far as they are remembered.
func (e *Evaluator) Review(ctx context.Context, task *Task, s *alert.State, from int64) (found Findings, _ error) {
	patient := *e
	patient.options.Class = exact.Person // The present comes first.
	seen, err := patient.seeAgain(ctx, task, s, from)
	if seen != nil {
		found.Corrections, err = seen.corrections(ctx, s)
	}
	wasUnknown := slices.ContainsFunc(found.Corrections, func(c alert.Correction) bool { return c.Was == alert.Unknown })
	if err != nil {
		found = Findings{} // There is no answer to compare with.
	} else if wasUnknown && !task.Watch.AsksPresence() { // Whose fault a silence was is known only while it lasts.
		err = patient.replay(ctx, task, s, &found)
	}
	if refused, ok := errors.AsType[*refusal.Error](err); errors.Is(err, ErrNotYet) || ok && !refused.Final && refused.Reason != refusal.Incomplete {
		return Findings{}, err
	}
	return found, nil
}

// seeAgain returns nil if no step is remembered from that time on.
func (e *Evaluator) seeAgain(ctx context.Context, task *Task, s *alert.State, from int64) (*sight, error) {
	r := task.Rule
	g := engine.Grid{Start: r.Next(max(from-1, s.Since, s.Last-alert.RecheckFor)), End: s.Last, Step: r.Group.Interval}
	if g.Len() == 0 {
		return nil, nil
	}
	answer, seen, err := e.see(ctx, task, s, g, certificate.Auto)
	if err == nil && answer.Certificate.Watermark < certificate.Seconds(g.End) {
		return nil, ErrNotYet
	}
	return seen, err
}

// corrections compares the sight with what was decided. The second reading, which takes raw samples, can only
// take a correction back. So it is left out for the steps at which the first agrees with the decision.
func (v *sight) corrections(ctx context.Context, s *alert.State) ([]alert.Correction, error) {
	results := engine.ToMatrix(v.gone.Value)
	unknown := slices.Concat(v.gone.Withheld, v.gone.Unknown, v.gone.Undecided)
	suspected := s.Review(v.rule, v.grid, results, unknown)
	if len(suspected) == 0 {
		return nil, nil
	}
	steps := engine.Grid{Start: v.grid.End, End: v.grid.Start, Step: v.grid.Step}
	for _, c := range suspected {
		steps.Start = min(steps.Start, c.From)
		steps.End = max(steps.End, c.To)
	}
	disputed, err := v.disputed(ctx, steps)
	return s.Review(v.rule, v.grid, results, append(unknown, disputed...)), err
}
