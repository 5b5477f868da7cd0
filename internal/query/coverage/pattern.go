package coverage

import (
	"cmp"
	"hash/maphash"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
)

// A Pattern is what is known of some results' labels, sorted by name. An empty value means that
// they lack the label. Knowing less is always safe: it withholds more.
type Pattern []labels.Label

// patternOf leaves out the name, which comes and goes on the way up.
func patternOf(l labels.Labels) Pattern {
	p := make(Pattern, 0, 16)
	l.Range(func(l labels.Label) {
		if !schema.IsMetadataLabel(l.Name) {
			p = append(p, l)
		}
	})
	return append(Pattern(nil), p...)
}

func (p Pattern) compare(o Pattern) int {
	for i := range min(len(p), len(o)) {
		if a, b := &p[i], &o[i]; a.Name != b.Name {
			return strings.Compare(a.Name, b.Name)
		} else if order := strings.Compare(a.Value, b.Value); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(p), len(o))
}

// seed is secret, so that no sender can give its own group the hash of another's.
var seed = maphash.MakeSeed()

func (p Pattern) hash() uint64 {
	var buffer [256]byte
	b := buffer[:0]
	for _, l := range p {
		b = append(append(append(append(b, l.Name...), 0xff), l.Value...), 0xff)
	}
	return maphash.Bytes(seed, b)
}

func (p Pattern) find(name string) (int, bool) {
	return slices.BinarySearchFunc(p, name, func(l labels.Label, name string) int { return strings.Compare(l.Name, name) })
}

func (p Pattern) with(name, value string) Pattern {
	p = drop(name)(p)
	i, _ := p.find(name)
	return slices.Insert(p, i, labels.Label{Name: name, Value: value})
}

// within reports whether o says all that p does, and more.
func (p Pattern) within(o Pattern) bool {
	return len(p) < len(o) && !slices.ContainsFunc(p, func(l labels.Label) bool { return !slices.Contains(o, l) })
}

// A transform says what is known of an operator's results, given an operand's. It does not
// change its argument.
type transform func(Pattern) Pattern

func same(p Pattern) Pattern { return p }

func project(on bool, names ...string) transform {
	return func(p Pattern) Pattern {
		kept := make(Pattern, 0, 16)
		for _, l := range p {
			if slices.Contains(names, l.Name) == on {
				kept = append(kept, l)
			}
		}
		return append(Pattern(nil), kept...)
	}
}

func drop(names ...string) transform { return project(false, names...) }

// upward returns how labels pass from a child to its parent. plain means that the parent's
// results have no label that the transform does not know of.
func upward(parent, child parser.Expr) (t transform, plain bool) {
	if child.Type() == parser.ValueTypeScalar {
		return project(true), false
	}
	switch n := parent.(type) {
	case *parser.AggregateExpr:
		if !merges(n) {
			return same, true
		}
		group := project(!n.Without, n.Grouping...)
		if n.Op == parser.COUNT_VALUES {
			return func(p Pattern) Pattern { return drop(text(n.Param))(group(p)) }, false
		}
		return group, true
	case *parser.Call:
		return upwardCall(n)
	case *parser.BinaryExpr:
		return upwardBinary(n, child == n.LHS)
	}
	return same, true
}

func upwardCall(c *parser.Call) (transform, bool) {
	switch c.Func.Name {
	case "histogram_quantile", "histogram_fraction":
		return drop(labels.BucketLabel), true
	case "histogram_quantiles":
		return drop(labels.BucketLabel, text(c.Args[1])), false
	case "scalar":
		return project(true), false
	case "label_join":
		return concatenate(text(c.Args[1]), text(c.Args[2]), texts(c.Args[3:])), false
	case "label_replace":
		return replace(text(c.Args[1]), text(c.Args[2]), text(c.Args[3]), text(c.Args[4])), false
	case "info": // It may add a label that the series lacks.
		return func(p Pattern) Pattern {
			return slices.DeleteFunc(slices.Clone(p), func(l labels.Label) bool { return l.Value == "" })
		}, false
	}
	return same, true
}

// These bound the work on a label, which is done for each series of each producer.
const mostMatching, longestValue = 1 << 18, 4 << 10

// value knows that no series has a label with no name, which is how label_replace sets a constant.
func (p Pattern) value(name string) (_ string, known bool) {
	if i, found := p.find(name); found {
		return p[i].Value, true
	}
	return "", name == ""
}

func concatenate(dst, separator string, sources []string) transform {
	return func(p Pattern) Pattern {
		values := make([]string, len(sources))
		size := 0
		for i, src := range sources {
			value, known := p.value(src)
			values[i], size = value, size+len(value)+len(separator)
			if !known || size > longestValue {
				return drop(dst)(p)
			}
		}
		if schema.IsMetadataLabel(dst) {
			return p
		}
		return p.with(dst, strings.Join(values, separator))
	}
}

func replace(dst, replacement, src, expr string) transform {
	re, err := regexp.Compile("^(?s:" + expr + ")$")
	size := engine.PatternSize(expr)
	return func(p Pattern) Pattern {
		value, known := p.value(src)
		if err != nil || !known || schema.IsMetadataLabel(dst) {
			return drop(dst)(p)
		}
		if n := len(value); size*(1+n)*(1+re.NumSubexp()) > mostMatching || len(replacement)+n*strings.Count(replacement, "$") > longestValue {
			return drop(dst)(p)
		}
		if match := re.FindStringSubmatchIndex(value); match != nil {
			return p.with(dst, string(re.ExpandString(nil, replacement, value, match)))
		}
		return p
	}
}

func upwardBinary(b *parser.BinaryExpr, left bool) (transform, bool) {
	m := b.VectorMatching
	if m == nil || b.LHS.Type() == parser.ValueTypeScalar || b.RHS.Type() == parser.ValueTypeScalar {
		return same, true
	}
	matched := project(m.On, m.MatchingLabels...)
	switch {
	case b.Op == parser.LOR && !left, b.Op.IsSetOperator() && b.Op != parser.LOR && left:
		return same, true
	case b.Op.IsSetOperator():
		return matched, !m.On && len(m.MatchingLabels) == 0
	case m.Card == parser.CardOneToOne:
		return matched, true
	case left == (m.Card == parser.CardManyToOne):
		return drop(m.Include...), len(m.Include) == 0
	case m.On:
		return project(true, slices.Concat(m.MatchingLabels, m.Include)...), false
	}
	return drop(slices.DeleteFunc(slices.Clone(m.MatchingLabels), func(name string) bool { return slices.Contains(m.Include, name) })...), false
}

func texts(args parser.Expressions) (all []string) {
	for _, arg := range args {
		all = append(all, text(arg))
	}
	return all
}

func text(e parser.Expr) string {
	if s, ok := engine.Unwrap(e).(*parser.StringLiteral); ok {
		return s.Val
	}
	return ""
}
