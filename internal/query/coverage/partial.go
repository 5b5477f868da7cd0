package coverage

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// Trust is how far an outcome in a withheld group can be believed.
type Trust uint8

// The degrees of trust, from the highest.
const (
	Sure      Trust = iota // the missing producers cannot explain it
	Estimated              // it holds for those present, who may not be typical
	Unsure                 // they can explain it
)

// An Assessment says what an alerting rule may conclude from the groups that would be withheld.
type Assessment struct {
	Missing Few // producers
	// True is the trust in a result that is there, and False in the lack of one.
	True, False Trust
	// Present, if not nil, gives the query over only the producers that are there, if its results deserve
	// more trust, namely PresentTrue. It reads none of the others' last samples, which are stale.
	Present     func() string
	PresentTrue Trust
	// OrElse says that Present may have a sure result even in a group that is dark, from the other side of an `or`.
	OrElse bool
	// Regardless, if not empty, is the query with only those alternatives of its `or`s that are sure with nobody left out.
	// Present cannot stand in for it, since leaving a dead host out of `up == 0` drops the very zero that should page.
	Regardless string
	// Fades is how long the last samples of the missing producers go on bearing on the results that are trusted.
	Fades int64
}

// A Few is the first of some IDs, in order, and how many there are in all.
type Few struct {
	First []string
	Count int
}

const fewKept = 5

func (f *Few) add(id string) {
	f.Count++
	if len(f.First) < fewKept || id < f.First[fewKept-1] {
		i, _ := slices.BinarySearch(f.First, id)
		f.First = slices.Insert(f.First, i, id)[:min(f.Count, fewKept)]
	}
}

func (r *Rule) newAssessor(completeness *roster.Completeness, g engine.Grid) *assessor {
	a := &assessor{expr: engine.Clone(r.expr), completeness: completeness, grid: g, producerLabel: r.producerLabel, uses: map[*parser.VectorSelector]*use{}}
	a.inspect(a.expr, use{})
	parser.Inspect(a.expr, func(n parser.Node, path []parser.Node) error {
		if s, ok := n.(*parser.VectorSelector); ok && a.uses[s] != nil && engine.MetricName(s.LabelMatchers) == "up" {
			a.uses[s].spreads = !AsksWhoIsThere(s, path)
		}
		return nil
	})
	return a
}

func (a *assessor) assess(cache *Cache) Assessment {
	o := Assessment{Missing: a.findAbsentees(cache), True: Unsure, False: Unsure}
	if a.blind {
		return o
	}
	asItIs := a.bias(a.expr)
	o.True = asItIs.there
	if a.holed {
		return o
	}
	o.False = asItIs.lacking
	if o.True != Sure && hasOr(a.expr) {
		if expr := a.regardless(a.expr); expr != nil {
			o.Regardless = expr.String()
		}
	}
	if o.True != Unsure {
		for _, u := range a.uses {
			if len(u.lacks) > 0 {
				o.Fades = max(o.Fades, u.window+max(u.lag, 0))
			}
		}
		return o
	}
	// Those who are back keep their samples in, unless that is what leaves it undecided.
	for _, a.leftOut = range []leftOut{theAway, theLacking} {
		if expr := a.decidable(a.expr); expr != nil {
			o.PresentTrue, o.Present = a.bias(expr).there, sync.OnceValue(func() string { return a.without(expr, a.missing()) })
			o.OrElse = o.PresentTrue == Sure && hasOr(expr)
			break
		}
	}
	return o
}

func hasOr(e parser.Expr) bool {
	b, ok := e.(*parser.BinaryExpr)
	return ok && b.Op == parser.LOR || slices.ContainsFunc(children(e), hasOr)
}

// An assessor follows the effect of missing producers up through one expression.
type assessor struct {
	expr          parser.Expr // its own copy
	completeness  *roster.Completeness
	grid          engine.Grid
	producerLabel string
	uses          map[*parser.VectorSelector]*use
	leftOut       leftOut
	noZeros       bool // `up` is taken to be missing like any other series
	holed         bool // something is lacking that is no producer's,
	blind         bool // and the expression asks whether it is there
}

