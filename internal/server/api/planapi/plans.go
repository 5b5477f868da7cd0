package planapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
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
		d.ErrorKind = string(b.Kind)
		d.MaxError = &b.Bound
		d.MinConfidence = &b.Confidence
	}
	return d
}

// queryBytes is about what a query takes, besides its text, from the request to the reply.
const queryBytes = 512

func readQueries(ctx context.Context, c *call.Call, subqueryStep time.Duration) ([]plan.Query, error) {
	var counted struct{ Queries call.ItemCount }
	if err := c.Count(&counted); err != nil {
		return nil, err
	} else if counted.Queries > control.MaxDeclared {
		return nil, call.BadRequest("a set may have %d queries; give fewer", control.MaxDeclared)
	} else if err := meter.Charge(ctx, meter.Cost{Bytes: queryBytes * int64(counted.Queries)}); err != nil {
		return nil, err
	}
	var set apiv1.Set
	if err := c.Decode(&set); err != nil {
		return nil, err
	}
	if set.Queries == nil {
		return nil, call.BadRequest(`the body must be like {"queries": [{"expr": "sum(up)", "step": "15s", "range": "1h"}]}`)
	}
	queries := make([]plan.Query, len(set.Queries))
	for i, d := range set.Queries {
		queries[i] = plan.Query{Expr: engine.WithSubqueryStep(d.Expr, subqueryStep), Step: cmp.Or(time.Duration(d.Step), plan.BaseStep), Range: time.Duration(d.Range)}
		if queries[i].Step < time.Millisecond {
			return nil, call.BadRequest("query %d: the step must be at least 1ms", i+1)
		}
		var err error
		if queries[i].Expr, err = c.Team().ConfineFor(ctx, queries[i].Expr); call.IsA[*refusal.Error](err) {
			return nil, err
		} else if err != nil {
			return nil, call.BadRequest("query %d (%.200s): %v", i+1, d.Expr, err)
		}
		var valid bool
		queries[i].Variant, valid = variantOf(d)
		if !valid {
			return nil, call.BadRequest("query %d: error_kind must be relative or rank, max_error at least 0, and min_confidence from 0 to 1", i+1)
		}
	}
	return queries, nil
}

func putSet(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	queries, err := readQueries(ctx, c, b.Ruler.Defaults().Interval)
	if err = cmp.Or(checkSetName(c), err); err != nil {
		return err
	}
	if err := checkTeamsRoom(c.Team(), b.Sets(c), c.R.PathValue("name"), queries); err != nil {
		return call.BadRequest("%v", err)
	}
	version, err := b.Control.Put(ctx, c.StoredName(), queries)
	if err != nil {
		return call.ChangeFailed(err)
	}
	expanded, err := b.Ruler.PlanRecorded(ctx) // Or the version would be active, and done with its backfill, before their queries were planned.
	if err != nil {
		return call.ChangeFailed(err)
	}
	return c.SendJSON(apiv1.Version{Version: max(version, expanded)})
}

func deleteSet(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := checkSetName(c); err != nil {
		return err
	}
	version, err := b.Control.Delete(ctx, c.StoredName())
	if err != nil {
		return call.ChangeFailed(err)
	}
	return c.SendJSON(apiv1.Version{Version: version})
}

// checkSetName refuses a change that the ruler would undo within seconds.
func checkSetName(c *call.Call) error {
	if c.R.PathValue("name") == ruler.PlanSet {
		return call.BadRequest("the set %s follows the rules; change those, or choose another name", ruler.PlanSet)
	}
	return nil
}

func listSets(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := b.ConfirmPlan(ctx); err != nil {
		return err
	}
	sets := b.Sets(c)
	list := apiv1.SetList{Sets: []apiv1.SetSize{}}
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		list.Sets = append(list.Sets, apiv1.SetSize{Name: name, Queries: len(sets[name])})
	}
	return c.SendJSON(list)
}

func getSet(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := b.ConfirmPlan(ctx); err != nil {
		return err
	}
	name := c.R.PathValue("name")
	queries, ok := b.Sets(c)[name]
	if !ok {
		return call.NotFound("no set is named %q; GET /api/v1/plan/sets lists them", name)
	}
	set := apiv1.Set{Queries: make([]apiv1.Declared, len(queries))}
	for i, q := range queries {
		set.Queries[i] = declared(q)
	}
	return c.SendJSON(set)
}

// listLearned sends a page of the learned queries whose text has `search`.
func listLearned(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	search := p.Get("search")
	offset := call.Param(&p, "offset", 0, call.ParseLimit)
	limit := call.PageSize(&p)
	if p.Err != nil {
		return p.Err
	} else if err := b.ConfirmPlan(ctx); err != nil {
		return err
	}
	found := slices.DeleteFunc(b.Control.Learned(), func(l control.Learned) bool { return !strings.Contains(l.Query.Expr, search) })
	list := apiv1.LearnedList{Count: len(found), Queries: []apiv1.Learned{}}
	for _, l := range call.Page(found, offset, limit) {
		list.Queries = append(list.Queries, apiv1.Learned{ID: l.ID, Declared: declared(l.Query),
			State: cmp.Or(string(l.Status), "planned"), Reason: l.Why, Used: l.Used.UTC(), Until: l.Until.UTC()})
	}
	return c.SendJSON(list)
}

func dropLearned(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	version, err := b.Control.Drop(ctx, c.R.PathValue("id"))
	if errors.Is(err, control.ErrNotLearned) {
		return call.NotFound("%v; GET /api/v1/plan/learned lists them", err)
	} else if err != nil {
		return call.ChangeFailed(err)
	}
	return c.SendJSON(apiv1.Version{Version: version})
}

func rollout(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := b.ConfirmPlan(ctx); err != nil {
		return err
	}
	r, err := b.Engine.Rollout(ctx)
	if err != nil {
		return err
	}
	return c.SendJSON(r)
}

func explain(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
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
	return c.SendJSON(all)
}

func planBasis(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := b.ConfirmPlan(ctx); err != nil {
		return err
	}
	return c.SendJSON(apiv1.Basis{Basis: b.Control.Basis()})
}
