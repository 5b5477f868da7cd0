package coverage

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// Unknown is an expression with no results. It stands for those of a recording rule that fails.
const Unknown = "topk(0, vector(NaN))"

func isUnknown(e parser.Expr) bool {
	a, ok := e.(*parser.AggregateExpr)
	return ok && a.Op == parser.TOPK && isNumber(a.Param, zero) && a.String() == Unknown
}

// Holes returns the times at which a selector lacks samples for which no producer can be named, with the series concerned.
type Holes func(*parser.VectorSelector) []Withheld

// remembered is how far back it is worked out since when a group has been withheld.
const remembered = 30 * 60_000

// Judge is Withhold for an alerting rule, which also learns what it may conclude all the same. holes may be nil.
func (r *Rule) Judge(cache *Cache, completeness *roster.Completeness, least float64, g engine.Grid, holes Holes) ([]Withheld, Assessment) {
	var withheld []Withheld
	if completeness.Count() > 0 {
		withheld, _ = r.forAlerts().Withhold(cache, completeness, least, g)
	}
	if len(withheld) > 0 {
		earlier, _ := r.forAlerts().Withhold(cache, completeness, least, engine.Grid{Start: g.Start - remembered, End: g.Start, Step: 1000})
		date(withheld, earlier, g)
	}
	if holes == nil && len(withheld) == 0 {
		return nil, Assessment{}
	}
	a := r.newAssessor(completeness, g)
	if withheld = append(withheld, a.findHoles(holes)...); len(withheld) == 0 {
		return nil, Assessment{}
	}
	return withheld, a.assess(cache)
}

// HasSubquery is false if Sifted can have nothing to do.
func (r *Rule) HasSubquery() bool { return r.hasSubquery }

// Sifted returns the expression that an alerting rule must evaluate for Judge to hold, with its placeholders, or nil
// if that is the rule's own. A minimum over an hour would else keep the dip of a short gap, and page for it.
func (r *Rule) Sifted(cache *Cache, completeness *roster.Completeness, least float64, g engine.Grid) (parser.Expr, map[string]promql.Matrix) {
	own, placeholders := newRule(engine.Clone(r.expr), r.producerLabel, true), map[string]promql.Matrix{}
	sieves := map[*parser.SubqueryExpr][]*parser.BinaryExpr{}
	own.leaveOut = func(sq *parser.SubqueryExpr, steps []Withheld, every int64) {
		byShape := map[string]string{} // the names of the placeholders
		steps = joinRuns(steps, every)
		for i, w := range steps {
			matching := &parser.VectorMatching{Card: parser.CardManyToMany, On: !w.Bare}
			for _, l := range w.Pattern {
				matching.MatchingLabels = append(matching.MatchingLabels, l.Name)
			}
			shape := fmt.Sprintf("%t %q", w.Bare, matching.MatchingLabels)
			if byShape[shape] == "" {
				byShape[shape] = fmt.Sprint("withheld", len(placeholders))
				sieves[sq] = append(sieves[sq], &parser.BinaryExpr{Op: parser.LUNLESS, RHS: engine.Placeholder(byShape[shape]), VectorMatching: matching})
			}
			m := placeholders[byShape[shape]]
			if i == 0 || !sameGroup(steps[i-1], w) {
				m = append(m, promql.Series{Metric: labels.New(w.Pattern...).WithoutEmpty()})
			}
			for t := w.From; t <= w.To; t += every {
				m[len(m)-1].Floats = append(m[len(m)-1].Floats, promql.FPoint{T: t})
			}
			placeholders[byShape[shape]] = m
		}
	}
	own.Withhold(cache, completeness, least, g)
	if len(sieves) == 0 {
		return nil, nil
	}
	for sq, each := range sieves {
		for _, sieve := range each {
			sieve.LHS, sq.Expr = sq.Expr, &parser.ParenExpr{Expr: sieve}
		}
	}
	return own.expr, placeholders
}

// date sets Since and Changed, given the runs of seconds up to the first step of g.
func date(withheld, earlier []Withheld, g engine.Grid) {
	// began returns the start of the last of some runs of w's group that does not start after w.
	began := func(runs []Withheld, w Withheld) int64 {
		if place, begins := slices.BinarySearchFunc(runs, w, byGroup); !begins && place > 0 && sameGroup(runs[place-1], w) {
			return runs[place-1].From
		}
		return w.From
	}
	slices.SortFunc(earlier, byGroup)
	lasting := slices.DeleteFunc(joinRuns(slices.Clone(earlier), 1000), func(w Withheld) bool { return w.To < g.Start })
	runs := joinRuns(slices.Concat(lasting, withheld), g.Step)
	for i, w := range withheld {
		withheld[i].Since, withheld[i].Changed = began(runs, w), w.From
		if w.From == g.Start {
			withheld[i].Changed = began(earlier, w)
		}
	}
}

// findHoles returns the results that are computed from holes, or from what is Unknown.
func (a *assessor) findHoles(holes Holes) []Withheld {
	if holes == nil {
		return nil
	}
	parser.Inspect(a.expr, func(n parser.Node, path []parser.Node) error {
		if e, ok := n.(parser.Expr); ok && isUnknown(e) {
			a.blind = a.blind || slices.ContainsFunc(path, asksPresence)
		}
		return nil
	})
	if a.blind { // Whether the series are there is just what is not known.
		return []Withheld{{From: a.grid.Start, To: a.grid.End}}
	}
	return joinRuns(climber{leaf: func(e parser.Expr, g engine.Grid) (found []Withheld, taken bool) {
		if isUnknown(e) {
			a.holed = true
			return []Withheld{{From: g.Start, To: g.End}}, true
		}
		sq := new(parser.SubqueryExpr)
		if m, ok := e.(*parser.MatrixSelector); ok {
			e, sq.Range = m.VectorSelector, m.Range
		}
		s, ok := e.(*parser.VectorSelector)
		if !ok {
			return nil, false
		}
		sq.OriginalOffset, sq.Timestamp = s.OriginalOffset, s.Timestamp
		// Nobody will declare these down, so they count for as long as they weigh enough.
		found = weighed(holes(s), sq, 1, batch.Forever, g)
		for i := range found {
			found[i].Coverage, found[i].Back = 0, false
			a.uses[s].holed, a.holed = true, true
		}
		return found, true
	}}.climb(a.expr, a.grid), a.grid.Step)
}
