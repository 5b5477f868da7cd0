package evaluate

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/ruler/alert"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/refusal"
)

// Review evaluates again the decided steps from a time on, as far as they are remembered.
func (e *Evaluator) Review(ctx context.Context, task *Task, s *alert.State, from int64) ([]alert.Correction, error) {
	r := task.Rule
	g := engine.Grid{Start: r.Next(max(from-1, s.Since, s.Last-alert.RecheckFor)), End: s.Last, Step: r.Group.Interval}
	if g.Len() == 0 {
		return nil, nil
	}
	patient := *e
	patient.options.Class = exact.Person // The present comes first.
	// What is unknown can only take a correction back.
	contradicts := func(value parser.Value) bool { return len(s.Review(r, g, engine.ToMatrix(value), nil)) > 0 }
	answer, seen, err := patient.see(ctx, &Task{Rule: r, Watch: task.Watch, needsGroups: contradicts}, s, g, certificate.Auto)
	if err == nil && answer.Certificate.Watermark < certificate.Seconds(g.End) {
		return nil, ErrNotYet
	}
	var found []alert.Correction
	if err == nil && !answer.Bare {
		found, err = seen.corrections(ctx, s)
	}
	if refused, ok := errors.AsType[*refusal.Error](err); ok && !refused.Final && refused.Reason != refusal.Incomplete {
		return nil, err
	} else if err != nil {
		return nil, nil // There is no answer to compare with.
	}
	return found, nil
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
