package query

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/finish"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
)

// A variant is one variant of a query's split.
type variant struct {
	*plan.Split
	query  plan.Query // what to plan for it, less the grid
	key    string     // names its parts
	finish func() *finish.Program
}

// A variantSet is the variants that differ only in their sketch. They are all the same if there is no
// place for one.
type variantSet struct{ exact, usual, other *variant }

func newVariant(q plan.Query, expr parser.Expr, producerLabel string) (*variant, error) {
	split, err := plan.SplitVariant(expr, producerLabel, q.Variant)
	if err != nil {
		return nil, err
	}
	w := &variant{Split: split, query: q, finish: sync.OnceValue(func() *finish.Program { return finish.Compile(split.Expr) })}
	for _, h := range split.Placeholders {
		w.key += string(h.Part.Key[:])
	}
	return w, nil
}

// evaluate runs what is left of the query once its placeholders have their values.
func (w *variant) evaluate(ctx context.Context, g engine.Grid, placeholders map[string]promql.Matrix) (parser.Value, annotations.Annotations, error) {
	if g.Len() == 1 {
		if value, ok := w.finish().Run(g, placeholders); ok {
			return value, nil, nil
		}
	}
	return engine.Eval(ctx, w.Expr, g, engine.Input{Placeholders: placeholders})
}

func isSketch(h *plan.Placeholder) bool {
	kind := h.Part.Merge.Kind
	return kind == summary.Quantile || kind == summary.Ranks || kind == summary.Distinct
}

func (w *variant) hasSketch() bool { return slices.ContainsFunc(w.Placeholders, isSketch) }

func newVariantSet(q plan.Query, expr parser.Expr, producerLabel string) (*variantSet, error) {
	usual, err := newVariant(q, expr, producerLabel)
	if err != nil {
		return nil, err
	}
	f, exact, other := &variantSet{usual, usual, usual}, q, q
	switch usual.Sketchable {
	case parser.QUANTILE:
		exact.Variant.Exact, other.Variant.Ranks = true, true
		if f.exact, err = newVariant(exact, expr, producerLabel); err == nil {
			f.other, err = newVariant(other, expr, producerLabel)
		}
	case parser.COUNT:
		other.Variant.Estimates = true
		f.other, err = newVariant(other, expr, producerLabel)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// variantSetsOf splits a query that has no long lists. The last variant set is the one to learn.
func variantSetsOf(text string, expr parser.Expr, producerLabel string) ([]*variantSet, error) {
	literal, err := newVariantSet(plan.Query{Expr: text}, expr, producerLabel)
	if err != nil || !strings.Contains(text, "|") {
		return []*variantSet{literal}, err
	}
	each, err := newVariantSet(plan.Query{Expr: text, Variant: plan.Variant{Each: true}}, expr, producerLabel)
	if err != nil || each.usual.key == literal.usual.key {
		return []*variantSet{literal}, err
	}
	return []*variantSet{literal, each}, nil
}

func (f *variantSet) has(w *variant) bool { return w == f.exact || w == f.usual || w == f.other }

// choose returns the variant to plan for a client.
func (f *variantSet) choose(v plan.Variant) *variant {
	switch other := f.other.query.Variant; {
	case v.Exact:
		return f.exact
	case v.Ranks && other.Ranks, v.Estimates && other.Estimates:
		return f.other
	}
	return f.usual
}

func (o Options) accepted() certificate.Bound {
	return certificate.Bound{Kind: o.ErrorKind, Bound: o.MaxError, Confidence: o.MinConfidence}
}

// variants appends the variants to try, best first: those in the plan, or else one that will say that it
// is not. Any of them may satisfy the request, whichever was planned for whom.
func (a *attempt) variants(variants []*variant) []*variant {
	q, v := a.query, plan.VariantFor(a.req.accepted())
	if q.split == nil {
		return append(variants, nil)
	}
	for _, f := range q.variantSets {
		for _, w := range [...]*variant{f.exact, f.choose(v), f.usual, f.other} {
			allowed := !w.query.Variant.Estimates || a.req.MinConfidence < 1
			if allowed && !slices.Contains(variants, w) && a.planned(w) {
				variants = append(variants, w)
			}
		}
	}
	if len(variants) == 0 {
		variants = append(variants, q.variantSets[0].choose(v))
	}
	return variants
}

func (a *attempt) planned(w *variant) bool {
	return !slices.ContainsFunc(w.Placeholders, func(h *plan.Placeholder) bool { return len(a.plan.Lookup(h.Part)) == 0 })
}

// wanted appends the variants to plan for a request that none could answer.
func (a *attempt) wanted(variants []*variant) []*variant {
	q, v := a.query, plan.VariantFor(a.req.accepted())
	variantSets := q.variantSets[len(q.variantSets)-1:]
	if q.lists != nil {
		variantSets = a.listVariantSets()
	}
	for _, f := range variantSets {
		variants = append(variants, f.choose(v))
		if slices.Contains(a.inaccurate, f.choose(v)) && f.exact != f.choose(v) {
			variants = append(variants, f.exact)
		}
	}
	return variants
}
