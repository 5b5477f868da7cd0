package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// An Index finds what is withheld of a series, without trying each of the thousands of groups of a dark region.
type Index struct {
	withheld []Withheld
	shapes   []Pattern        // one for each set of label names
	byHash   map[uint64][]int // places in withheld; nil if they are few
}

// NewIndex keeps the list, which must not change while the index is in use.
func NewIndex(withheld []Withheld) Index {
	const few = 16
	x := Index{withheld: withheld}
	if len(withheld) <= few {
		return x
	}
	x.byHash = make(map[uint64][]int, len(withheld))
	for i, w := range withheld {
		sameNames := func(p Pattern) bool {
			return slices.EqualFunc(p, w.Pattern, func(a, b labels.Label) bool { return a.Name == b.Name })
		}
		if !slices.ContainsFunc(x.shapes, sameNames) {
			x.shapes = append(x.shapes, w.Pattern)
		}
		hash := w.Pattern.hash()
		x.byHash[hash] = append(x.byHash[hash], i)
	}
	return x
}

// Len is the number of groups.
func (x Index) Len() int { return len(x.withheld) }

// Covering visits those that cover a series.
func (x Index) Covering(l labels.Labels, visit func(Withheld)) {
	for i := 0; x.byHash == nil && i < len(x.withheld); i++ {
		if x.withheld[i].Covers(l) {
			visit(x.withheld[i])
		}
	}
	for _, shape := range x.shapes {
		own := make(Pattern, 0, 16)
		for _, label := range shape {
			own = append(own, labels.Label{Name: label.Name, Value: l.Get(label.Name)})
		}
		for _, i := range x.byHash[own.hash()] {
			if x.withheld[i].Covers(l) {
				visit(x.withheld[i])
			}
		}
	}
}

// HasEmptyGroup reports whether some group has no producer left.
func (x Index) HasEmptyGroup() bool {
	return slices.ContainsFunc(x.withheld, func(w Withheld) bool { return w.Coverage == 0 })
}
