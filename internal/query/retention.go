package query

import (
	"fmt"
	"sort"
	"strings"

	"vouch/internal/promql/engine"
)

// horizon is the time before which some shard may have dropped samples, or zero.
func (a *attempt) horizon() (latest int64) {
	if a.cfg.Horizon != nil {
		return a.cfg.Horizon()
	}
	for _, s := range a.shards {
		latest = max(latest, s.Status().Horizon)
	}
	return latest
}

// warnOfRetention comes after the samples are read, so that it covers what was dropped meanwhile. Summaries are
// built from raw samples, again at every start, so it holds for them too.
func (a *attempt) warnOfRetention() {
	if len(a.shards) == 0 {
		return
	}
	horizon := a.horizon()
	if horizon > 0 && a.readsBefore(horizon) {
		a.answer.BeyondRetention = true
		a.answer.Warnings = append(a.answer.Warnings, fmt.Sprintf(
			"Vouch: the query reads from before %s, which is beyond the retention, so points that need those samples may be missing or wrong.",
			timeText(horizon)))
		if a.recorded != nil {
			g := a.req.Grid
			a.recorded.Expired = sort.Search(g.Len(), func(i int) bool {
				from, _ := engine.Span(a.query.expr, engine.Grid{Start: g.At(i), End: g.At(i)}, a.req.Lookback)
				return from >= horizon
			})
		}
	}
}

func (a *attempt) readsBefore(t int64) bool {
	if a.past != nil {
		return a.readsRawBefore(t)
	}
	if a.query.split != nil && a.usualLookback() && !strings.Contains(a.req.Expr, "@") {
		return a.req.Grid.Start-a.query.reach+1 < t // This spares a summary answer the walk of its expression.
	}
	from, to := engine.Span(a.query.expr, a.req.Grid, a.req.Lookback)
	return from <= to && from < t
}
