package evaluate

import (
	"context"
	"slices"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/decide"
)

// replay decides the remembered steps again, for the series that have turned out true where they were unknown.
func (e *Evaluator) replay(ctx context.Context, task *Task, decided *alert.State, found *Findings) error {
	seen, err := e.seeAgain(ctx, task, decided, 0)
	if seen == nil {
		return err
	}
	var corrected decide.Set
	for _, c := range found.Corrections {
		if c.Was == alert.Unknown {
			corrected.Add(c.Series)
		}
	}
	r := task.Rule
	s := &alert.State{Last: seen.grid.Start - r.Group.Interval}
	for i := range seen.views {
		seen.views[i].Narrow(corrected)
		at, err := seen.observation(ctx, i, s)
		if err != nil {
			return err
		}
		for _, result := range at.True {
			if result.Partial != nil { // Nobody is paged for the past on an estimate.
				at.Unknown.Add(result.Metric)
			}
		}
		at.True = slices.DeleteFunc(at.True, func(r decide.Result) bool { return r.Partial != nil })
		d := alert.Decision{Rule: r.ID, After: s.Last, Step: seen.grid.At(i), StalenessBound: e.stalenessBound(seen.gone)}
		if err := e.Observe(ctx, r, s, at, &d); err != nil {
			return err
		}
		var ended []alert.Occurrence
		s, ended = s.Replay(r, &d)
		found.Belated = append(found.Belated, ended...)
	}
	countsFrom := map[string]int64{}
	for _, a := range s.Alerts {
		countsFrom[a.Key()] = a.ActiveAt + a.Paused
	}
	for _, a := range decided.Alerts {
		if a.FiredAt != 0 || a.ActiveAt+a.Paused <= countsFrom[a.Key()] {
			delete(countsFrom, a.Key())
		}
	}
	found.Open = len(countsFrom) > 0
	return nil
}
