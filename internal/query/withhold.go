package query

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/wording"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/promjson"
)

// withholding is everything that an answer leaves out.
type withholding []coverage.Withheld

// decideCoverage sets what is withheld, and reports whether that is all of some operand.
func (a *attempt) decideCoverage() (blank bool) {
	a.narrow()
	a.withheld = nil
	if a.view != nil && a.req.MinCoverage > 0 {
		a.withheld, blank = a.withheldOf(a.view, a.req.MinCoverage)
		a.withheld = append(a.withheld, a.viewed.Lacking...)
		return blank || len(a.viewed.Lacking) > 0
	}
	if a.evidence.Missing == 0 || a.req.MinCoverage == 0 {
		return false
	}
	if rule := a.coverageRule(); rule != nil {
		a.withheld, blank = rule.Withhold(&a.query.selectorState.coverage, a.completeness, a.req.MinCoverage, a.grid)
	}
	a.withheld = append(a.withheld, a.byValue...)
	return blank || len(a.byValue) > 0
}

// coverageRule is nil for a query that cannot be evaluated.
func (a *attempt) coverageRule() *coverage.Rule {
	if rule := a.query.rule.Load(); rule != nil {
		return rule
	}
	expr, err := engine.Resolve(a.query.expr, a.req.Grid)
	if err != nil {
		return nil
	}
	rule := coverage.NewRule(expr, a.cfg.ProducerLabel)
	if !engine.DependsOnGrid(a.query.expr) {
		a.query.rule.Store(rule)
	}
	return rule
}

// hiddenSpans appends to an empty list the spans at which a series is withheld, by their starts.
func hiddenSpans(spans []batch.Span, withheld coverage.Index, l labels.Labels) []batch.Span {
	withheld.Covering(l, func(w coverage.Withheld) { spans = append(spans, batch.Span{From: w.From - 1, To: w.To}) })
	slices.SortFunc(spans, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) })
	return spans
}

func within(spans []batch.Span, t int64) bool {
	return slices.ContainsFunc(spans, func(s batch.Span) bool { return s.From < t && t <= s.To })
}

// dropIdle keeps the zero of `or on() vector(0)` out of the certificate unless the answer had one.
func (w withholding) dropIdle(hasBare bool) withholding {
	return slices.DeleteFunc(w, func(x coverage.Withheld) bool { return x.Bare && !hasBare })
}

// withhold removes the withheld points from a value. empty reports whether nothing is left.
func (a *attempt) withhold(value parser.Value) (_ parser.Value, empty bool) {
	if len(a.withheld) == 0 {
		return value, false
	}
	hasBare, index := false, coverage.NewIndex(a.withheld)
	hidden := func(l labels.Labels) []batch.Span {
		hasBare = hasBare || l.IsEmpty()
		return hiddenSpans(nil, index, l)
	}
	defer func() { a.withheld = a.withheld.dropIdle(hasBare) }()
	switch v := value.(type) {
	case promql.Vector:
		v = slices.DeleteFunc(v, func(s promql.Sample) bool { return hidden(s.Metric) != nil })
		return v, len(v) == 0
	case promql.Matrix:
		for i := range v {
			spans := hidden(v[i].Metric)
			gone := func(t int64) bool { return spans != nil && (a.grid.Step == 0 || within(spans, t)) }
			v[i].Floats = slices.DeleteFunc(v[i].Floats, func(p promql.FPoint) bool { return gone(p.T) })
			v[i].Histograms = slices.DeleteFunc(v[i].Histograms, func(p promql.HPoint) bool { return gone(p.T) })
		}
		v = slices.DeleteFunc(v, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
		return v, len(v) == 0
	}
	return nil, true // A scalar cannot leave a group out.
}

// finish withholds from a value, and delivers what is left unless that is a refusal.
func (a *attempt) finish(value parser.Value) {
	blank := a.decideCoverage()
	if blank && a.isClients() {
		a.quoted = wording.Quote(value)
	}
	value, empty := a.withhold(value)
	if a.evidence.Blank = empty && blank || value == nil; !a.evidence.Blank {
		a.deliver(value)
	}
}

func (a *attempt) deliver(value parser.Value) {
	if limit := a.req.Limit; limit > 0 {
		cut := false
		switch v := value.(type) {
		case promql.Vector:
			value, cut = v[:min(len(v), limit)], len(v) > limit
		case promql.Matrix:
			value, cut = v[:min(len(v), limit)], len(v) > limit
		}
		if cut {
			a.answer.Warnings = append(a.answer.Warnings, "results truncated due to limit")
		}
	}
	if a.req.Encode != nil {
		a.answer.Data = promjson.AppendData(a.req.Encode, value)
	} else {
		a.answer.Value = value
	}
}

func (a *attempt) annotate(annos annotations.Annotations) {
	if len(annos) > 0 {
		warnings, infos := annos.AsStrings(a.req.Expr, maxAnnotations, maxAnnotations)
		a.answer.Warnings, a.answer.Infos = append(a.answer.Warnings, warnings...), append(a.answer.Infos, infos...)
	}
}

func (w withholding) forCertificate() (list []certificate.Withheld) {
	for _, x := range w {
		names := make(map[string]string, len(x.Pattern))
		for _, l := range x.Pattern {
			names[l.Name] = l.Value
		}
		list = append(list, certificate.Withheld{Labels: names, From: certificate.Seconds(x.From), To: certificate.Seconds(x.To), Coverage: x.Coverage})
	}
	return list
}
