package feeds

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
)

// mostValues is how many values of one label a producer is filed under. One that has more is tried with every selector on that label.
const mostValues = 256

// postings are the producers by the values that their series have for one label, with "" for a series that lacks it.
// A producer may also be under a value that it no longer has. Each list of producers is sorted.
type postings struct {
	label   string
	byValue map[string][]int32
	many    []int32 // the producers that have more than mostValues
	values  []int16 // by producer: how many it has been filed under
	refiled int     // times that a producer has begun anew, and so may have left values behind
}

// newPostings files the producers' lists.
func newPostings(label string, lists []*seriesList) *postings {
	type array struct {
		first  *labels.Labels
		length int
	}
	p := &postings{label: label, byValue: map[string][]int32{}}
	read := map[array][]string{} // Hosts of one kind share their array of shapes.
	for producer, list := range lists {
		if list == nil || list.names.Len() == 0 { // Under churn, most have gone.
			continue
		}
		shapes := array{&list.names.Shapes()[0], list.names.Len()}
		values := read[shapes]
		if list.names.IsCommon(label) {
			values = valuesOf(list.names, label)
		} else if values == nil {
			values = valuesOf(list.names, label)
			read[shapes] = values
		}
		p.add(int32(producer), values)
	}
	return p
}

// valuesOf returns those that a list's series have for a label. It stops at one more than mostValues.
func valuesOf(list shape.List, label string) (values []string) {
	if list.Len() > 0 && list.IsCommon(label) {
		return []string{list.Get(0, label)}
	}
	last := ""
	for i, own := range list.Shapes() {
		value := own.Get(label)
		if i > 0 && value == last { // Neighbours mostly agree.
			continue
		}
		last = value
		if at, found := slices.BinarySearch(values, value); !found {
			values = slices.Insert(values, at, value)
		}
		if len(values) > mostValues {
			break
		}
	}
	return values
}

// add files a producer under some more values.
func (p *postings) add(producer int32, values []string) {
	p.values = append(p.values, make([]int16, max(0, int(producer)+1-len(p.values)))...)
	count := &p.values[producer]
	if len(values) > mostValues {
		*count = mostValues + 1
	}
	for i := 0; i < len(values) && *count <= mostValues; i++ {
		filed := p.byValue[values[i]]
		if at, found := slices.BinarySearch(filed, producer); !found {
			p.byValue[values[i]] = slices.Insert(filed, at, producer)
			*count++
		}
	}
	if at, found := slices.BinarySearch(p.many, producer); *count > mostValues && !found {
		p.many = slices.Insert(p.many, at, producer)
	}
}

// restart comes before a producer's series are filed anew.
func (p *postings) restart(producer int32) {
	if int(producer) < len(p.values) {
		p.values[producer] = 0
		p.refiled++
	}
}

// passing returns lists that together have at least the producers of which some series passes a matcher on the label.
// demanded has the only values that do, or is nil if each must be tried.
func (p *postings) passing(m *labels.Matcher, demanded []string) (lists [][]int32, size int) {
	lists = append(lists, p.many)
	for _, value := range demanded {
		lists = append(lists, p.byValue[value])
	}
	if demanded == nil {
		for value, filed := range p.byValue {
			if m.Matches(value) {
				lists = append(lists, filed)
			}
		}
	}
	for _, filed := range lists {
		size += len(filed)
	}
	return lists, size
}
