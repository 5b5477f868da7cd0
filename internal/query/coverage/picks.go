package coverage

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
)

// An aggregation that picks passes one member's value on as it is. If that member is a total which lacks its hosts, it does not help
// that the rest of the fleet is there: min names the darkest depot as the quietest. Which member is picked depends on the values.

// mostPicks bounds the evaluations for one query. Any further aggregation is taken to pick whatever is withheld.
const mostPicks = 8

// A Picker finds the results that take their value from a group of several producers which is withheld by itself.
type Picker struct {
	ProducerLabel string
	// Judge returns what is withheld of an aggregation, or of a selector on a recorded name, as if it were the query.
	Judge func(parser.Expr, engine.Grid) []Withheld
	// Recorded returns what the rules behind a selector have picked, as Beneath has found it. It is nil if the query reads none.
	Recorded func(parser.Expr, engine.Grid) []Withheld
	// Evaluate gives the values of a part of the query, with nothing withheld, unless they cannot be known now.
	Evaluate func(parser.Expr, engine.Grid) (_ promql.Matrix, known bool, _ error)

	evaluated int
	merged    bool // a min, a max or a quantile is withheld
	err       error
}

// MayPickTotals is false if a Picker can have nothing to do but follow what rules have picked.
func MayPickTotals(e parser.Expr) bool {
	var has func(e parser.Expr, isPicked bool) bool
	has = func(e parser.Expr, isPicked bool) bool {
		if isPicked && mayBeTotal(e) {
			return true
		}
		isPicked = pickerOf(e) != nil || (isPicked && !judged(e))
		return slices.ContainsFunc(children(e), func(child parser.Expr) bool { return has(child, isPicked) })
	}
	return has(e, false)
}

// pickerOf returns nil unless e is an aggregation that picks.
func pickerOf(e parser.Expr) *parser.AggregateExpr {
	if a, ok := e.(*parser.AggregateExpr); ok && slices.Contains([]parser.ItemType{parser.MIN, parser.MAX, parser.QUANTILE}, a.Op) {
		return a
	}
	return rankingOf(e)
}

// mayBeTotal reports whether e is an operand of which one result may have several producers. To keep the producer label does not rule that out:
// hosts may lack it, share its value, or be given another's.
func mayBeTotal(e parser.Expr) bool {
	switch n := e.(type) {
	case *parser.AggregateExpr:
		return merges(n)
	case *parser.MatrixSelector:
		return mayBeTotal(n.VectorSelector)
	case *parser.VectorSelector:
		return slices.ContainsFunc(n.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == Recorded })
	}
	return false
}

// Withhold returns what must be withheld of a resolved expression, besides what its operands lack. With blank, an answer
// that this leaves empty is a refusal.
func (p *Picker) Withhold(expr parser.Expr, g engine.Grid) (_ []Withheld, blank bool, _ error) {
	var found []Withheld
	if ranking := rankingOf(engine.Unwrap(expr)); ranking != nil && !isLong(ranking) { // Its results have their members' labels, so that takes no values.
		found = p.doubtful(ranking, g, true)
	} else {
		found = p.picked(expr, g, true)
	}
	return joinRuns(found, g.Step), p.merged || WithholdsAll(found, g), p.err
}

// Beneath is Withhold for a rule's expression. An aggregation of its results is judged on all their producers, which would overlook these.
func (p *Picker) Beneath(expr parser.Expr, g engine.Grid) ([]Withheld, error) {
	return joinRuns(p.picked(expr, g, false), g.Step), p.err
}

// isLong reports whether a ranking is never judged as a max, so that its members are judged by themselves.
func isLong(a *parser.AggregateExpr) bool {
	return !merges(a) && literalK(a) != nil && !takesOne(literalK(a).Val)
}

