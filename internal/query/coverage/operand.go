package coverage

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster"
)

// An operand is an aggregation, or a selector under none, whose groups are judged together.
type operand struct {
	producerLabel string
	sources       []source
	merges        bool // it is an aggregation
	// relabels says that a result may have the producer label with some other producer's value.
	relabels bool
	expr     parser.Expr
	key      atomic.Pointer[string] // worked out when first asked for
}

// A part is the series of a catalog that an absence is about, or with none, all that have not ended.
type part struct {
	catalog *roster.Catalog
	absence *roster.Absence
	ended   bool // with no absence: those that have, too
}

// A source is one selector of an operand.
type source struct {
	selector roster.Selector
	group    transform // from its series to the operand's results
	by       Pattern   // stands for group where that only picks labels: those with a value here, and "" for the rest
	lag      int64     // at step t, it reads up to t-lag,
	pinned   bool      // or, under @, always up to -lag
	// vague means that it is one side of a join within the producer, and may not know the groups
	// that it feeds when the other side does.
	vague bool
}

func newOperand(e parser.Expr, producerLabel string) *operand {
	o := &operand{producerLabel: producerLabel, expr: e}
	var by []string
	a, grouped := e.(*parser.AggregateExpr)
	o.merges = grouped
	if grouped = grouped && !a.Without; grouped {
		by = slices.DeleteFunc(slices.Clone(a.Grouping), schema.IsMetadataLabel)
	}
	root := e
	var descend func(e parser.Expr, s source, plain, joined bool)
	descend = func(e parser.Expr, s source, plain, joined bool) {
		switch n := e.(type) {
		case *parser.Call:
			o.relabels = o.relabels || n.Func.Name == "label_replace" && text(n.Args[1]) == producerLabel
		case *parser.SubqueryExpr:
			s.shift(n.OriginalOffset.Milliseconds(), n.Timestamp)
		case *parser.VectorSelector:
			if engine.MetricName(n.LabelMatchers) == "up" {
				return
			}
			s.shift(n.OriginalOffset.Milliseconds(), n.Timestamp)
			s.selector = roster.NewSelector(n.LabelMatchers)
			if plain && grouped {
				s.by = picks(s.group, by)
			}
			s.vague = joined && !plain
			o.sources = append(o.sources, s)
		}
		for _, child := range children(e) {
			below := s
			up, stillPlain := upward(e, child)
			below.group = func(p Pattern) Pattern { return s.group(up(p)) }
			descend(child, below, plain && stillPlain, joined && (e == root || staysWithin(e, up, producerLabel)))
		}
	}
	descend(e, source{group: same}, true, true)
	return o
}

// staysWithin reports whether an operand of e, whose labels pass through up, bears only on its own
// producer's results, and gives none unless e's other operands do.
func staysWithin(e parser.Expr, up transform, producerLabel string) bool {
	if b, ok := e.(*parser.BinaryExpr); ok && b.VectorMatching != nil {
		if fill := b.VectorMatching.FillValues; b.Op == parser.LOR || fill.LHS != nil || fill.RHS != nil {
			return false
		}
	}
	_, kept := up(Pattern{{Name: producerLabel}}).find(producerLabel)
	return kept
}

func (s *source) shift(offset int64, at *int64) {
	s.lag += offset
	if at != nil {
		s.lag, s.pinned = offset-*at, true
	}
}

// picks works out which of an aggregation's labels come through from the series. The group of
// series that lack a label has it as "", which tells that group from all groups.
func picks(group transform, by []string) Pattern {
	all := Pattern{}
	for _, name := range by {
		all = all.with(name, "kept")
	}
	kept := group(all)
	for _, name := range by {
		if _, ok := kept.find(name); !ok {
			all = all.with(name, "")
		}
	}
	return all
}

// groupOf may return scratch.
func (s *source) groupOf(l labels.Labels, scratch Pattern) Pattern {
	if s.by == nil {
		return s.group(patternOf(l))
	}
	for _, by := range s.by {
		if by.Value != "" {
			by.Value = l.Get(by.Name)
		}
		scratch = append(scratch, by)
	}
	return scratch
}

// owns reports whether a group is fed by one producer alone.
func (o *operand) owns(p Pattern) bool {
	i, named := p.find(o.producerLabel)
	return named && p[i].Value != "" && !o.relabels
}

// identity is the same for operands that differ only in their functions and ranges, and so can share a producer count.
func (o *operand) identity() string {
	if key := o.key.Load(); key != nil {
		return *key
	}
	var b strings.Builder
	for _, s := range o.sources {
		fmt.Fprintf(&b, "%s %q %d %t %t %t;", s.selector, s.by, s.lag, s.pinned, s.vague, o.merges)
	}
	if slices.ContainsFunc(o.sources, func(s source) bool { return s.by == nil }) {
		b.WriteString(o.expr.String())
	}
	o.key.Store(new(b.String()))
	return b.String()
}

