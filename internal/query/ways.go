package query

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
)

// A way is one variant of a query's split.
type way struct {
	*plan.Split
	query plan.Query // what to plan for it, less the grid
	key   string     // names its parts
}

// A family is the ways that differ only in their sketch. They are all the same if there is no
// place for one.
type family struct{ exact, usual, other *way }

func newWay(q plan.Query, expr parser.Expr, producerLabel string) (*way, error) {
	split, err := plan.SplitVariant(expr, producerLabel, q.Variant)
	if err != nil {
		return nil, err
	}
	w := &way{Split: split, query: q}
	for _, h := range split.Holes {
		w.key += string(h.Part.Key[:])
	}
	return w, nil
}

func newFamily(q plan.Query, expr parser.Expr, producerLabel string) (*family, error) {
	usual, err := newWay(q, expr, producerLabel)
	if err != nil {
		return nil, err
	}
	f, exact, other := &family{usual, usual, usual}, q, q
	switch usual.Sketchable {
	case parser.QUANTILE:
		exact.Variant.Exact, other.Variant.Ranks = true, true
		if f.exact, err = newWay(exact, expr, producerLabel); err == nil {
			f.other, err = newWay(other, expr, producerLabel)
		}
	case parser.COUNT:
		other.Variant.Estimates = true
		f.other, err = newWay(other, expr, producerLabel)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// familiesOf splits a query that has no long lists. The last family is the one to learn.
func familiesOf(text string, expr parser.Expr, producerLabel string) ([]*family, error) {
	literal, err := newFamily(plan.Query{Expr: text}, expr, producerLabel)
	if err != nil || !strings.Contains(text, "|") {
		return []*family{literal}, err
	}
	each, err := newFamily(plan.Query{Expr: text, Variant: plan.Variant{Each: true}}, expr, producerLabel)
	if err != nil || each.usual.key == literal.usual.key {
		return []*family{literal}, err
	}
	return []*family{literal, each}, nil
}

func (f *family) has(w *way) bool { return w == f.exact || w == f.usual || w == f.other }

// choose returns the way to plan for a client.
func (f *family) choose(v plan.Variant) *way {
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

// ways appends the ways to try, best first: those in the plan, or else one that will say that it
// is not. Any of them may satisfy the request, whichever was planned for whom.
func (a *attempt) ways(ways []*way) []*way {
	q, v := a.query, plan.VariantFor(a.req.accepted())
	if q.split == nil {
		return append(ways, nil)
	}
	for _, f := range q.families {
		for _, w := range [...]*way{f.exact, f.choose(v), f.usual, f.other} {
			allowed := !w.query.Variant.Estimates || a.req.MinConfidence < 1
			if allowed && !slices.Contains(ways, w) && a.planned(w) {
				ways = append(ways, w)
			}
		}
	}
	if len(ways) == 0 {
		ways = append(ways, q.families[0].choose(v))
	}
	return ways
}

func (a *attempt) planned(w *way) bool {
	return !slices.ContainsFunc(w.Holes, func(h *plan.Hole) bool { return len(a.plan.Lookup(h.Part)) == 0 })
}

// wanted appends the ways to plan for a request that none could answer.
func (a *attempt) wanted(ways []*way) []*way {
	q, v := a.query, plan.VariantFor(a.req.accepted())
	families := q.families[len(q.families)-1:]
	if q.lists != nil {
		families = a.listFamilies()
	}
	for _, f := range families {
		ways = append(ways, f.choose(v))
		if slices.Contains(a.inaccurate, f.choose(v)) && f.exact != f.choose(v) {
			ways = append(ways, f.exact)
		}
	}
	return ways
}
