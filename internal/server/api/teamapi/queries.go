package teamapi

import (
	"cmp"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

// The paths at which servers ask each other for their parts.
const ownQueriesPath, recentQueriesPath = "/internal/v1/queries", "/internal/v1/queries/recent"

func (a *handler) ownQueries(c *call.Call) error    { return c.SendData(a.QueryLog.Queries()) }
func (a *handler) recentQueries(c *call.Call) error { return c.SendData(a.QueryLog.Recent()) }

// listQueries needs no majority, since it is wanted when things go wrong.
func (a *handler) listQueries(c *call.Call) error {
	p := c.Params()
	limit := call.PageSize(&p)
	if p.Err != nil {
		return p.Err
	}
	parts, warnings := dispatch.FromEachServer[apiv1.Queries](a.Dispatcher, c, ownQueriesPath)
	all := apiv1.Queries{RefusedLately: map[string]int{}, CostlyRules: call.Page(a.costlyRules(c), 0, limit)}
	gather := func(of func(apiv1.Queries) []apiv1.LoggedQuery, order int) (list []apiv1.LoggedQuery) {
		for server, part := range parts {
			for _, q := range of(part) {
				q.Server = server
				if c.Sees(q.Caller.Team) {
					list = append(list, q)
				}
			}
		}
		slices.SortFunc(list, func(a, b apiv1.LoggedQuery) int { return order * a.Began.Compare(b.Began) })
		return call.Page(list, 0, limit)
	}
	all.Running = gather(func(part apiv1.Queries) []apiv1.LoggedQuery { return part.Running }, +1)
	all.Slow = gather(func(part apiv1.Queries) []apiv1.LoggedQuery { return part.Slow }, -1)
	all.Refused = gather(func(part apiv1.Queries) []apiv1.LoggedQuery { return part.Refused }, -1)
	for _, part := range parts {
		for reason, n := range part.RefusedLately {
			if c.Team() == nil {
				all.RefusedLately[reason] += n
			}
		}
	}
	return c.SendData(all, warnings...)
}

// costlyRules has first those that take the largest part of their intervals.
func (a *handler) costlyRules(c *call.Call) (all []apiv1.CostlyRule) {
	b := a.Node.Backend()
	if b == nil {
		return nil
	}
	l := b.Ruler.Ledger()
	for _, r := range c.Rules(l) {
		var seconds float64
		if r.Records {
			seconds = b.Ruler.Health(r).Took.Seconds()
		} else {
			seconds = float64(l.States[r.ID].Took) / 1e6
		}
		if seconds > 0 {
			all = append(all, apiv1.CostlyRule{Name: r.Name, File: c.ShownName(r.File), Seconds: seconds, Interval: certificate.Seconds(r.Group.Interval)})
		}
	}
	slices.SortStableFunc(all, func(a, b apiv1.CostlyRule) int { return cmp.Compare(b.Seconds/b.Interval, a.Seconds/a.Interval) })
	return all
}
