package shape

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Get returns the value of one of a series' labels, or "". Unlike At, it allocates nothing.
func (l List) Get(i int, name string) string {
	for _, label := range l.common {
		if label.Name == name {
			return label.Value
		}
	}
	return l.shapes[i].Get(name)
}

// IsCommon reports whether a label is among the common ones.
func (l List) IsCommon(name string) bool {
	return slices.ContainsFunc(l.common, func(label labels.Label) bool { return label.Name == name })
}
