package program

import "github.com/prometheus/prometheus/model/labels"

// A numbering gives each set of labels the next number.
type numbering struct {
	labels  []labels.Labels
	numbers map[labels.Labels]int32
}

func (n *numbering) of(l labels.Labels) int32 {
	number, known := n.numbers[l]
	if !known {
		if n.numbers == nil {
			n.numbers = map[labels.Labels]int32{}
		}
		number = int32(len(n.labels))
		n.numbers[l] = number
		n.labels = append(n.labels, l)
	}
	return number
}

func (n *numbering) ofEach(all []labels.Labels, part func(labels.Labels) labels.Labels) []int32 {
	numbers := make([]int32, len(all))
	for i, l := range all {
		numbers[i] = n.of(part(l))
	}
	return numbers
}

func areDistinct(all []labels.Labels) bool {
	seen := make(map[labels.Labels]struct{}, len(all))
	for _, l := range all {
		seen[l] = struct{}{}
	}
	return len(seen) == len(all)
}

func whole(l labels.Labels) labels.Labels { return l }

// mapped changes a list in place.
func mapped(all []labels.Labels, change func(labels.Labels) labels.Labels) []labels.Labels {
	for i, l := range all {
		all[i] = change(l)
	}
	return all
}

// lists are some lists of numbers, end to end.
type lists struct{ members, ends []int32 }

func (l *lists) at(i int) []int32 {
	if i == 0 {
		return l.members[:l.ends[0]]
	}
	return l.members[l.ends[i-1]:l.ends[i]]
}

// A partition lists the outputs that fall in each group.
type partition struct {
	numbering
	lists
}

func partitionBy(outputs []labels.Labels, group func(labels.Labels) labels.Labels) (p partition) {
	groupOf := p.ofEach(outputs, group)
	p.members = make([]int32, len(outputs))
	p.ends = make([]int32, len(p.labels))
	for _, g := range groupOf {
		p.ends[g]++
	}
	var start int32
	for g, size := range p.ends {
		p.ends[g] = start
		start += size
	}
	for output, g := range groupOf {
		p.members[p.ends[g]] = int32(output)
		p.ends[g]++
	}
	return p
}
