package query

import (
	"context"
	"reflect"

	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
)

// maxRemarks is the number of the engine's annotations, of each kind, that Prometheus shows.
const maxRemarks = 10

// A remark is the engine's annotations on one step. One host's counter reset can put a histogram's
// buckets out of order for a moment, and a memo has to say so for as long as it shows that moment.
type remark struct {
	step  int64
	notes annotations.Annotations
}

// remarksByStep finds the steps that notes are about, which the engine gives for all of them at once.
// It finds none if some note is about the range as a whole.
func (a *attempt) remarksByStep(ctx context.Context, in engine.Input, notes annotations.Annotations) (remarks []remark, err error) {
	g := a.fresh
	if g.Len() == 1 {
		return []remark{{g.Start, notes}}, nil
	}
	for t := g.Start; t <= g.End && err == nil; t += g.Step {
		r := remark{step: t}
		if _, r.notes, err = engine.Eval(ctx, a.way.Split.Expr, engine.Grid{Start: t, End: t, Step: g.Step}, in); len(r.notes) > 0 {
			remarks = append(remarks, r)
		}
	}
	if len(remarksOn(remarks, g)) < len(notes) {
		return nil, err
	}
	return remarks, err
}

// remarksOn merges those on the steps of g.
func remarksOn(remarks []remark, g engine.Grid) (all annotations.Annotations) {
	for _, r := range remarks {
		if r.step >= g.Start && r.step <= g.End {
			for _, note := range r.notes {
				all.Add(copyOf(note))
			}
		}
	}
	return all
}

// copyOf keeps a note from being changed, as Prometheus does both to merge it and to print it.
func copyOf(note error) error {
	v := reflect.ValueOf(note)
	if v.Kind() != reflect.Pointer {
		return note
	}
	fresh := reflect.New(v.Type().Elem())
	fresh.Elem().Set(v.Elem())
	return fresh.Interface().(error)
}
