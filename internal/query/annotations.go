package query

import (
	"context"
	"reflect"

	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
)

// maxAnnotations is the number of the engine's annotations, of each kind, that Prometheus shows.
const maxAnnotations = 10

// A stepAnnotations is the engine's annotations on one step. One host's counter reset can put a histogram's
// buckets out of order for a moment, and a results cache has to say so for as long as it shows that moment.
type stepAnnotations struct {
	step  int64
	annos annotations.Annotations
}

// annotationsByStep finds the steps that notes are about, which the engine gives for all of them at once.
// It finds none if some note is about the range as a whole.
func (a *attempt) annotationsByStep(ctx context.Context, in engine.Input, annos annotations.Annotations) (annotated []stepAnnotations, err error) {
	g := a.fresh
	if g.Len() == 1 {
		return []stepAnnotations{{g.Start, annos}}, nil
	}
	for t := g.Start; t <= g.End && err == nil; t += g.Step {
		r := stepAnnotations{step: t}
		if _, r.annos, err = engine.Eval(ctx, a.variant.Split.Expr, engine.Grid{Start: t, End: t, Step: g.Step}, in); len(r.annos) > 0 {
			annotated = append(annotated, r)
		}
	}
	if len(annotationsOn(annotated, g)) < len(annos) {
		return nil, err
	}
	return annotated, err
}

// annotationsOn merges those on the steps of g.
func annotationsOn(annotated []stepAnnotations, g engine.Grid) (all annotations.Annotations) {
	for _, r := range annotated {
		if r.step >= g.Start && r.step <= g.End {
			for _, note := range r.annos {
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
