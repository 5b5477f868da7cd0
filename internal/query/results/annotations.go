package results

import (
	"reflect"

	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
)

// A StepAnnotations is the engine's annotations on one step. One host's counter reset can put a histogram's
// buckets out of order for a moment, and a results cache has to say so for as long as it shows that moment.
type StepAnnotations struct {
	Step        int64
	Annotations annotations.Annotations
}

func (a StepAnnotations) isOn(g engine.Grid) bool { return g.Start <= a.Step && a.Step <= g.End }

// AnnotationsByStep finds the steps that annotations are about, which the engine gives for all of g at once.
// It finds none if some annotation is about the range as a whole.
func AnnotationsByStep(g engine.Grid, all annotations.Annotations, evaluate func(engine.Grid) (annotations.Annotations, error)) (byStep []StepAnnotations, _ error) {
	if g.Len() == 1 {
		return []StepAnnotations{{g.Start, all}}, nil
	}
	for t := g.Start; t <= g.End; t += g.Step {
		own, err := evaluate(engine.Grid{Start: t, End: t, Step: g.Step})
		if err != nil {
			return nil, err
		} else if len(own) > 0 {
			byStep = append(byStep, StepAnnotations{t, own})
		}
	}
	if len(annotationsOn(byStep, g)) < len(all) {
		return nil, nil
	}
	return byStep, nil
}

// annotationsOn merges those on the steps of g.
func annotationsOn(annotated []StepAnnotations, g engine.Grid) (all annotations.Annotations) {
	for _, r := range annotated {
		if r.isOn(g) {
			for _, note := range r.Annotations {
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