// picked follows up to e's results what the aggregations in it pick. outermost says that nothing above e is judged.
func (p *Picker) picked(e parser.Expr, g engine.Grid, outermost bool) []Withheld {
	var c climber
	c.leaf = func(e parser.Expr, g engine.Grid) ([]Withheld, bool) {
		if a := pickerOf(e); a != nil && !(outermost && isLong(a)) {
			return p.take(a, p.doubtful(a, g, outermost), g), true
		} else if _, aggregates := e.(*parser.AggregateExpr); outermost && aggregates && judged(e) {
			return p.picked(e, g, false), true
		} else if !outermost && !aggregates && p.Recorded != nil && mayBeTotal(e) {
			found := p.Recorded(e, g)
			p.merged = p.merged || len(found) > 0
			return found, true
		}
		return nil, false
	}
	return c.climb(e, g)
}

// doubtful returns the members that an aggregation must not pass on.
func (p *Picker) doubtful(a *parser.AggregateExpr, g engine.Grid, outermost bool) []Withheld {
	isOfOne := func(w Withheld) bool {
		id, _ := w.Pattern.value(p.ProducerLabel)
		return w.lone || (id != "" && !w.shared)
	}
	totals := climber{leaf: func(e parser.Expr, g engine.Grid) ([]Withheld, bool) {
		if !mayBeTotal(e) {
			return nil, judged(e)
		}
		return slices.DeleteFunc(p.Judge(e, g), isOfOne), true
	}}
	members := append(totals.climb(a.Expr, g), p.picked(a.Expr, g, false)...)
	isJudgedWhole := outermost && (merges(a) || literalK(a) != nil)
	if len(members) == 0 || !isJudgedWhole {
		return members
	}
	// Nothing need be evaluated for a group that lacks too much as a whole.
	whole, group := NewIndex(p.Judge(asExtreme(a), g)), project(!a.Without, a.Grouping...)
	return slices.DeleteFunc(members, func(w Withheld) (hidden bool) {
		own := group(w.Pattern)
		whole.Covering(labels.New(own...), func(all Withheld) {
			isKnown := !slices.ContainsFunc(all.Pattern, func(l labels.Label) bool { return !slices.Contains(own, l) })
			if isKnown && all.From <= w.From && w.To <= all.To {
				hidden = true
			}
		})
		return hidden
	})
}

// take returns the results of an aggregation that have the value of a doubtful member.
func (p *Picker) take(a *parser.AggregateExpr, doubtful []Withheld, g engine.Grid) (found []Withheld) {
	if len(doubtful) == 0 {
		return nil
	}
	first, last := doubtful[0].From, doubtful[0].To
	for _, w := range doubtful {
		first, last = min(first, w.From), max(last, w.To)
	}
	from, to := stepsIn(g, first-1, last)
	if from > to {
		return nil
	}
	g.Start, g.End = g.At(from), g.At(to)
	members, share, known := p.membersOf(a, g)
	if !known {
		found = climber{}.appendAbove(nil, a, a.Expr, doubtful, g)
	} else if merges(a) {
		found = takenFrom(a, members, NewIndex(doubtful), share)
	} else {
		found = doubtfulPoints(members, NewIndex(doubtful))
	}
	p.merged = p.merged || (merges(a) && len(found) > 0)
	return joinRuns(found, g.Step)
}

// membersOf evaluates a ranking's results, or another aggregation's members. share says where it picks among those at a step, from 0 to 1.
func (p *Picker) membersOf(a *parser.AggregateExpr, g engine.Grid) (members promql.Matrix, share func(int64) float64, known bool) {
	evaluate := func(e parser.Expr) (m promql.Matrix, known bool) {
		if p.evaluated++; p.evaluated <= mostPicks && p.err == nil {
			m, known, p.err = p.Evaluate(e, g)
		}
		return m, known
	}
	fixed := 0.0
	if !merges(a) {
		members, known = evaluate(a)
		return members, nil, known
	} else if a.Op == parser.MAX {
		fixed = 1
	} else if phi, ok := engine.Unwrap(a.Param).(*parser.NumberLiteral); ok {
		fixed = phi.Val
	} else if a.Op == parser.QUANTILE {
		computed, known := evaluate(&parser.Call{Func: parser.Functions["vector"], Args: parser.Expressions{a.Param}})
		if !known || len(computed) != 1 || len(computed[0].Floats) != g.Len() {
			return nil, nil, false
		}
		share = func(t int64) float64 { return computed[0].Floats[(t-g.Start)/max(g.Step, 1)].F }
	}
	if share == nil {
		share = func(int64) float64 { return fixed }
	}
	members, known = evaluate(a.Expr)
	return members, share, known
}

