package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
)

// One query of a rule's history has about so many points, and at most so many steps.
const queryPoints, querySteps = 1 << 20, 32 * TileSteps

// evaluateAll evaluates the steps at some times. It takes more at once while that is quick, and their results are few.
func (s *Session) evaluateAll(ctx context.Context, h *held, times []int64, basis Basis) error {
	for most := TileSteps; len(times) > 0; {
		if len(times) > fewSteps && s.exhausted() {
			return ErrFilling
		}
		some := times
		if recent, _ := slices.BinarySearch(times, s.Recent); recent > 0 {
			some = times[:recent]
		}
		g, began := firstGrid(some, h.rule.Interval, most), time.Now()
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
func (s *Session) evaluate(ctx context.Context, h *held, g engine.Grid, basis Basis) (points int, _ error) {
	r := h.rule
	var result *Result
	err := Fail(errors.New("each of its steps is a query of its own"))
	if g.Len() == 1 || !engine.DependsOnGrid(r.Query.Expr) {
		result, err = s.Source.Evaluate(ctx, r, g, h.lens)
	}
	if err == nil {
		result.Series, err = r.relabel(result.Series)
	}
	_, failed := errors.AsType[Failure](err)
	switch {
	case failed && g.Len() > 1:
		return s.evaluateHalves(ctx, h, g, basis)
	case failed:
		result = &Result{Notes: r.failure(err, g.Start)}
	case err != nil:
		return 0, err
	}
	return result.Series.TotalSamples(), s.keep(h, tilesOf(result.Series, r.relabelNotes(result.Notes), g, r.Interval, basis), result.Unsettled)
}

func (s *Session) evaluateHalves(ctx context.Context, h *held, g engine.Grid, basis Basis) (points int, _ error) {
	first, second := g, g
	first.End, second.Start = g.At(g.Len()/2-1), g.At(g.Len()/2)
	if _, err := s.evaluate(ctx, h, first, basis); err != nil {
		return 0, err
	}
	_, err := s.evaluate(ctx, h, second, basis)
	return queryPoints, err // It may have failed for its size.
}

func (r *Rule) failure(err error, step int64) []Noted {
	return []Noted{
		{Note{Kind: Failed, Text: err.Error(), Labels: r.labelled(labels.EmptyLabels()), hash: r.version}, step, step},
		{Note{Kind: unknown}, step, step},
	}
}

// labelled returns a result's labels with the rule's name and labels.
func (r *Rule) labelled(l labels.Labels) labels.Labels {
	b := labels.NewBuilder(l).Set(model.MetricNameLabel, r.Name)
	r.Labels.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
	return b.Labels()
}

// relabel makes the rule's series of its query's results. It fails if two become the same at one step.
func (r *Rule) relabel(results promql.Matrix) (promql.Matrix, error) {
	places, all := make(map[labels.Labels]int, len(results)), results[:0]
	for _, s := range results {
		s.Metric = r.labelled(s.Metric)
		place, seen := places[s.Metric]
		if !seen {
			places[s.Metric] = len(all)
			all = append(all, s)
		} else if !interleave(&all[place], s) {
			return nil, Fail(fmt.Errorf("two results become the same series, %s; keep a label that tells them apart", s.Metric))
		}
	}
	return all, nil
}

// interleave adds to a series the points of another, where it has none. It reports whether that was all of them.
func interleave(into *promql.Series, other promql.Series) (all bool) {
	has := map[int64]bool{}
	for _, p := range into.Floats {
		has[p.T] = true
	}
	for _, p := range into.Histograms {
		has[p.T] = true
	}
	floats := slices.DeleteFunc(slices.Clone(other.Floats), func(p promql.FPoint) bool { return has[p.T] })
	histograms := slices.DeleteFunc(slices.Clone(other.Histograms), func(p promql.HPoint) bool { return has[p.T] })
	into.Floats, into.Histograms = slices.Concat(into.Floats, floats), slices.Concat(into.Histograms, histograms)
	slices.SortFunc(into.Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
	slices.SortFunc(into.Histograms, func(a, b promql.HPoint) int { return cmp.Compare(a.T, b.T) })
	return len(floats)+len(histograms) == len(other.Floats)+len(other.Histograms)
}

// Complement returns some series with the points of others added, wherever they have none.
func Complement(series, others promql.Matrix) promql.Matrix {
	places := make(map[labels.Labels]int, len(series))
	for i, s := range series {
		places[s.Metric] = i
	}
	for _, s := range others {
		if place, seen := places[s.Metric]; seen {
			interleave(&series[place], s)
		} else {
			series = append(series, s)
		}
	}
	return series
}
