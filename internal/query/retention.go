package query

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/shard"
)

// horizonLife is how long the shards' word on their horizons is used, in milliseconds. They move
// those much longer than this before they drop anything.
const horizonLife = 1000

// A horizon is the time before which some shard may have dropped samples, or zero.
type horizon struct{ at, askedAt atomic.Int64 }

func (h *horizon) of(shards []shard.Reader, now int64) int64 {
	if age := now - h.askedAt.Load(); age < 0 || age >= horizonLife {
		var latest int64
		for _, s := range shards {
			latest = max(latest, s.Status().Horizon)
		}
		h.at.Store(latest)
		h.askedAt.Store(now)
		return latest
	}
	return h.at.Load()
}

// warnOfRetention follows the reading, so that it covers what was dropped meanwhile. Summaries are
// built from raw samples, again at every start, so it holds for them too.
func (a *attempt) warnOfRetention() {
	if len(a.shards) == 0 {
		return
	}
	horizon := a.horizon.of(a.shards, a.cfg.Now().UnixMilli())
	if horizon > 0 && a.readsBefore(horizon) {
		a.answer.BeyondRetention = true
		a.answer.Warnings = append(a.answer.Warnings, fmt.Sprintf(
			"Vouch: the query reads from before %s, which is beyond the retention, so points that need those samples may be missing or wrong.",
			time.UnixMilli(horizon).UTC().Format(time.RFC3339)))
	}
}

func (a *attempt) readsBefore(t int64) bool {
	if a.query.split != nil && a.usualLookback() && !strings.Contains(a.req.Expr, "@") {
		return a.req.Grid.Start-a.query.reach+1 < t // This spares a summary answer the walk of its expression.
	}
	from, to := engine.Span(a.query.expr, a.req.Grid, a.req.Lookback)
	return from <= to && from < t
}