// leftOut says whose samples the expression is to do without.
type leftOut uint8

const (
	nobody     leftOut = iota
	theAway            // those who are missing at the steps themselves
	theLacking         // and those who are back
)

// A use is a selector in its place.
type use struct {
	source
	matchers []*labels.Matcher
	window   int64              // how far it reads back from there
	ranged   bool               // it is in a range or a subquery
	lacks    []*roster.Absentee // those who are missing from it,
	away     []*roster.Absentee // and not only from an earlier part of its window
	stale    bool               // it still reads samples of those
	gapped   bool               // some are back, and lack an earlier part
	holed    bool               // see Holes
	spreads  bool               // it is the `up` of the hosts over which another metric is spread
}

func (a *assessor) inspect(e parser.Expr, u use) {
	switch n := e.(type) {
	case *parser.SubqueryExpr:
		u.shift(n.OriginalOffset.Milliseconds(), n.Timestamp)
		u.window, u.ranged = u.window+n.Range.Milliseconds(), true
	case *parser.MatrixSelector:
		u.window, u.ranged = u.window+n.Range.Milliseconds()-engine.Lookback.Milliseconds(), true
	case *parser.VectorSelector:
		u.shift(n.OriginalOffset.Milliseconds(), n.Timestamp)
		u.selector, u.matchers, u.window = roster.NewSelector(n.LabelMatchers), n.LabelMatchers, u.window+engine.Lookback.Milliseconds()
		a.uses[n] = &u
	}
	for _, child := range children(e) {
		a.inspect(child, u)
	}
}

func (u *use) reads(g engine.Grid) batch.Span {
	if u.pinned {
		return batch.Span{From: -u.lag - u.window, To: -u.lag}
	}
	return batch.Span{From: g.Start - u.lag - u.window, To: g.End - u.lag}
}

// findAbsentees fills in who is missing from each use, and returns who is from any.
func (a *assessor) findAbsentees(cache *Cache) (missing Few) {
	uses := slices.Collect(maps.Values(a.uses))
	doubtful := make([]map[*roster.Absentee]bool, len(uses))
	for i, u := range uses {
		doubtful[i] = cache.doubtful(u, a.completeness)
	}
	for shard, list := range a.completeness.Lists {
		listed := 0
		for _, p := range list.Absentees {
			lacked := false
			for i, u := range uses {
				lacked = a.meet(u, shard, p, doubtful[i][p]) || lacked
			}
			if !lacked {
				continue
			} else if listed++; listed <= fewKept { // A producer list is by ID.
				missing.add(p.ID)
			} else {
				missing.Count++
			}
		}
	}
	return missing
}

// meet adds an absentee to a use if it is missing from it. Unless it is doubtful, the use selects all that it lacks.
func (a *assessor) meet(u *use, shard int, p *roster.Absentee, doubtful bool) bool {
	reads := u.reads(a.grid)
	away, back := false, false
	for _, m := range p.Missing {
		over := resumed(m) && m.Of.To < reads.From+u.window
		if over {
			m.Span = m.Of.Span
		}
		if m.From < m.To && m.From < reads.To && m.To > reads.From && a.completeness.Concerns(p, m) && (!doubtful || u.selects(p.Catalog, m.Of) || u.losesTarget(p, m)) {
			away, back = away || !over, back || over
		}
	}
	if away {
		u.away = append(u.away, p)
		u.stale = u.stale || p.Through > reads.From || p.State == roster.Live && a.completeness.Absentee(shard, p).Through > reads.From
	}
	if away || back {
		u.lacks, u.gapped = append(u.lacks, p), u.gapped || !away && u.ranged
	}
	return away || back
}

// stale reports whether a use reads the last samples of some who are away.
func (a *assessor) stale(u *use) bool { return u.stale && a.leftOut == nobody }

// gapped reports whether a use reads series that lack an earlier part of its window.
func (a *assessor) gapped(u *use) bool {
	return u.gapped && a.leftOut != theLacking || u.holed && u.ranged
}

