package shape

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// A Checker tests lists that have been decoded. It reads an array of shapes once, however many hosts share it. The zero value is ready.
type Checker struct{ known map[sharedArray]*labelNames }

type sharedArray struct {
	first *labels.Labels
	count int
}

// labelNames are those of some shapes.
type labelNames struct {
	all                 map[string]bool
	anyEmpty, anyDouble bool
}

// IsValid reports whether each series has some label, and none twice.
func (c *Checker) IsValid(l List) bool {
	if l.Len() == 0 {
		return true
	}
	key := sharedArray{&l.shapes[0], l.Len()}
	names := c.known[key]
	if names == nil {
		names = namesOf(l.shapes)
		if c.known == nil {
			c.known = map[sharedArray]*labelNames{}
		}
		c.known[key] = names
	}
	_, twice := l.Common().HasDuplicateLabelNames()
	lacksLabels := names.anyEmpty && len(l.common) == 0
	if twice || names.anyDouble || lacksLabels {
		return false
	}
	return !slices.ContainsFunc(l.common, func(common labels.Label) bool { return names.all[common.Name] })
}

func namesOf(shapes []labels.Labels) *labelNames {
	names := &labelNames{all: map[string]bool{}}
	for _, s := range shapes {
		_, twice := s.HasDuplicateLabelNames()
		names.anyDouble = names.anyDouble || twice
		names.anyEmpty = names.anyEmpty || s.IsEmpty()
		s.Range(func(l labels.Label) { names.all[l.Name] = true })
	}
	return names
}
