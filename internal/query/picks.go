package query

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/refusal"
)

// picks are the results that pass on a total which is withheld by itself. See coverage.Picker.
type picks struct {
	withheld []coverage.Withheld
	blank    bool
}

// findPicks does nothing for an alerting rule, which has its readings instead.
func (a *attempt) findPicks(ctx context.Context) (err error) {
	if a.inReading() || (!coverage.MayPickTotals(a.query.Expr) && !a.view.HasPicks()) {
		return nil
	}
	p := coverage.Picker{ProducerLabel: a.cfg.ProducerLabel, Evaluate: func(part parser.Expr, g engine.Grid) (promql.Matrix, bool, error) {
		m, err := a.evaluatePart(ctx, part, g, a.errorOfMembers())
		refused, ok := errors.AsType[*refusal.Error](err)
		needsRaw := ok && (refused.Reason == refusal.Unplanned || refused.Reason == refusal.Accuracy)
		if needsRaw || err == errInCycle {
			return nil, false, nil
		} else if err != nil {
			return nil, false, err
		}
		points := int64(m.TotalSamples())
		return m, true, a.charge(meter.Cost{Bytes: 32 * points, Work: 8 * points})
	}}
	var expr parser.Expr
	if a.view != nil {
		p.Recorded = a.view.Picked
		expr, p.Judge = a.view.Expr(), func(part parser.Expr, g engine.Grid) []coverage.Withheld {
			return a.view.WithheldOfPart(part, g, a.cfg.ProducerLabel, a.judgeBy(a.req.MinCoverage))
		}
	} else if rule := a.coverageRule(); rule != nil {
		expr, p.Judge = rule.Expr(), func(part parser.Expr, g engine.Grid) []coverage.Withheld {
			return rule.WithholdPart(part, a.coverageCache(), a.completeness, a.req.MinCoverage, g)
		}
	} else {
		return nil
	}
	if a.reader != nil {
		a.picks.withheld, err = p.Beneath(expr, a.grid)
		return err
	}
	a.picks.withheld, a.picks.blank, err = p.Withhold(expr, a.grid)
	return err
}

// errorOfMembers returns the error that the members of a pick may have. An answer from a sketch picks among that sketch's values.
func (a *attempt) errorOfMembers() float64 {
	fromSummaries := a.evidence.Source == certificate.Summary && a.query.rules == nil && a.variant != nil
	if fromSummaries && a.variant.Sketchable != 0 && !a.variant.Query.Variant.Exact {
		return a.req.MaxError
	}
	return 0
}
