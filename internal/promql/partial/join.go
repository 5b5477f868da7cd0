package partial

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// joinKernel is an operator between vectors. Under churn a series has several possible partners, such as the build_info
// from before a release and that from after it. The kernel has a pair for each, and at any step expects only one to have values.
type joinKernel struct {
	many, one kernel // the left and right, but for group_right
	op        *parser.BinaryExpr
	pairs     []pair
	outputs   []int32 // the first pair of each
	// Rivals are outputs of one side that match the same partners. The engine fails if two have values at once.
	manyRivals, oneRivals [][]int32
}

type pair struct{ many, one, output int32 }

// mostPairs bounds a join's pairs, for each of its series.
const mostPairs = 16

func (c *compiler) join(b *parser.BinaryExpr, left, right kernel) kernel {
	m := b.VectorMatching
	k := &joinKernel{many: left, one: right, op: b}
	if m.Card == parser.CardOneToMany {
		k.many, k.one = right, left
	}
	matched := func(l labels.Labels) labels.Labels { return l.MatchLabels(m.On, m.MatchingLabels...) }
	partners := map[string][]int32{}
	classes := c.partition(k.one, matched)
	for _, class := range classes {
		partners[Key(matched(k.one.labels(int(class[0]), c.all)))] = class
	}
	k.oneRivals = rivals(classes)
	if m.Card == parser.CardOneToOne {
		k.manyRivals = rivals(c.partition(k.many, matched))
	}
	outputs := map[string]int32{}
	for i := range k.many.width() {
		for _, partner := range partners[Key(matched(k.many.labels(i, c.all)))] {
			p := pair{many: int32(i), one: partner}
			key := Key(k.labelsOf(p, c.all))
			if _, known := outputs[key]; !known {
				outputs[key] = int32(len(k.outputs))
				k.outputs = append(k.outputs, int32(len(k.pairs)))
			}
			p.output = outputs[key]
			k.pairs = append(k.pairs, p)
		}
		if len(k.pairs) > mostPairs*len(c.fed) {
			return nil
		}
	}
	return k
}

func rivals(classes [][]int32) (several [][]int32) {
	for _, class := range classes {
		if len(class) > 1 {
			several = append(several, class)
		}
	}
	return several
}

func (k *joinKernel) width() int { return len(k.outputs) }

func (k *joinKernel) labels(i int, series []labels.Labels) labels.Labels {
	return k.labelsOf(k.pairs[k.outputs[i]], series)
}

func (k *joinKernel) labelsOf(p pair, series []labels.Labels) labels.Labels {
	m := k.op.VectorMatching
	b := labels.NewBuilder(resultName(k.op, k.many.labels(int(p.many), series)))
	if m.Card == parser.CardOneToOne && m.On {
		b.Keep(m.MatchingLabels...)
	} else if m.Card == parser.CardOneToOne {
		b.Del(m.MatchingLabels...)
	}
	if len(m.Include) > 0 {
		one := k.one.labels(int(p.one), series) // Once, or nested joins would take labels to the power of their depth.
		for _, name := range m.Include {
			b.Set(name, one.Get(name))
		}
	}
	return b.Labels()
}

func (k *joinKernel) eval(f *Frame, t int64) []cell {
	many, one := k.many.eval(f, t), k.one.eval(f, t)
	out, taken := f.take(k.width()), f.take(k.width())
	clash := anyClash(k.manyRivals, many) || anyClash(k.oneRivals, one)
	swapped := k.op.VectorMatching.Card == parser.CardOneToMany
	for _, p := range k.pairs {
		left, right := many[p.many], one[p.one]
		if !left.ok || !right.ok {
			continue
		} else if swapped {
			left, right = right, left
		}
		clash = clash || taken[p.output].ok
		taken[p.output].ok = true
		out[p.output] = apply(k.op, left.v, right.v, left.v)
	}
	f.call.annotated = f.call.annotated || clash
	return out
}

func anyClash(rivals [][]int32, cells []cell) bool {
	present := func(i int32) bool { return cells[i].ok }
	return slices.ContainsFunc(rivals, func(class []int32) bool {
		first := slices.IndexFunc(class, present)
		return first >= 0 && slices.ContainsFunc(class[first+1:], present)
	})
}
