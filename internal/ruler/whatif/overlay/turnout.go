package overlay

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/roster/rosterview"
)

// To count every survivor many times changes no quotient of totals. That is right for errors over requests, and wrong for a depot's
// share of the fleet, which is too low by the hosts that the depot lacks. So each total is also made up to the hosts that it had.
// Those go by the labels that hosts have on all their series, and not by who has a series: the survivors' errors may be new ones.

// A Turnout has a query's producers, and says which of them are no survivors at a step. It is safe for concurrent use.
type Turnout struct {
	count func() headcount
	apart []string // the labels by which the query sets totals against each other; see For
}

type headcount struct {
	left, away []labels.Labels // what each one's series have in common
	names      []string        // of the labels that all have so, but for the producer label
}

// NewTurnout counts nobody until it is asked.
func NewTurnout(lists []*rosterview.ProducerList, at int64, producerLabel string) *Turnout {
	return &Turnout{count: sync.OnceValue(func() (c headcount) {
		for _, list := range lists {
			c.add(list, at)
		}
		if len(c.away) == 0 {
			return c
		}
		c.away[0].Range(func(l labels.Label) {
			lacks := func(host labels.Labels) bool { return !host.Has(l.Name) }
			isOfAll := !slices.ContainsFunc(c.left, lacks) && !slices.ContainsFunc(c.away, lacks)
			if isOfAll && l.Name != producerLabel && !schema.IsMetadataLabel(l.Name) {
				c.names = append(c.names, l.Name)
			}
		})
		return c
	})}
}

func (c *headcount) add(list *rosterview.ProducerList, at int64) {
	isOut := map[*rosterview.Catalog]bool{}
	isAway := func(m rosterview.Missing) bool { return m.From <= at-reading.SurvivorsAfter && at <= m.To }
	for _, a := range list.Absentees {
		if slices.ContainsFunc(a.Missing, isAway) {
			c.away, isOut[a.Base()] = append(c.away, a.Common), true
		} else if a.Gone < at || a.State == rosterview.Retired {
			isOut[a.Base()] = true
		}
	}
	for _, host := range list.Catalogs {
		if !isOut[host] {
			c.left = append(c.left, host.Common)
		}
	}
}

// A slicing says which hosts each group of a total has.
type slicing struct {
	matchers []*labels.Matcher
	by       []string
}

func (c *headcount) slicingOf(total *parser.AggregateExpr, producerLabel string) (s slicing) {
	for _, name := range c.names {
		if slices.Contains(total.Grouping, name) != total.Without {
			s.by = append(s.by, name)
		}
	}
	for _, m := range firstSelector(total.Expr, producerLabel) {
		if slices.Contains(c.names, m.Name) {
			s.matchers = append(s.matchers, m)
		}
	}
	return s
}

// firstSelector returns the matchers of the first whose series an expression has by producer.
func firstSelector(expr parser.Expr, producerLabel string) (matchers []*labels.Matcher) {
	var find func(*parser.Expr)
	find = func(e *parser.Expr) {
		if matchers != nil {
			return
		} else if selector, ok := (*e).(*parser.VectorSelector); ok {
			matchers = selector.LabelMatchers
		} else if m, ok := (*e).(*parser.MatrixSelector); ok {
			find(&m.VectorSelector)
		} else if perProducer(*e, producerLabel) {
			engine.EachChild(*e, find)
		}
	}
	find(&expr)
	return matchers
}

func (s slicing) equals(o slicing) bool {
	return slices.Equal(s.by, o.by) && slices.EqualFunc(s.matchers, o.matchers, func(a, b *labels.Matcher) bool { return a.String() == b.String() })
}

// A shortGroup is one that has some survivors, and had more hosts.
type shortGroup struct {
	labels     labels.Labels
	left, away int
}

// factor has few bits, so that it changes no quotient of two counts.
func (g *shortGroup) factor() float64 {
	return math.Round(1024*float64(g.left+g.away)/float64(g.left)) / 1024
}

// shortGroups returns those that lack most first.
func (c *headcount) shortGroups(s slicing) []*shortGroup {
	groups := map[uint64]*shortGroup{}
	var scratch []byte
	keyOf := func(host labels.Labels) (key uint64, selected bool) {
		key, scratch = host.HashForLabels(scratch, s.by...)
		return key, !slices.ContainsFunc(s.matchers, func(m *labels.Matcher) bool { return !m.Matches(host.Get(m.Name)) })
	}
	for _, host := range c.away {
		if key, selected := keyOf(host); selected && groups[key] == nil {
			groups[key] = &shortGroup{labels: host.MatchLabels(true, s.by...), away: 1}
		} else if selected {
			groups[key].away++
		}
	}
	for _, host := range c.left {
		if key, selected := keyOf(host); selected && groups[key] != nil {
			groups[key].left++
		}
	}
	maps.DeleteFunc(groups, func(_ uint64, g *shortGroup) bool { return g.left == 0 })
	return slices.SortedFunc(maps.Values(groups), func(a, b *shortGroup) int {
		return cmp.Or(cmp.Compare(b.factor(), a.factor()), labels.Compare(a.labels, b.labels))
	})
}

// roomForFactors bounds the operations that are written into a query for one total. Two of those fit the parser's limit.
const roomForFactors = 250

// madeUp returns an expression for a total as it would be with all the hosts that it had, in as many groups as there is room for.
// With no room, the turnout may be nil.
func (turnout *Turnout) madeUp(total *parser.AggregateExpr, rules *rulebook.Query, producerLabel string, room int) parser.Expr {
	if room == 0 || readsTotals(total.Expr, rules, producerLabel) {
		return total
	}
	c := turnout.count()
	s := c.slicingOf(total, producerLabel)
	s.by = slices.DeleteFunc(s.by, func(name string) bool { return !slices.Contains(turnout.apart, name) })
	groups := c.shortGroups(s)
	groups = groups[:min(len(groups), room/(len(s.by)+3))]
	if len(groups) == 0 {
		return total
	} else if len(s.by) == 0 {
		return times(total, groups[0].factor())
	}
	matching := &parser.VectorMatching{Card: parser.CardManyToOne, On: true, MatchingLabels: s.by}
	matching.FillValues.RHS = new(1.0)
	return &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.MUL, LHS: total, RHS: factors(groups), VectorMatching: matching}}
}

// factors returns an expression that has each group's factor, under its labels.
func factors(groups []*shortGroup) parser.Expr {
	if half := len(groups) / 2; half > 0 {
		matching := &parser.VectorMatching{Card: parser.CardManyToMany}
		return &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.LOR, LHS: factors(groups[:half]), RHS: factors(groups[half:]), VectorMatching: matching}}
	}
	var e parser.Expr = &parser.Call{Func: parser.Functions["vector"], Args: parser.Expressions{&parser.NumberLiteral{Val: groups[0].factor()}}}
	groups[0].labels.Range(func(l labels.Label) { e = rulebook.SetLabel(e, l.Name, l.Value) })
	return e
}
