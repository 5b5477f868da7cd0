package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// The paths at which servers ask each other for their parts.
const ownQueriesPath, recentQueriesPath = "/internal/v1/queries", "/internal/v1/queries/recent"

// logFailure passes over queries that are merely wrong, and those whose clients have gone.
func (a *API) logFailure(c *call, f *failure) {
	if f.refused == "" && f.status != http.StatusServiceUnavailable {
		return
	}
	byOwnDemand := f.status == http.StatusUnprocessableEntity || f.refused == refusal.Unplanned || f.refused == refusal.Accuracy || f.refused == refusal.CutExpired
	expr := func() string { return cmp.Or(c.params().Get("query"), c.r.URL.Path) }
	a.queryLog.Refused(&c.logged, c.r, expr, cmp.Or(string(f.refused), f.kind), f.message, !byOwnDemand)
}

func (a *API) ownQueries(c *call) error    { return c.sendData(a.queryLog.Queries()) }
func (a *API) recentQueries(c *call) error { return c.sendData(a.queryLog.Recent()) }

// fromEachServer returns their data by name, and a warning for each that has given none.
func fromEachServer[T any](a *API, c *call, path string) (data map[string]T, warnings []string) {
	data = map[string]T{}
	for _, r := range askAll[T](c.r.Context(), a, path) {
		if r.Error != "" {
			warnings = append(warnings, fmt.Sprintf("The queries of %s are missing: %s", r.Server, r.Error))
		} else {
			data[r.Server] = r.Data
		}
	}
	return data, warnings
}

// listQueries needs no majority, since it is wanted when things go wrong.
func (a *API) listQueries(c *call) error {
	p := c.params()
	limit := pageSize(&p)
	if p.err != nil {
		return p.err
	}
	parts, warnings := fromEachServer[apiv1.Queries](a, c, ownQueriesPath)
	all := apiv1.Queries{RefusedLately: map[string]int{}, CostlyRules: page(a.costlyRules(c), 0, limit)}
	gather := func(of func(apiv1.Queries) []apiv1.LoggedQuery, order int) (list []apiv1.LoggedQuery) {
		for server, part := range parts {
			for _, q := range of(part) {
				q.Server = server
				if c.sees(q.Caller.Team) {
					list = append(list, q)
				}
			}
		}
		slices.SortFunc(list, func(a, b apiv1.LoggedQuery) int { return order * a.Began.Compare(b.Began) })
		return page(list, 0, limit)
	}
	all.Running = gather(func(part apiv1.Queries) []apiv1.LoggedQuery { return part.Running }, +1)
	all.Slow = gather(func(part apiv1.Queries) []apiv1.LoggedQuery { return part.Slow }, -1)
	all.Refused = gather(func(part apiv1.Queries) []apiv1.LoggedQuery { return part.Refused }, -1)
	for _, part := range parts {
		for reason, n := range part.RefusedLately {
			if c.team() == nil {
				all.RefusedLately[reason] += n
			}
		}
	}
	return c.sendData(all, warnings...)
}

// costlyRules has first those that take the largest part of their intervals.
func (a *API) costlyRules(c *call) (all []apiv1.CostlyRule) {
	b := a.Node.Backend()
	if b == nil {
		return nil
	}
	l := b.Ruler.Ledger()
	for _, r := range c.rules(l) {
		var seconds float64
		if r.Records {
			seconds = b.Ruler.Health(r).Took.Seconds()
		} else {
			seconds = float64(l.States[r.ID].Took) / 1e6
		}
		if seconds > 0 {
			all = append(all, apiv1.CostlyRule{Name: r.Name, File: c.shownName(r.File), Seconds: seconds, Interval: certificate.Seconds(r.Group.Interval)})
		}
	}
	slices.SortStableFunc(all, func(a, b apiv1.CostlyRule) int { return cmp.Compare(b.Seconds/b.Interval, a.Seconds/a.Interval) })
	return all
}

// ruleNames returns those of the rules with each expression.
func (a *API) ruleNames() map[string][]string {
	names := map[string][]string{}
	if b := a.Node.Backend(); b != nil {
		for _, r := range b.Ruler.Ledger().Rules().Rules {
			names[r.Expr] = append(names[r.Expr], r.Name)
		}
	}
	return names
}
