package whatif

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/coverage"
)

// Where Vouch cannot know whether sent series are copies, a reading is evaluated both ways.
// A result that only one of them has is undecided.

// An outcome is a result at a step.
type outcome struct {
	step   int64
	series string
}

func outcomeOf(s promql.Sample) outcome { return outcome{s.T, string(s.Metric.Bytes(nil))} }

// samplesOf takes the results of a query apart. A scalar has none, since it is always there.
func samplesOf(value parser.Value) (all promql.Vector) {
	for _, s := range engine.ToMatrix(value) {
		for _, p := range s.Floats {
			all = append(all, promql.Sample{Metric: s.Metric, T: p.T, F: p.F})
		}
		for _, p := range s.Histograms {
			all = append(all, promql.Sample{Metric: s.Metric, T: p.T, H: p.H})
		}
	}
	return all
}

// valueOf puts them together again.
func valueOf(samples promql.Vector, g engine.Grid) parser.Value {
	if g.Step == 0 {
		return samples
	}
	slices.SortFunc(samples, func(a, b promql.Sample) int { return cmp.Or(labels.Compare(a.Metric, b.Metric), cmp.Compare(a.T, b.T)) })
	var m promql.Matrix
	for _, s := range samples {
		if len(m) == 0 || !labels.Equal(m[len(m)-1].Metric, s.Metric) {
			m = append(m, promql.Series{Metric: s.Metric})
		}
		appendSample(&m[len(m)-1], s)
	}
	return m
}

func appendSample(series *promql.Series, s promql.Sample) {
	if s.H == nil {
		series.Floats = append(series.Floats, promql.FPoint{T: s.T, F: s.F})
	} else {
		series.Histograms = append(series.Histograms, promql.HPoint{T: s.T, H: s.H})
	}
}

// except returns the samples of which others have no like.
func except(samples, others promql.Vector) promql.Vector {
	has := make(map[outcome]bool, len(others))
	for _, s := range others {
		has[outcomeOf(s)] = true
	}
	return slices.DeleteFunc(slices.Clone(samples), func(s promql.Sample) bool { return has[outcomeOf(s)] })
}

func (a *Answer) leaveUndecided(samples promql.Vector) {
	for _, s := range samples {
		w := coverage.Withheld{From: s.T, To: s.T, Bare: s.Metric.IsEmpty()}
		s.Metric.Range(func(l labels.Label) { w.Pattern = append(w.Pattern, l) })
		a.Undecided = append(a.Undecided, w)
	}
}

// weighDoubted is for an answer that leaves out sent series which may be copies. They may also be of other hosts.
func (e *Engine) weighDoubted(ctx context.Context, req Request, without *Answer) (*Answer, error) {
	with, err := e.evaluate(ctx, req, without.complete, true)
	if _, isScalar := without.Value.(promql.Scalar); isScalar || query.Failed(err) { // A join that meets both makes sense only without them.
		return without, nil
	} else if err != nil {
		return with, err
	}
	ours := samplesOf(without.Value)
	all := samplesOf(with.Value)
	more := except(all, ours)
	with.Value = valueOf(slices.Concat(ours, more), req.Grid)
	with.Undecided = append(with.Undecided, without.Undecided...)
	with.Certificate.Watermark = min(with.Certificate.Watermark, without.Certificate.Watermark)
	with.leaveUndecided(except(ours, all))
	// A result that has a sender's mark is of that sender's series alone, and is true of them, copies or not.
	with.leaveUndecided(slices.DeleteFunc(more, func(s promql.Sample) bool {
		return slices.ContainsFunc(without.Doubted, func(mark labels.Labels) bool { return hasMark(s.Metric, mark) })
	}))
	return with, nil
}

func hasMark(series, mark labels.Labels) bool {
	has := !mark.IsEmpty()
	mark.Range(func(l labels.Label) { has = has && series.Get(l.Name) == l.Value })
	return has
}
