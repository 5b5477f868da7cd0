package coverage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// An operand is an aggregation, or a selector under none, whose groups are judged together.
type operand struct {
	producerLabel string
	sources       []source
	selected      []source // those, and the ones that select `up`
	merges        bool     // it is an aggregation,
	grouped       bool     // whose results have
	by            []string // just these labels
	// relabels says that a result may have the producer label with some other producer's value.
	relabels bool
	joins    bool // some series feed a group only while others are there
	besides  bool // likewise, and they match on all their labels
	picks    bool // all its sources have a by
	expr     parser.Expr
	key      atomic.Pointer[string] // worked out when first asked for
}

// A part is the series of a catalog that an absence is about, or with none, all that have not ended.
type part struct {
	catalog *rosterview.Catalog
	absence *rosterview.Absence
	ended   bool // with no absence: those that have, too
	// missed is the time that they lack, if that bears on the series that they are joined to. Otherwise only present ones count.
	missed batch.Span
}

// partOf returns the part that something missing is about.
func (o *operand) partOf(c *rosterview.Catalog, m rosterview.Missing) part {
	if m.Of != nil && c.LacksAll(m.Of) { // All such absences of a producer are then one part.
		m.Of = nil
	}
	if !o.joins {
		return part{catalog: c, absence: m.Of}
	}
	return part{catalog: c, absence: m.Of, missed: m.Span}
}

// meets reports whether a source's series in a part feed a group that they are joined into at some steps.
func (p part) meets(s *source, during batch.Span) bool {
	if p.ended || during == always {
		return true
	}
	if p.missed == (batch.Span{}) {
		return during.To == batch.Forever
	}
	// The partner may have been in the same outage, so its samples need only be near.
	steps := s.steps(p.missed)
	near := engine.Lookback.Milliseconds()
	return during.From < steps.To+near+s.window && steps.From < during.To+near
}

// A source is one selector of an operand.
type source struct {
	selector rosterview.Selector
	beside   []source // if not nil, it feeds nothing at steps where its producer has none of these
	first    *hop     // on the way from its series to the operand's results
	by       Pattern  // stands for the hops where they only pick labels: those with a value here, and "" for the rest
	lag      int64    // at step t, it reads up to t-lag,
	pinned   bool     // or, under @, always up to -lag
	window   int64    // how far back from there its ranges reach
	side     string   // see sideLabel; "" for those that give the operand's results
	presence bool     // it selects `up`, against which nobody counts
}

func newOperand(e parser.Expr, producerLabel string) *operand {
	o := &operand{producerLabel: producerLabel, expr: e}
	a, merges := e.(*parser.AggregateExpr)
	o.merges, o.grouped = merges, merges && !a.Without
	if o.grouped {
		_, named := engine.Unwrap(a.Expr).(*parser.VectorSelector) // Otherwise the name may have been dropped or changed.
		o.by = slices.DeleteFunc(slices.Clone(a.Grouping), func(name string) bool {
			return schema.IsMetadataLabel(name) && !(named && name == model.MetricNameLabel)
		})
	}
	o.descend(e, source{})
	o.selected = slices.Clone(o.sources)
	o.sources = nil
	for i := range o.selected {
		s := &o.selected[i]
		if o.grouped && s.plain() {
			s.by = picks(s.group, o.by)
		}
		if !s.presence {
			own := *s
			own.window = 0
			o.sources = append(o.sources, own)
		}
	}
	o.besides = slices.ContainsFunc(o.sources, func(s source) bool { return s.beside != nil })
	o.picks = !slices.ContainsFunc(o.sources, func(s source) bool { return s.by == nil })
	return o
}

