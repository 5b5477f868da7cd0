package whatif

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/wire/batch"
)

// A rule whose selectors all have offsets is decided by a query with shorter ones, at an earlier time; see [Watch.Shift].
// Its requests and answers have the times of the rule's own steps, and the query engine sees only the earlier ones.

func (r *Request) isShifted() bool { return r.Watch != nil && r.Watch.Shift != 0 }

// shifted returns the request as the query engine is to see it.
func (r Request) shifted() Request {
	if r.Watch != nil {
		r.Expr = r.Watch.text
	}
	if !r.isShifted() {
		return r
	}
	by := r.Watch.Shift
	r.Grid.Start -= by
	r.Grid.End -= by
	if needsGroups := r.NeedsGroups; needsGroups != nil {
		r.NeedsGroups = func(value parser.Value) bool { return needsGroups(valueLater(value, by)) }
	}
	for _, t := range []*int64{&r.Reading.At, &r.Reading.Then.From, &r.Reading.Then.To, &r.AwaitsSince} {
		if *t > 0 { // Or else it is not set.
			*t = max(1, *t-by)
		}
	}
	return r
}

// later moves every time in an answer. Its watermark is then the last step that is complete.
func (a *Answer) later(by int64) {
	a.Value = valueLater(a.Value, by)
	a.Certificate.Watermark += float64(by) / 1000
	for _, groups := range []*[]coverage.Withheld{&a.Withheld, &a.Undecided, &a.Unknown} {
		*groups = slices.Clone(*groups)
		for i := range *groups {
			(*groups)[i].From += by
			(*groups)[i].To += by
		}
	}
	away := make([]reading.Lack, len(a.Away))
	for i, lack := range a.Away {
		lack.Since += by
		away[i] = lack
	}
	a.Away = away
	if a.Late != nil {
		a.Late = &batch.Span{From: a.Late.From + by, To: a.Late.To + by}
	}
	for i := range a.Reached {
		a.Reached[i] += by
	}
	if a.LostUntil != 0 {
		a.LostUntil += by
	}
	if unscathed := a.Unscathed; unscathed != nil {
		a.Unscathed = func(result labels.Labels, step int64) bool { return unscathed(result, step-by) }
	}
}

func valueLater(value parser.Value, by int64) parser.Value {
	switch v := value.(type) {
	case promql.Scalar:
		v.T += by
		return v
	case promql.Vector:
		v = slices.Clone(v)
		for i := range v {
			v[i].T += by
		}
		return v
	case promql.Matrix:
		v = slices.Clone(v)
		for i := range v {
			s := &v[i]
			s.Floats, s.Histograms = slices.Clone(s.Floats), slices.Clone(s.Histograms)
			for j := range s.Floats {
				s.Floats[j].T += by
			}
			for j := range s.Histograms {
				s.Histograms[j].T += by
			}
		}
		return v
	}
	return value
}
