package forms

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

// A Variant is one form of a query's split.
type Variant struct {
	*plan.Split
	Query  plan.Query // what to plan for it, less the grid
	Key    string     // names its parts
	finish func() *finish.Program
}

// A variantSet is the variants that differ only in their sketch. They are all the same if there is no
// place for one.
type variantSet struct{ exact, usual, other *Variant }

func newVariant(q plan.Query, expr parser.Expr, producerLabel string) (*Variant, error) {
	split, err := plan.SplitVariant(expr, producerLabel, q.Variant)
	if err != nil {
		return nil, err
	}
	w := &Variant{Split: split, Query: q, finish: sync.OnceValue(func() *finish.Program { return finish.Compile(split.Expr) })}
	for _, h := range split.Placeholders {
		w.Key += string(h.Part.Key[:])
	}
	return w, nil
}

// Evaluate runs what is left of the query once its placeholders have their values.
func (w *Variant) Evaluate(ctx context.Context, g engine.Grid, placeholders map[string]promql.Matrix) (parser.Value, annotations.Annotations, error) {
	if g.Len() == 1 {
		if value, ok := w.finish().Run(g, placeholders); ok {
			return value, nil, nil
		}
	}
	return engine.Eval(ctx, w.Expr, g, engine.Input{Placeholders: placeholders})
}

func IsSketch(h *plan.Placeholder) bool {
	kind := h.Part.Merge.Kind
	return kind == summary.Quantile || kind == summary.Ranks || kind == summary.Distinct
}

func (w *Variant) HasSketch() bool { return slices.ContainsFunc(w.Placeholders, IsSketch) }

func newVariantSet(q plan.Query, expr parser.Expr, producerLabel string) (*variantSet, error) {
	usual, err := newVariant(q, expr, producerLabel)
	if err != nil {
		return nil, err
	}
	f := &variantSet{usual, usual, usual}
	exact := q
	other := q
	switch usual.Sketchable {
	case parser.QUANTILE:
		exact.Variant.Exact = true
		other.Variant.Ranks = true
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
	if err != nil || each.usual.Key == literal.usual.Key {
		return []*variantSet{literal}, err
	}
	return []*variantSet{literal, each}, nil
}

func (f *variantSet) has(w *Variant) bool { return w == f.exact || w == f.usual || w == f.other }

// choose returns the variant to plan for a client.
func (f *variantSet) choose(v plan.Variant) *Variant {
	switch other := f.other.Query.Variant; {
	case v.Exact:
		return f.exact
	case v.Ranks && other.Ranks, v.Estimates && other.Estimates:
		return f.other
	}
	return f.usual
}

// ToTry appends the variants to try, best first: those in the plan, or else one that will say that it
// is not. Any of them may satisfy the request, whichever was planned for whom.
func (q *Query) ToTry(variants []*Variant, in *plan.Plan, accepted certificate.Bound) []*Variant {
	if q.Split == nil {
		return append(variants, nil)
	}
	v := plan.VariantFor(accepted)
	for _, f := range q.sets {
		for _, w := range [...]*Variant{f.exact, f.choose(v), f.usual, f.other} {
			allowed := !w.Query.Variant.Estimates || accepted.Confidence < 1
			if allowed && !slices.Contains(variants, w) && w.IsIn(in) {
				variants = append(variants, w)
			}
		}
	}
	if len(variants) == 0 {
		variants = append(variants, q.sets[0].choose(v))
	}
	return variants
}

// IsIn reports whether a plan has some variant that is worth trying.
func (q *Query) IsIn(p *plan.Plan, accepted certificate.Bound) bool {
	return q.Split != nil && q.ToTry(make([]*Variant, 0, 4), p, accepted)[0].IsIn(p)
}

// IsIn reports whether a plan has views for all its parts.
func (w *Variant) IsIn(p *plan.Plan) bool {
	return !slices.ContainsFunc(w.Placeholders, func(h *plan.Placeholder) bool { return len(p.Lookup(h.Part)) == 0 })
}

// AsDeclared returns the variant that declaring the query plans.
func (q *Query) AsDeclared(v plan.Variant) *Variant {
	if q.Lists != nil && q.Lists.literal != nil {
		return q.Lists.literal.choose(v)
	}
	return q.sets[0].choose(v)
}

// Wanted returns the variants to plan for a request that none could answer.
func (q *Query) Wanted(accepted certificate.Bound, inaccurate []*Variant, fit Fit) (variants []*Variant) {
	sets := q.sets[len(q.sets)-1:]
	if q.Lists != nil {
		sets = q.Lists.worthPlanning(fit)
	}
	for _, f := range sets {
		chosen := f.choose(plan.VariantFor(accepted))
		variants = append(variants, chosen)
		if slices.Contains(inaccurate, chosen) && f.exact != chosen {
			variants = append(variants, f.exact)
		}
	}
	return variants
}
