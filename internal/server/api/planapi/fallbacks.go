package planapi

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"vouch/internal/sched/exact"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
)

func (a *handler) ownFallbacks(c *call.Call) error {
	b := a.Node.Backend()
	if b == nil {
		return call.ErrStarting
	}
	return c.SendData(b.Engine.Fallbacks())
}

// Fallbacks is the data of /api/v1/plan/fallbacks.
type Fallbacks struct {
	Count   int              `json:"count"`
	Queries []exact.Fallback `json:"queries"` // those that have taken longest in all come first
}

// fallbacks adds up the servers' recurring exact queries, and warns of each server that it lacks.
func (a *handler) fallbacks(c *call.Call) error {
	p := c.Params()
	limit := call.PageSize(&p)
	if p.Err != nil {
		return p.Err
	}
	parts, warnings := dispatch.FromEachServer[[]exact.Fallback](a.Dispatcher, c, "/api/v1/status/fallbacks")
	rules := a.ruleNames()
	byExpr := map[string]exact.Fallback{}
	for _, part := range parts {
		for _, f := range part {
			f.Rules = strings.Join(call.Page(rules[f.Expr], 0, 5), ", ")
			if other, ok := byExpr[f.Expr]; ok {
				f = f.Plus(other)
			}
			byExpr[f.Expr] = f
		}
	}
	all := slices.SortedFunc(maps.Values(byExpr), func(a, b exact.Fallback) int {
		return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), cmp.Compare(a.Expr, b.Expr))
	})
	return c.SendData(Fallbacks{len(all), call.Page(all, 0, limit)}, warnings...)
}

// ruleNames returns those of the rules with each expression.
func (a *handler) ruleNames() map[string][]string {
	names := map[string][]string{}
	if b := a.Node.Backend(); b != nil {
		for _, r := range b.Ruler.Ledger().Rules().Rules {
			names[r.Expr] = append(names[r.Expr], r.Name)
		}
	}
	return names
}

func costliest(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	limit := call.PageSize(&p)
	if p.Err != nil {
		return p.Err
	}
	costs, err := b.Engine.Costliest(ctx, limit)
	if err != nil {
		return err
	}
	return c.SendData(costs)
}
