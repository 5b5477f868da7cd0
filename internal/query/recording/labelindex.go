package recording

import (
	"iter"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// A labelIndex finds the things whose labels agree with a series'. Those are the same in each label that both have, but for the name.
type labelIndex[T any] struct{ shapes []*shape[T] }

// A shape is the things that have the same names of labels.
type shape[T any] struct {
	names    []string
	all      []T
	labelsOf func(T) labels.Labels
	values   map[string]map[string]*alike[T] // for some of the names, the things by the labels that they have of those
}

// alike are things that have the same values in some labels.
type alike[T any] struct {
	all   []T
	sight sight // of results; nil until it is needed
}

func newLabelIndex[T any](all []T, labelsOf func(T) labels.Labels) *labelIndex[T] {
	index := new(labelIndex[T])
	byNames := map[string]*shape[T]{}
	for _, one := range all {
		names := namesOf(labelsOf(one))
		key := strings.Join(names, "\xff")
		if byNames[key] == nil {
			byNames[key] = &shape[T]{names: names, labelsOf: labelsOf, values: map[string]map[string]*alike[T]{}}
			index.shapes = append(index.shapes, byNames[key])
		}
		byNames[key].all = append(byNames[key].all, one)
	}
	return index
}

func (index *labelIndex[T]) agreeing(series labels.Labels) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, s := range index.shapes {
			found := s.agreeing(series)
			for i := 0; found != nil && i < len(found.all); i++ {
				if !yield(found.all[i]) {
					return
				}
			}
		}
	}
}

// agreeing may return nil.
func (s *shape[T]) agreeing(series labels.Labels) *alike[T] {
	shared := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return !series.Has(name) })
	key := strings.Join(shared, "\xff")
	if s.values[key] == nil {
		byValues := map[string]*alike[T]{}
		for _, one := range s.all {
			values := string(s.labelsOf(one).BytesWithLabels(nil, shared...))
			if byValues[values] == nil {
				byValues[values] = new(alike[T])
			}
			byValues[values].all = append(byValues[values].all, one)
		}
		s.values[key] = byValues
	}
	return s.values[key][string(series.BytesWithLabels(nil, shared...))]
}