func (o *operand) vague() bool {
	return slices.ContainsFunc(o.sources, func(s source) bool { return s.vague })
}

// each visits the groups that a source's series in a part feed. visit must not keep them.
func (o *operand) each(s *source, p part, visit func(Pattern)) {
	scratch := make(Pattern, 0, 8)
	series := func(l labels.Labels) { visit(s.groupOf(l, scratch)) }
	// A series that has ended is final, unless it is still in a range and joined to one that has not.
	if p.ended || p.absence == nil && o.vague() {
		s.selector.All(p.catalog, series)
		return
	}
	s.selector.Missing(p.catalog, p.absence, series)
	// With no aggregation, a refused series has no result to leave out, and must not take its namesakes' along.
	if !s.selector.SelectsRefused(p.absence) || !o.merges && s.selector.Selects(p.catalog, nil) {
		return
	}
	groups, exact := s.refusedGroups(p.absence, o.merges)
	for _, group := range groups {
		found := false
		if !exact { // They are taken to feed what their producer's other series do. Failing that, all that fits is withheld.
			s.selector.All(p.catalog, func(l labels.Labels) {
				if own := s.groupOf(l, scratch); group.within(own) {
					visit(own)
					found = true
				}
			})
		}
		if !found {
			visit(group)
		}
	}
}

// refusedGroups returns the groups of the series that a limit refused: one for each combination of the values of the
// labels that bear on them. Unless they are exact, they leave out a label that had too many values.
func (s *source) refusedGroups(a *roster.Absence, merged bool) (groups []Pattern, exact bool) {
	const most = 256
	values, more := s.selector.Refused(a)
	for _, by := range s.by {
		if _, known := values[by.Name]; more && !known {
			values[by.Name] = nil
		}
	}
	var unknown []string
	all, sets := Pattern{}, []labels.Labels{labels.EmptyLabels()}
	for name := range values {
		if !schema.IsMetadataLabel(name) {
			all = all.with(name, "any")
		}
	}
	for _, l := range all {
		switch of := values[l.Name]; {
		case len(of) != 1 && s.group(all).compare(s.group(drop(l.Name)(all))) == 0:
		case of == nil || len(sets)*len(of) > most || len(of) > 1 && !merged:
			unknown = append(unknown, l.Name)
		default:
			var longer []labels.Labels
			for _, set := range sets {
				for _, value := range of {
					longer = append(longer, labels.NewBuilder(set).Set(l.Name, value).Labels())
				}
			}
			sets = longer
		}
	}
	for _, set := range sets {
		groups = append(groups, drop(unknown...)(s.groupOf(set, nil)))
	}
	return groups, unknown == nil && (!more || s.by != nil)
}

// sign appends the values that decide which groups a part feeds, which is far cheaper than making those. It
// reports false unless the groups are just picked labels.
func (o *operand) sign(dst []byte, of part) (_ []byte, ok bool) {
	limited := of.absence != nil && of.absence.Cause == roster.Limited
	if o.vague() || of.ended || limited || slices.ContainsFunc(o.sources, func(s source) bool { return s.by == nil }) {
		return dst, false
	}
	for _, s := range o.sources {
		names, values := make([]string, 0, 8), make([]string, 0, 8)
		for _, by := range s.by {
			names, values = append(names, by.Name), append(values, "")
		}
		s.selector.Values(of.catalog, of.absence, names, values, func() {
			dst = append(dst, 1)
			for _, v := range values {
				dst = append(binary.AppendUvarint(dst, uint64(len(v))), v...)
			}
		})
		dst = append(dst, 0)
	}
	return dst, true
}

// feeds returns the groups that a part of a producer feeds.
func (o *operand) feeds(of part) (groups []uint64, patterns []Pattern) {
	bySource, seen := make([][]Pattern, len(o.sources)), map[uint64]bool{}
	for i, s := range o.sources {
		o.each(&s, of, func(p Pattern) {
			if !seen[p.hash()] {
				seen[p.hash()], bySource[i] = true, append(bySource[i], slices.Clone(p))
			}
		})
		clear(seen)
	}
	for i, own := range bySource {
		var others []Pattern
		if o.sources[i].vague && len(own) < 1000 {
			others = slices.Concat(slices.Concat(bySource[:i], bySource[i+1:])...)
		}
		for _, p := range own {
			if group := p.hash(); !seen[group] && !slices.ContainsFunc(others, p.within) {
				seen[group], groups, patterns = true, append(groups, group), append(patterns, p)
			}
		}
	}
	return groups, patterns
}
