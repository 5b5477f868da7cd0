package program

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// set is and, unless or or. Series that match each other are in one class. Its outputs are
// those of the left, and for or, then those of the right whose labels are not among them.
type set struct {
	op               parser.ItemType
	classes, outputs int
	classOf          [2][]int32 // for each side's outputs
	outputOf         [2][]int32 // likewise
}

func (c *compiler) set(op parser.ItemType, left, right []labels.Labels, matched func(labels.Labels) labels.Labels) []labels.Labels {
	var classes, outputs numbering
	in := &set{op: op, classOf: [2][]int32{classes.ofEach(left, matched), classes.ofEach(right, matched)}}
	in.outputOf[0] = outputs.ofEach(left, whole)
	if op == parser.LOR {
		in.outputOf[1] = outputs.ofEach(right, whole)
	}
	in.classes = len(classes.labels)
	in.outputs = len(outputs.labels)
	c.emit(in)
	return outputs.labels
}

func (in *set) run(m *machine) {
	const left, right = 0, 1
	var sides [2]vector
	sides[right] = m.pop()
	sides[left] = m.pop()
	out := m.push(in.outputs)
	for i := range out {
		out[i] = m.allocate()
		fillWithNone(m.at(out[i]))
	}
	// take keeps a side's values if their classes are, or are not, among those of some others.
	take := func(side int, others vector, matched bool) {
		present := m.unmarked(in.classes * m.steps)
		for i, r := range others {
			marks := present[int(in.classOf[1-side][i])*m.steps:]
			for step, v := range m.at(r) {
				marks[step] = marks[step] || isValue(v)
			}
		}
		for i, r := range sides[side] {
			marks, results := present[int(in.classOf[side][i])*m.steps:], m.at(out[in.outputOf[side][i]])
			for step, v := range m.at(r) {
				if isValue(v) && marks[step] == matched {
					results[step] = v
				}
			}
		}
	}
	if in.op == parser.LOR {
		take(left, nil, false)
		take(right, sides[left], false)
	} else {
		take(left, sides[right], in.op == parser.LAND)
	}
}
