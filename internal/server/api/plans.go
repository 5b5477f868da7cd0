package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

func variantOf(d apiv1.Declared) (_ plan.Variant, valid bool) {
	b := plan.Variant{}.Accepted()
	b = certificate.Bound{Kind: cmp.Or(certificate.ErrorKind(d.ErrorKind), b.Kind), Bound: *cmp.Or(d.MaxError, &b.Bound), Confidence: *cmp.Or(d.MinConfidence, &b.Confidence)}
	known := b.Kind == certificate.Relative || b.Kind == certificate.Rank
	return plan.VariantFor(b), known && b.Bound >= 0 && b.Confidence >= 0 && b.Confidence <= 1
}

func declared(q plan.Query) apiv1.Declared {
	d := apiv1.Declared{Expr: q.Expr, Step: apiv1.Duration(q.Step), Range: apiv1.Duration(q.Range)}
	b := q.Variant.Accepted()
	if q.Variant != (plan.Variant{}) {
		d.ErrorKind, d.MaxError, d.MinConfidence = string(b.Kind), &b.Bound, &b.Confidence
	}
	return d
}

// queryBytes is about what a query takes, besides its text, from the request to the reply.
const queryBytes = 512

func readQueries(ctx context.Context, c *call, subqueryStep time.Duration) ([]plan.Query, error) {
	var counted struct{ Queries itemCount }
	if err := c.count(&counted); err != nil {
		return nil, err
	} else if counted.Queries > control.MaxDeclared {
		return nil, badRequest("a set may have %d queries; give fewer", control.MaxDeclared)
	} else if err := meter.Charge(ctx, meter.Cost{Bytes: queryBytes * int64(counted.Queries)}); err != nil {
		return nil, err
	}
	var set apiv1.Set
	if err := c.decode(&set); err != nil {
		return nil, err
	}
	if set.Queries == nil {
		return nil, badRequest(`the body must be like {"queries": [{"expr": "sum(up)", "step": "15s", "range": "1h"}]}`)
	}
	queries := make([]plan.Query, len(set.Queries))
	for i, d := range set.Queries {
		queries[i] = plan.Query{Expr: engine.WithSubqueryStep(d.Expr, subqueryStep), Step: cmp.Or(time.Duration(d.Step), plan.BaseStep), Range: time.Duration(d.Range)}
		if queries[i].Step < time.Millisecond {
			return nil, badRequest("query %d: the step must be at least 1ms", i+1)
		}
		var err error
		if queries[i].Expr, err = c.team().Confine(queries[i].Expr); err != nil {
			return nil, badRequest("query %d (%.200s): %v", i+1, d.Expr, err)
		}
		var valid bool
		if queries[i].Variant, valid = variantOf(d); !valid {
			return nil, badRequest("query %d: error_kind must be relative or rank, max_error at least 0, and min_confidence from 0 to 1", i+1)
		}
	}
	return queries, nil
}

func putSet(ctx context.Context, c *call, b *Backend) error {
	queries, err := readQueries(ctx, c, b.Ruler.Defaults().Interval)
	if err = cmp.Or(checkSetName(c), err); err != nil {
		return err
	}
	total := len(queries)
	for name, others := range c.sets(b) {
		if name != c.r.PathValue("name") {
			total += len(others)
		}
	}
	if err := c.team().CheckRules(total, "declared queries"); err != nil {
		return badRequest("%v", err)
	}
	version, err := b.Control.Put(ctx, c.storedName(), queries)
	if err != nil {
		return changeFailed(err)
	}
	expanded, err := b.Ruler.PlanRecorded(ctx) // Or the version would be active, and done with its backfill, before their queries were planned.
	if err != nil {
		return changeFailed(err)
	}
	return c.sendJSON(apiv1.Version{Version: max(version, expanded)})
}

func deleteSet(ctx context.Context, c *call, b *Backend) error {
	if err := checkSetName(c); err != nil {
		return err
	}
	version, err := b.Control.Delete(ctx, c.storedName())
	if err != nil {
		return changeFailed(err)
	}
	return c.sendJSON(apiv1.Version{Version: version})
}

