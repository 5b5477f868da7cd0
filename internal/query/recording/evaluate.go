package recording

import (
	"context"
	"errors"
	"slices"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/tile"
)

// One query of a rule's history has about so many points, and at most so many steps.
const queryPoints, querySteps = 1 << 20, 32 * tile.Steps

// evaluateAll evaluates the steps at some times. It takes more at once while that is quick, and their results are few.
func (s *Session) evaluateAll(ctx context.Context, h *held, times []int64, basis tile.Basis) error {
	for most := tile.Steps; len(times) > 0; {
		if len(times) > fewSteps && s.exhausted() {
			return ErrFilling
		}
		some := times
		if recent, _ := slices.BinarySearch(times, s.Recent); recent > 0 {
			some = times[:recent]
		}
		g := tile.FirstGrid(some, h.rule.Interval, most)
		began := time.Now()
		points, err := s.evaluate(ctx, h, g, basis)
		if err != nil {
			return err
		}
		if points < queryPoints/4 && time.Since(began) < time.Second/2 {
			most = min(4*most, querySteps)
		}
		done, _ := slices.BinarySearch(times, g.End+1)
		times = times[done:]
	}
	return nil
}

// exhausted reports whether the session has done its share. One that has left nothing for the next has not.
func (s *Session) exhausted() bool {
	made := s.made.Load()
	return made > s.Cache.limit/2 || made > 0 && time.Now().After(s.Deadline)
}

// evaluate makes tiles of g's steps. A failure costs only the steps at which it happens, as in Prometheus.
func (s *Session) evaluate(ctx context.Context, h *held, g engine.Grid, basis tile.Basis) (points int, _ error) {
	r := h.rule
	lens := h.lens
	if r.ReadsItself() {
		lens.Reading = lens.Reading.About(g.End)
	}
	var result *Result
	err := Fail(errors.New("each of its steps is a query of its own"))
	if g.Len() == 1 || !engine.DependsOnGrid(r.Query.Expr) {
		result, err = s.Source.Evaluate(ctx, r, g, lens)
	}
	if err == nil {
		if result.Series, err = r.Relabel(result.Series); err != nil {
			err = Fail(err)
		} else {
			err = s.takeImported(ctx, r, g, result.Series)
		}
	}
	failure, failed := errors.AsType[Failure](err)
	switch {
	case failed && g.Len() > 1:
		return s.evaluateHalves(ctx, h, g, basis)
	case failed:
		result = &Result{Notes: r.Failure(err, g.Start)}
		for i := range result.Notes {
			result.Notes[i].OverLimit = failure.overLimit && r.FailsIn(result.Notes[i].Note)
		}
	case err != nil:
		return 0, err
	}
	return result.Series.TotalSamples(), s.keep(h, tile.Cut(result.Series, r.RelabelNotes(result.Notes), g, r.Interval, basis), result.Unsettled)
}

func (s *Session) evaluateHalves(ctx context.Context, h *held, g engine.Grid, basis tile.Basis) (points int, _ error) {
	first, second := g, g
	first.End, second.Start = g.At(g.Len()/2-1), g.At(g.Len()/2)
	if _, err := s.evaluate(ctx, h, first, basis); err != nil {
		return 0, err
	}
	_, err := s.evaluate(ctx, h, second, basis)
	return queryPoints, err // It may have failed for its size.
}