// descend adds the selectors of e to the sources. own says that each result of e is of one producer, and has its label.
func (o *operand) descend(e parser.Expr, s source) (own bool) {
	switch n := e.(type) {
	case *parser.SubqueryExpr:
		s.shift(n.OriginalOffset.Milliseconds(), n.Timestamp)
		s.window += n.Range.Milliseconds()
	case *parser.MatrixSelector:
		s.window += n.Range.Milliseconds()
	case *parser.VectorSelector:
		s.shift(n.OriginalOffset.Milliseconds(), n.Timestamp)
		s.selector, s.presence = rosterview.NewSelector(n.LabelMatchers), engine.MetricName(n.LabelMatchers) == "up"
		o.sources = append(o.sources, s)
	}
	own = true
	hops := []*hop{}
	starts := []int{len(o.sources)}
	for _, child := range children(e) {
		h := newHop(e, child, s.first)
		below := s
		below.first = h
		ownBelow := o.descend(child, below)
		hops = append(hops, h)
		starts = append(starts, len(o.sources))
		if selects := o.sources[starts[len(starts)-2]:]; len(selects) > 0 {
			_, kept := h.up(Pattern{{Name: o.producerLabel, Value: "any"}}).find(o.producerLabel)
			own = own && ownBelow && kept && h.sets != o.producerLabel
			if !hasLabels(child) {
				setApart(selects, len(o.sources))
			}
		}
		o.relabels = o.relabels || h.sets == o.producerLabel
	}
	if b, ok := e.(*parser.BinaryExpr); ok && hasLabels(b.LHS) && hasLabels(b.RHS) {
		own = own && !slices.Contains(b.VectorMatching.Include, o.producerLabel)
		sides := [2][]source{o.sources[starts[0]:starts[1]], o.sources[starts[1]:]}
		for i, other := range []parser.Expr{b.RHS, b.LHS} {
			if j := joinOf(b, i == 0, other); j != nil {
				j.other, j.partners, j.within = hops[1-i], sides[1-i], own
				hops[i].join = j
				o.joins = true
				o.relabels = o.relabels || !own
			} else if own && b.Op != parser.LOR && needs(b, i == 0, other) {
				setBeside(sides[i], sides[1-i])
			}
		}
		if !own && b.VectorMatching.Card == parser.CardOneToMany {
			setApart(sides[0], starts[1])
		} else if !own && b.Op != parser.LOR {
			setApart(sides[1], starts[2])
		}
	}
	return own
}

// setBeside is for operands that match on all their labels. Following each series to its partner would make the commonest
// queries slow, but a producer that has only one of the two is no part of any group.
func setBeside(sources, others []source) {
	const fewBeside = 4 // Each is a pass over a catalog.
	var selectors []rosterview.Selector
	for _, s := range others {
		selectors = append(selectors, s.selector)
	}
	for i, s := range sources {
		if s.side == "" {
			sources[i].selector = s.selector.Beside(selectors)
			if s.beside == nil && len(others) <= fewBeside {
				sources[i].beside = slices.Clone(others)
			}
		}
	}
}

// setApart gives groups of their own to the sources before some place, unless they have them already.
func setApart(sources []source, end int) {
	for i := range sources {
		sources[i].side = cmp.Or(sources[i].side, fmt.Sprint(end-len(sources), "-", end))
	}
}

// plain reports whether its results have just some of its series' labels, whatever other series there are.
func (s *source) plain() bool {
	for h := s.first; h != nil; h = h.next {
		if !h.plain && !schema.IsMetadataLabel(h.sets) || h.join != nil {
			return false
		}
	}
	return true
}

// group returns what is known of the results that some series feed, without looking at any others.
func (s *source) group(p Pattern) Pattern {
	for h := s.first; h != nil; h = h.next {
		p = h.up(p)
	}
	return p
}

