package query

import (
	"strings"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
)

// warnOfRetention comes after the samples are read, so that it covers what was dropped meanwhile. Summaries are
// built from raw samples, again at every start, so it holds for them too.
func (a *attempt) warnOfRetention() {
	if len(a.shards) == 0 {
		return
	}
	warning, wereDropped := a.gaps().RetentionWarning(a.readsBefore)
	if warning != "" {
		a.answer.Warnings = append(a.answer.Warnings, warning)
		a.answer.BeyondRetention = a.answer.BeyondRetention || wereDropped
	}
}

// droppedEarly returns the time whose samples the query reads, and which were dropped for room before their retention was
// over. A rule whose window is longer than the retention makes do with what there is, as in Prometheus.
func (a *attempt) droppedEarly() []coverage.Withheld {
	horizon := a.gaps().Horizon()
	due := int64(0)
	if horizon <= 0 || !a.readsBefore(horizon) {
		return nil
	}
	if a.cfg.Retention != nil {
		if kept := a.cfg.Retention(); kept > 0 {
			due = a.now - kept.Milliseconds()
		}
	}
	if horizon <= due {
		return nil
	}
	return []coverage.Withheld{{From: due, To: horizon - 1}}
}

func (a *attempt) readsBefore(t int64) bool {
	if a.viewed != nil {
		return a.viewed.RawFrom < t
	}
	if a.query.Split != nil && a.usualLookback() && !strings.Contains(a.req.Expr, "@") {
		return a.req.Grid.Start-a.query.Reach+1 < t // This spares a summary answer the walk of its expression.
	}
	from, to := engine.Span(a.query.Expr, a.req.Grid, a.req.Lookback)
	return from <= to && from < t
}