// checkSetName refuses a change that the ruler would undo within seconds.
func checkSetName(c *call) error {
	if c.r.PathValue("name") == ruler.PlanSet {
		return badRequest("the set %s follows the rules; change those, or choose another name", ruler.PlanSet)
	}
	return nil
}

func changeFailed(err error) error {
	if errors.Is(err, access.ErrOvertaken) {
		return &failure{status: http.StatusPreconditionFailed, kind: "overtaken", message: err.Error()}
	}
	if isA[control.Invalid](err) {
		return badRequest("%v", err)
	}
	return refusal.New(refusal.Unavailable, "%v", err)
}

// confirmPlan comes before the plan is shown. No lease covers it, and a client that has changed it through one server asks another next.
func confirmPlan(ctx context.Context, b *Backend) error {
	if !b.Control.Ready() {
		return errStarting
	} else if err := b.Control.Confirm(ctx); err != nil {
		return refusal.New(refusal.Unavailable, "this server cannot confirm that its plan is current (%v); retry, or ask another", err)
	}
	return nil
}

func listSets(ctx context.Context, c *call, b *Backend) error {
	if err := confirmPlan(ctx, b); err != nil {
		return err
	}
	sets, list := c.sets(b), apiv1.SetList{Sets: []apiv1.SetSize{}}
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		list.Sets = append(list.Sets, apiv1.SetSize{Name: name, Queries: len(sets[name])})
	}
	return c.sendJSON(list)
}

func getSet(ctx context.Context, c *call, b *Backend) error {
	if err := confirmPlan(ctx, b); err != nil {
		return err
	}
	name := c.r.PathValue("name")
	queries, ok := c.sets(b)[name]
	if !ok {
		return notFound("no set is named %q; GET /api/v1/plan/sets lists them", name)
	}
	set := apiv1.Set{Queries: make([]apiv1.Declared, len(queries))}
	for i, q := range queries {
		set.Queries[i] = declared(q)
	}
	return c.sendJSON(set)
}

// listLearned sends a page of the learned queries whose text has `search`.
func listLearned(ctx context.Context, c *call, b *Backend) error {
	p := c.params()
	search, offset, limit := p.Get("search"), param(&p, "offset", 0, parseLimit), pageSize(&p)
	if p.err != nil {
		return p.err
	} else if err := confirmPlan(ctx, b); err != nil {
		return err
	}
	found := slices.DeleteFunc(b.Control.Learned(), func(l control.Learned) bool { return !strings.Contains(l.Query.Expr, search) })
	list := apiv1.LearnedList{Count: len(found), Queries: []apiv1.Learned{}}
	for _, l := range page(found, offset, limit) {
		list.Queries = append(list.Queries, apiv1.Learned{ID: l.ID, Declared: declared(l.Query),
			State: cmp.Or(string(l.Status), "planned"), Reason: l.Why, Used: l.Used.UTC(), Until: l.Until.UTC()})
	}
	return c.sendJSON(list)
}

func dropLearned(ctx context.Context, c *call, b *Backend) error {
	version, err := b.Control.Drop(ctx, c.r.PathValue("id"))
	if errors.Is(err, control.ErrNotLearned) {
		return notFound("%v; GET /api/v1/plan/learned lists them", err)
	} else if err != nil {
		return changeFailed(err)
	}
	return c.sendJSON(apiv1.Version{Version: version})
}

func rollout(ctx context.Context, c *call, b *Backend) error {
	if err := confirmPlan(ctx, b); err != nil {
		return err
	}
	r, err := b.Engine.Rollout(ctx)
	if err != nil {
		return err
	}
	return c.sendJSON(r)
}

func explain(ctx context.Context, c *call, b *Backend) error {
	queries, err := readQueries(ctx, c, b.Ruler.Defaults().Interval)
	if err != nil {
		return err
	}
	all := apiv1.Explanations{Queries: make([]apiv1.Explanation, len(queries))}
	for i, q := range queries {
		if all.Queries[i], err = b.Engine.Explain(ctx, q); err != nil {
			return err
		}
		if err := meter.Charge(ctx, meter.Cost{Bytes: int64(len(all.Queries[i].Reason))}); err != nil {
			return err
		}
	}
	return c.sendJSON(all)
}