func (s *source) shift(offset int64, at *int64) {
	s.lag += offset
	if at != nil {
		s.lag = offset - *at
		s.pinned = true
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

// groupOf is group for one series. It may return scratch.
func (s *source) groupOf(l labels.Labels, scratch Pattern) Pattern {
	if s.by == nil {
		return s.marked(s.group(patternOf(l)))
	}
	for _, by := range s.by {
		if by.Value != "" {
			by.Value = l.Get(by.Name)
		}
		scratch = append(scratch, by)
	}
	return s.marked(scratch)
}

func (s *source) marked(p Pattern) Pattern {
	if s.side == "" {
		return p
	}
	return p.with(sideLabel, s.side)
}

// groupsOf visits the groups that one series feeds now. visit must not keep them.
func (o *operand) groupsOf(s *source, l labels.Labels, f *follower, scratch Pattern, visit func(Pattern)) {
	o.groupsEver(s, l, f, scratch, func(p Pattern, during batch.Span) {
		if during.To == batch.Forever {
			visit(p)
		}
	})
}

// groupsEver is groupsOf for any time, with the steps at which the series has partners for each.
func (o *operand) groupsEver(s *source, l labels.Labels, f *follower, scratch Pattern, visit func(Pattern, batch.Span)) {
	if s.by != nil {
		visit(s.groupOf(l, scratch), always)
		return
	}
	for _, t := range f.follow(s, l, nil) {
		if t.whole {
			t.Pattern = t.spelled(o.by)
		} else if t.blind && (!o.grouped || len(unmarked(t.Pattern)) < len(o.by)) {
			t.Pattern = t.with(blindLabel, "")
		}
		visit(s.marked(t.Pattern), t.during)
	}
}

// owns reports whether a group is fed by one producer alone.
func (o *operand) owns(p Pattern) bool {
	i, named := p.find(o.producerLabel)
	return named && p[i].Value != "" && !o.relabels
}

// identity is the same for operands that differ only in their functions, and for graphs in their ranges, and so can share a producer count.
func (o *operand) identity() string {
	if key := o.key.Load(); key != nil {
		return *key
	}
	var b strings.Builder
	for _, s := range o.sources {
		fmt.Fprintf(&b, "%s %q %d %d %t %q %t;", s.selector, s.by, s.lag, s.window, s.pinned, s.side, o.merges)
		for _, other := range s.beside {
			fmt.Fprintf(&b, "%d %d %t,", other.lag, other.window, other.pinned)
		}
	}
	if !o.picks {
		b.WriteString(o.expr.String())
	}
	o.key.Store(new(b.String()))
	return b.String()
}

// each visits the groups that a source's series in a part feed. visit must not keep them.
func (o *operand) each(s *source, p part, f *follower, visit func(Pattern)) {
	scratch := make(Pattern, 0, 8)
	met := func(group Pattern, during batch.Span) {
		if p.meets(s, during) {
			visit(group)
		}
	}
	series := func(l labels.Labels) { o.groupsEver(s, l, f, scratch, met) }
	if p.ended {
		s.selector.All(p.catalog, series)
		return
	}
	s.selector.Missing(p.catalog, p.absence, series)
	if !s.selector.SelectsRefused(p.absence) || !s.selector.Accompanied(p.catalog, p.absence) {
		return
	}
	if p.absence.Cause != rosterview.Limited {
		o.eachForgotten(s, p.absence, visit)
		return
	}
	// With no aggregation, a refused series has no result to leave out, and must not take its namesakes' along.
	if !o.merges && s.selector.Selects(p.catalog, nil) {
		return
	}
	groups, exact := s.refusedGroups(p.absence, o.merges)
	for _, group := range groups {
		found := false
		if !exact && o.merges || !s.plain() { // They are taken to feed what their producer's other series do. Failing that, all that fits is withheld.
			s.selector.All(p.catalog, func(l labels.Labels) {
				o.groupsEver(s, l, f, scratch, func(own Pattern, _ batch.Span) {
					if group.within(own) {
						visit(own)
						found = true
					}
				})
			})
		}
		if !found {
			visit(group)
		}
	}
}

// eachForgotten visits every group that the forgotten series of an absence may have fed.
func (o *operand) eachForgotten(s *source, a *rosterview.Absence, visit func(Pattern)) {
	groups, exact := s.refusedGroups(a, o.merges)
	for _, group := range groups {
		hasAllLabels := s.plain() || o.grouped && len(unmarked(group)) == len(o.by)
		if !exact || !hasAllLabels {
			group = group.with(blindLabel, "")
		}
		visit(group)
	}
}

// refusedGroups returns the groups of the series that a limit refused, or that have been forgotten: one for each combination of the values of the
// labels that bear on them. Unless they are exact, they leave out a label that had too many values.
func (s *source) refusedGroups(a *rosterview.Absence, merged bool) (groups []Pattern, exact bool) {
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
