package program

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// mostPairs bounds a join's pairs, for each of its series.
const mostPairs = 16

// join is an operator between vectors. Under churn a series has several possible partners, such as the build_info
// from before a release and that from after it. There is a pair for each, and at any step only one is expected to have values.
type join struct {
	op      operator
	swapped bool // the right side has the many
	outputs int
	pairs   []pair
	// Rivals are outputs of one side that match the same partners. The engine fails if two have values at once.
	manyRivals, oneRivals [][]int32
}

type pair struct{ many, one, output int32 }

func (c *compiler) join(op operator, m *parser.VectorMatching, many, one []labels.Labels, matched func(labels.Labels) labels.Labels) ([]labels.Labels, bool) {
	in := &join{op: op, swapped: m.Card == parser.CardOneToMany}
	if in.swapped {
		many, one = one, many
	}
	partners := partitionBy(one, matched)
	in.oneRivals = partners.rivals()
	if m.Card == parser.CardOneToOne {
		in.manyRivals = new(partitionBy(many, matched)).rivals()
	}
	var outputs numbering
	for i, l := range many {
		class, found := partners.numbers[matched(l)]
		if !found {
			continue
		}
		for _, partner := range partners.at(int(class)) {
			in.pairs = append(in.pairs, pair{int32(i), partner, outputs.of(joined(m, op.resultName(l), one[partner]))})
		}
		if len(in.pairs) > mostPairs*len(c.series) {
			return nil, false
		}
	}
	in.outputs = len(outputs.labels)
	c.emit(in)
	return outputs.labels, true
}

func (p *partition) rivals() (several [][]int32) {
	for i := range p.ends {
		if class := p.at(i); len(class) > 1 {
			several = append(several, class)
		}
	}
	return several
}

func joined(m *parser.VectorMatching, many, one labels.Labels) labels.Labels {
	b := labels.NewBuilder(many)
	if m.Card == parser.CardOneToOne && m.On {
		b.Keep(m.MatchingLabels...)
	} else if m.Card == parser.CardOneToOne {
		b.Del(m.MatchingLabels...)
	}
	for _, name := range m.Include {
		b.Set(name, one.Get(name))
	}
	return b.Labels()
}

func (in *join) run(m *machine) {
	one := m.pop()
	many := m.pop()
	if in.swapped {
		many, one = one, many
	}
	out := m.push(in.outputs)
	taken := m.unmarked(in.outputs * m.steps)
	clash := m.anyClash(in.manyRivals, many) || m.anyClash(in.oneRivals, one)
	for _, p := range in.pairs {
		left := many[p.many]
		right := one[p.one]
		if left == nothing || right == nothing {
			continue
		}
		if in.swapped {
			left, right = right, left
		}
		if out[p.output] == nothing {
			out[p.output] = m.allocate()
			fillWithNone(m.at(out[p.output]))
		}
		results, marks, rights := m.at(out[p.output]), taken[int(p.output)*m.steps:], m.at(right)
		for step, l := range m.at(left) {
			if isValue(l) && isValue(rights[step]) {
				clash = clash || marks[step]
				marks[step] = true
				results[step] = in.op.apply(l, rights[step], l)
			}
		}
	}
	m.unsure = m.unsure || clash
}

func (m *machine) anyClash(rivals [][]int32, side vector) bool {
	for _, class := range rivals {
		for step := range m.steps {
			present := 0
			for _, i := range class {
				if isValue(m.at(side[i])[step]) {
					present++
				}
			}
			if present > 1 {
				return true
			}
		}
	}
	return false
}