// eachPoint visits the floats of a series, each with what withholds it, or nil.
func eachPoint(s promql.Series, doubtful Index, visit func(promql.FPoint, *Withheld)) {
	var spans []Withheld
	doubtful.Covering(s.Metric, func(w Withheld) { spans = append(spans, w) })
	for _, point := range s.Floats {
		if i := slices.IndexFunc(spans, func(w Withheld) bool { return w.From <= point.T && point.T <= w.To }); i >= 0 {
			visit(point, &spans[i])
		} else {
			visit(point, nil)
		}
	}
}

func doubtfulPoints(results promql.Matrix, doubtful Index) (found []Withheld) {
	for _, s := range results {
		eachPoint(s, doubtful, func(point promql.FPoint, w *Withheld) {
			if w != nil {
				found = append(found, Withheld{Pattern: w.Pattern, Bare: w.Bare, From: point.T, To: point.T, Coverage: w.Coverage})
			}
		})
	}
	return found
}

// A candidate is a member's value at one step.
type candidate struct {
	value float64
	doubt *Withheld
}

// takenFrom returns the points of a min, a max or a quantile whose value only doubtful members have.
func takenFrom(a *parser.AggregateExpr, members promql.Matrix, doubtful Index, share func(int64) float64) (found []Withheld) {
	type group struct {
		pattern Pattern
		steps   map[int64][]candidate
	}
	groups, groupOf := map[uint64]group{}, project(!a.Without, a.Grouping...)
	for _, s := range members {
		pattern := groupOf(patternOf(s.Metric))
		if !a.Without {
			pattern = pattern.spelled(a.Grouping)
		}
		own, seen := groups[pattern.hash()]
		if !seen {
			own = group{pattern, map[int64][]candidate{}}
			groups[pattern.hash()] = own
		}
		eachPoint(s, doubtful, func(point promql.FPoint, w *Withheld) {
			own.steps[point.T] = append(own.steps[point.T], candidate{point.F, w})
		})
	}
	for _, own := range groups {
		for t, all := range own.steps {
			if w := doubtAt(all, share(t), a.Op != parser.QUANTILE); w != nil {
				found = append(found, Withheld{Pattern: own.pattern, From: t, To: t, Coverage: w.Coverage})
			}
		}
	}
	return found
}

// doubtAt returns what withholds the one or two values at a share of the way through some candidates, or nil. A value that a sound one has too is sound.
func doubtAt(all []candidate, share float64, skipsNaN bool) *Withheld {
	isNumber := func(c candidate) bool { return !math.IsNaN(c.value) }
	if !(0 <= share && share <= 1) || !slices.ContainsFunc(all, func(c candidate) bool { return c.doubt != nil }) {
		return nil
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(a.value, b.value) })
	if skipsNaN {
		all = all[max(0, slices.IndexFunc(all, isNumber)):]
	}
	rank := share * float64(len(all)-1)
	for _, taken := range []candidate{all[int(rank)], all[int(math.Ceil(rank))]} {
		if !slices.ContainsFunc(all, func(c candidate) bool { return c.doubt == nil && cmp.Compare(c.value, taken.value) == 0 }) {
			return taken.doubt
		}
	}
	return nil
}

// With adds what a Picker has found to what else is withheld, of which it may repeat some.
func With(withheld, picked []Withheld, step int64) []Withheld {
	if len(picked) == 0 {
		return withheld
	}
	return joinRuns(slices.Concat(withheld, picked), step)
}

// WithholdPart is Withhold for an aggregation within the query. It may leave out the groups of one producer.
func (r *Rule) WithholdPart(part parser.Expr, cache *Cache, completeness *rosterview.Completeness, least float64, g engine.Grid) []Withheld {
	withheld, _ := r.withhold(part, cache, completeness, policy{least: least, forClients: true, onlyTotals: true}, g)
	return withheld
}

// Expr returns the expression that the rule is of, which must not be changed.
func (r *Rule) Expr() parser.Expr { return r.expr }