// selects reports whether it selects any of the series that an absence is about, or any at all if that is nil.
func (u *use) selects(c *roster.Catalog, of *roster.Absence) bool {
	return u.selector.SelectsRefused(of) || u.selector.Selects(c, of)
}

// losesTarget reports whether a number of hosts loses one whose scrapes fail. Its `up` has no gap, but the zeros do what those of a silent host do.
func (u *use) losesTarget(p *roster.Absentee, m roster.Missing) bool {
	return u.spreads && m.Of != nil && m.Of.Cause == roster.Failing && u.selects(p.Catalog, nil)
}

func (a *assessor) missing() (ids []string) {
	for _, u := range a.uses {
		those := u.away
		if a.leftOut == theLacking {
			those = u.lacks
		}
		for _, p := range those {
			ids = append(ids, p.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// decidable drops the alternatives of an outermost `or` that the missing producers could explain,
// so that `high or low` can still page for being high. It returns nil if none is left.
func (a *assessor) decidable(e parser.Expr) parser.Expr {
	b, ok := engine.Unwrap(e).(*parser.BinaryExpr)
	if !ok || b.Op != parser.LOR {
		if a.bias(e).there == Unsure {
			return nil
		}
		return e
	}
	return eitherOf(b, a.decidable(b.LHS), a.decidable(b.RHS))
}

// regardless keeps the alternatives that are sure by the zeros of `up`, or because they lack nobody. It returns nil if there are none.
// It looks under no comparison, where it would matter which alternative has given the value, unless that is of too high a count.
func (a *assessor) regardless(e parser.Expr) parser.Expr {
	if b := a.bias(e); b.there == Sure && (b.zeros || !b.affected) {
		return e
	}
	var operand *parser.Expr // in a copy of e
	switch n := engine.Unwrap(e).(type) {
	case *parser.BinaryExpr:
		c := *n
		if n.Op == parser.LOR {
			return eitherOf(n, a.regardless(n.LHS), a.regardless(n.RHS))
		} else if !n.Op.IsComparisonOperator() && hasLabels(n.LHS) || countsTooMany(n) {
			e, operand = &parser.ParenExpr{Expr: &c}, &c.LHS
		}
	case *parser.AggregateExpr:
		if merges(n) && !isCountValues(n) {
			c := *n
			e, operand = &c, &c.Expr
		}
	case *parser.Call:
		if n.Func.Name == "label_replace" || n.Func.Name == "label_join" {
			c := *n
			c.Args = slices.Clone(c.Args)
			e, operand = &c, &c.Args[0]
		}
	}
	if operand == nil || !hasOr(*operand) {
		return nil
	}
	kept := a.regardless(*operand)
	*operand = &parser.ParenExpr{Expr: kept}
	if kept == nil || a.bias(e).there != Sure {
		return nil
	}
	return e
}

// countsTooMany reports whether b is like count(x) > 3, which is true of all of x if it is of a part.
func countsTooMany(b *parser.BinaryExpr) bool {
	count, ok := engine.Unwrap(b.LHS).(*parser.AggregateExpr)
	_, isLiteral := engine.Unwrap(b.RHS).(*parser.NumberLiteral)
	if !ok || !isLiteral || count.Op != parser.COUNT || b.ReturnBool || b.Op != parser.GTR && b.Op != parser.GTE {
		return false
	}
	of, ok := engine.Unwrap(count.Expr).(*parser.BinaryExpr)
	return ok && of.Op == parser.LOR
}

// eitherOf returns an `or` with other sides, which may be nil.
func eitherOf(b *parser.BinaryExpr, left, right parser.Expr) parser.Expr {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	default:
		return &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: b.Op, LHS: left, RHS: right, VectorMatching: b.VectorMatching}}
	}
}

// without returns the text of e with some producers left out. It changes e.
func (a *assessor) without(e parser.Expr, ids []string) string {
	var quoted []string
	for _, id := range ids {
		quoted = append(quoted, regexp.QuoteMeta(id))
	}
	// The matcher is only printed, so its long regular expression need not be compiled.
	others := &labels.Matcher{Type: labels.MatchNotRegexp, Name: a.producerLabel, Value: strings.Join(quoted, "|")}
	for selector, u := range a.uses {
		if len(u.lacks) > 0 && len(ids) > 0 {
			selector.LabelMatchers = append(selector.LabelMatchers, others)
		}
	}
	return e.String()
}

// alike reports whether two totals lack the same producers for the same time, so that the lack cancels in their ratio.
// A pod has no series for an error until it has had one. So it is enough that an absentee is of the kind that both select.
func (a *assessor) alike(left, right []*use) bool {
	all := slices.Concat(left, right)
	if len(all) == 0 {
		return false
	}
	for _, u := range all {
		// Windows that differ see an absentee fade at different speeds, and long ones see who was there before it.
		sameWindow := u.window == all[0].window
		settled := !slices.ContainsFunc(all, func(u *use) bool {
			return a.stale(u) || a.gapped(u) || u.window > engine.Lookback.Milliseconds()
		})
		if u.lag != all[0].lag || u.pinned || u.holed || !sameWindow && !settled {
			return false
		}
	}
	feeds := func(side []*use, c *roster.Catalog) bool {
		return slices.ContainsFunc(side, func(u *use) bool { return u.selects(c, nil) })
	}
	for _, whole := range all { // A short window may be whole again, and a producer would be left out of only the long one.
		selected := func(p *roster.Absentee) bool { return whole.selects(p.Catalog, nil) }
		longer := func(u *use) bool { return u.window > whole.window && slices.ContainsFunc(u.lacks, selected) }
		if len(whole.lacks) == 0 && slices.ContainsFunc(all, longer) {
			return false
		}
	}
	var host *roster.Catalog
	for c := range a.completeness.Complete() {
		if feeds(left, c) && feeds(right, c) {
			host = c
			break
		}
	}
	for _, u := range all { // After a gap in the whole fleet, nobody is complete.
		for _, p := range u.lacks {
			if host == nil && p.State == roster.Live && feeds(left, p.Catalog) && feeds(right, p.Catalog) {
				host = p.Catalog
			}
		}
	}
	if host == nil || !haveBoth(left, right) {
		return false
	}
	hostLabels := engine.DropName(host.Common)
	var selective []*labels.Matcher // about the labels of hosts
	for _, u := range all {
		selective = append(selective, slices.DeleteFunc(slices.Clone(u.matchers), func(m *labels.Matcher) bool { return !hostLabels.Has(m.Name) })...)
	}
	// One whose own series a use selects has passed its matchers, so those that all the uses have rule out nobody.
	unshared := slices.DeleteFunc(slices.Clone(selective), func(m *labels.Matcher) bool {
		same := func(o *labels.Matcher) bool { return o.Type == m.Type && o.Name == m.Name && o.Value == m.Value }
		return !slices.ContainsFunc(all, func(u *use) bool { return !slices.ContainsFunc(u.matchers, same) })
	})
	rulesOut := func(p *roster.Absentee) bool {
		matchers := unshared
		if p.Missing[0].Of != nil {
			matchers = selective
		}
		return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return p.Common.Has(m.Name) && !m.Matches(p.Common.Get(m.Name)) })
	}
	return !slices.ContainsFunc(all, func(u *use) bool { return slices.ContainsFunc(u.lacks, rulesOut) })
}

// haveBoth reports whether each absentee has a metric of either side. A backend that is dark takes nothing off the
// requests of the frontends, even if some host is both.
func haveBoth(left, right []*use) bool {
	for _, sides := range [2][2][]*use{{left, right}, {right, left}} {
		var metrics []roster.Selector
		for _, other := range sides[1] {
			metrics = append(metrics, roster.NewSelector(other.names()))
		}
		for _, u := range sides[0] {
			own := roster.NewSelector(u.names()).String()
			if slices.ContainsFunc(metrics, func(m roster.Selector) bool { return m.String() == own }) {
				continue
			}
			for _, p := range u.lacks {
				if !slices.ContainsFunc(metrics, func(m roster.Selector) bool { return m.Has(p.Catalog) }) {
					return false
				}
			}
		}
	}
	return true
}

// names returns its matchers on the metric's name.
func (u *use) names() []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(u.matchers), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
}
