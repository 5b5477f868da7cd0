package query

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/results"
	"vouch/internal/query/wording"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/promjson"
)

// decideCoverage sets what is withheld, and reports whether that is all of some operand.
func (a *attempt) decideCoverage() (blank bool) {
	a.narrow()
	a.withheld = nil
	if a.view != nil && a.req.MinCoverage > 0 {
		a.withheld, blank = a.withheldOf(a.view, a.req.MinCoverage)
		a.withheld = coverage.With(append(a.withheld, a.viewed.Lacking...), a.picks.withheld, a.grid.Step)
		return blank || a.picks.blank || len(a.viewed.Lacking) > 0
	}
	if a.evidence.Missing == 0 || a.req.MinCoverage == 0 {
		return false
	}
	a.withheld, blank = a.withholdByRoster()
	a.withheld = coverage.With(append(a.withheld, a.byValue...), a.picks.withheld, a.grid.Step)
	return blank || a.picks.blank || len(a.byValue) > 0
}

// withholdByRoster is the part of decideCoverage that needs no values.
func (a *attempt) withholdByRoster() (_ []coverage.Withheld, blank bool) {
	if a.foreseen != nil {
		return a.foreseen.withheld, a.foreseen.blank
	}
	a.narrow()
	if rule := a.coverageRule(); rule != nil && a.evidence.Missing > 0 {
		return rule.Withhold(a.coverageCache(), a.completeness, a.req.MinCoverage, a.grid, a.topOnes)
	}
	return nil, false
}

// fallingShort returns the groups of a reading that lack too many producers.
func (a *attempt) fallingShort() []coverage.Withheld {
	if a.view != nil {
		short, _ := a.withheldOf(a.view, a.shortBelow)
		return short
	}
	rule := a.coverageRule()
	if rule == nil || a.evidence.Missing == 0 {
		return nil
	}
	return append(rule.FallingShort(a.coverageCache(), a.req.Assumption.Excused(), a.shortBelow, a.grid), a.byValue...)
}

// coverageRule is nil for a query that cannot be evaluated.
func (a *question) coverageRule() *coverage.Rule {
	if rule := a.query.rule.Load(); rule != nil {
		return rule
	}
	expr, err := engine.Resolve(a.query.Expr, a.req.Grid)
	if err != nil {
		return nil
	}
	rule := coverage.NewRule(expr, a.cfg.ProducerLabel)
	if !engine.DependsOnGrid(a.query.Expr) {
		a.query.rule.Store(rule)
	}
	return rule
}

// finish withholds from a value, and delivers what is left unless that is a refusal.
func (a *attempt) finish(value parser.Value) {
	blank := a.decideCoverage()
	isWorthQuoting := blank && a.req.isClients()
	if isWorthQuoting && a.evidence.HiddenSteps == 0 && a.firstSpared() == batch.Forever {
		a.quoted = wording.Quote(value)
	}
	value, rest := a.withheld.From(value, a.grid)
	a.evidence.Delivery.LeftOut = a.withheld.Steps()
	a.judgeRest(rest, blank || value == nil)
	if !a.evidence.Blank {
		a.deliver(value)
	}
}

// judgeRest decides whether what withholding has left is a refusal. blank is from decideCoverage.
// An empty answer says that nothing matches, so it needs as many of all its producers as a max would.
// So does the mere zero of `sum by (queue) (x) > 100 or vector(0)`, which no withheld group has the labels of.
func (a *attempt) judgeRest(rest results.Rest, blank bool) {
	hasConstant := func() bool { return a.coverageRule().HasConstant() || a.query.rules.HasConstant() }
	allWithheld := rest == results.Nothing && blank
	saysNone := len(a.withheld) > 0 && (rest == results.Nothing || rest == results.OnlyBare && hasConstant())
	a.evidence.Emptied = !allWithheld && saysNone && a.lacksAsOne(a.req.MinCoverage, a.grid)
	a.evidence.Blank = allWithheld || a.evidence.Emptied
}

func (a *attempt) lacksAsOne(least float64, g engine.Grid) bool {
	if a.view != nil {
		return a.view.LacksAsOne(a.cfg.ProducerLabel, a.judgeBy(least), g)
	}
	return a.coverageRule().LacksAsOne(a.coverageCache(), a.completeness, least, g)
}

func (a *attempt) deliver(value parser.Value) {
	if limit := a.req.Limit; limit > 0 {
		cut := false
		switch v := value.(type) {
		case promql.Vector:
			value = v[:min(len(v), limit)]
			cut = len(v) > limit
		case promql.Matrix:
			value = v[:min(len(v), limit)]
			cut = len(v) > limit
		}
		if cut {
			a.answer.Warnings = append(a.answer.Warnings, "results truncated due to limit")
		}
	}
	if a.req.Encode == nil {
		a.answer.Value = value
	} else if dst, ok := a.replyBuffer(2 * int(engine.Size(value))); ok {
		a.answer.Data = promjson.AppendData(dst, value)
	}
}

// maxAnnotations is the number of the engine's annotations, of each kind, that Prometheus shows.
const maxAnnotations = 10

func (a *attempt) annotate(annos annotations.Annotations) {
	if len(annos) > 0 {
		warnings, infos := annos.AsStrings(a.req.Expr, maxAnnotations, maxAnnotations)
		isNoted := func(info string) bool { return slices.Contains(a.answer.Infos, info) } // by a view, of other steps
		a.answer.Warnings = append(a.answer.Warnings, warnings...)
		a.answer.Infos = append(a.answer.Infos, slices.DeleteFunc(infos, isNoted)...)
	}
}
