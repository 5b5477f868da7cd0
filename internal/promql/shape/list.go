package shape

import (
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
)

// A List is the labels of some series. The zero value is empty.
type List struct {
	common []labels.Label
	shapes []labels.Labels
	index  *index // or nil
}

func listOf(common []labels.Label, shapes []labels.Labels) List {
	return List{common: common, shapes: shapes}.indexed()
}

// NewList keeps the shapes, of which none may have a label that is named in common.
func NewList(common labels.Labels, shapes []labels.Labels) List {
	l := listOf(nil, shapes)
	common.Range(func(label labels.Label) { l.common = append(l.common, label) })
	return l
}

// Of returns a list that keeps whole labels, and so saves nothing.
func Of(series ...labels.Labels) List { return listOf(nil, series) }

// Len counts the series.
func (l List) Len() int { return len(l.shapes) }

// Common returns labels that every series has. The shapes may agree on more.
func (l List) Common() labels.Labels { return labels.New(l.common...) }

// CommonLabels is Common as a slice, which is shared.
func (l List) CommonLabels() []labels.Label { return slices.Clip(l.common) }

// Shapes returns each series' labels without the common ones. The slice is shared.
func (l List) Shapes() []labels.Labels { return slices.Clip(l.shapes) }

// Slice returns the list of the series from one place up to another.
func (l List) Slice(from, to int) List {
	if from == 0 {
		return List{l.common, l.shapes[:to], l.index}
	}
	return List{common: l.common, shapes: l.shapes[from:to]}
}

// Extends reports whether the list is known to begin with another. It may not be, if its common labels are fewer.
func (l List) Extends(o List) bool {
	return l.Len() >= o.Len() && slices.Equal(l.common, o.common) && slices.EqualFunc(l.shapes[:o.Len()], o.shapes, labels.Equal)
}

// After returns the list of some other series and then its own.
func (l List) After(series []labels.Labels) List {
	if len(series) == 0 {
		return l
	}
	var b labels.ScratchBuilder
	shapes := make([]labels.Labels, 0, len(series)+l.Len())
	for _, s := range series {
		if !Split(&b, s, l.common) {
			return Of(slices.Concat(series, l.All())...)
		}
		shapes = append(shapes, b.Labels())
	}
	return listOf(l.common, append(shapes, l.shapes...))
}

// Union returns the list, and then those series of another that it lacks. It reports false if one of those lacks a common label.
func (l List) Union(o List) (_ List, ok bool) {
	theirs := o.shapes
	if !slices.Equal(l.common, o.common) {
		var b labels.ScratchBuilder
		theirs = make([]labels.Labels, o.Len())
		for i := range theirs {
			if !Split(&b, o.At(i), l.common) {
				return List{}, false
			}
			theirs[i] = b.Labels()
		}
	}
	lacked := make(map[labels.Labels]bool, len(theirs))
	for _, shape := range theirs {
		lacked[shape] = true
	}
	for _, shape := range l.shapes {
		delete(lacked, shape)
	}
	more := slices.DeleteFunc(slices.Clone(theirs), func(shape labels.Labels) bool { return !lacked[shape] })
	return listOf(l.common, slices.Concat(l.shapes, more)), true
}

// Extended returns the list with more shapes at its end. Like append, it may be called only once for a list.
func (l List) Extended(shapes []labels.Labels) List {
	return List{l.common, append(l.shapes, shapes...), l.index}.indexed()
}

// With returns the list with one more common label, which none of its series has.
func (l List) With(label labels.Label) List {
	i, _ := slices.BinarySearchFunc(l.common, label, func(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) })
	return List{slices.Insert(slices.Clip(l.common), i, label), l.shapes, l.index}
}

// At returns all the labels of a series. It allocates them.
func (l List) At(i int) labels.Labels {
	if len(l.common) == 0 {
		return l.shapes[i]
	}
	b := builders.Get().(*labels.ScratchBuilder)
	defer builders.Put(b)
	return Join(b, l.shapes[i], l.common)
}

var builders = sync.Pool{New: func() any { return new(labels.ScratchBuilder) }}

// All returns all the labels of every series.
func (l List) All() []labels.Labels {
	all := make([]labels.Labels, l.Len())
	for i := range all {
		all[i] = l.At(i)
	}
	return all
}

// Open appends the matchers that are left for the shapes to pass. It reports false if the common labels fail one.
func (l List) Open(open, matchers []*labels.Matcher) (_ []*labels.Matcher, possible bool) {
	for _, m := range matchers {
		if i := slices.IndexFunc(l.common, func(c labels.Label) bool { return c.Name == m.Name }); i < 0 {
			open = append(open, m)
		} else if !m.Matches(l.common[i].Value) {
			return open, false
		}
	}
	return open, true
}

// Join returns the labels of a shape together with common ones, which are sorted by name.
func Join(b *labels.ScratchBuilder, shape labels.Labels, common []labels.Label) labels.Labels {
	b.Reset()
	shape.Range(func(l labels.Label) {
		for ; len(common) > 0 && common[0].Name < l.Name; common = common[1:] {
			b.Add(common[0].Name, common[0].Value)
		}
		b.Add(l.Name, l.Value)
	})
	for _, l := range common {
		b.Add(l.Name, l.Value)
	}
	return b.Labels()
}

// Split leaves in b the labels of a series that are not among common ones. It reports whether it has all of those.
func Split(b *labels.ScratchBuilder, series labels.Labels, common []labels.Label) (hasAll bool) {
	b.Reset()
	series.Range(func(l labels.Label) {
		if len(common) > 0 && common[0] == l {
			common = common[1:]
		} else {
			b.Add(l.Name, l.Value)
		}
	})
	return len(common) == 0
}
