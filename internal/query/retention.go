package query

import (
	"fmt"
	"strings"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/wire/batch"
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
		a.warnOfTimeBefore(horizon)
	} else if cut := a.importCut(); cut > horizon && a.readsBefore(cut) {
		a.warnOfTimeBefore(cut)
	} else if horizon <= 0 {
		a.warnOfCutImport()
	}
}

// importCut is the time before which an import has left history out for the retention, or zero.
func (a *attempt) importCut() (latest int64) {
	for _, s := range a.shards {
		latest = max(latest, s.Roster().ImportCut())
	}
	return latest
}

// warnOfCutImport is for an importer before 0.4, which did not state its cut. It covers the history that was left out for the retention, until the first samples are dropped
// and the horizon covers it. The sign is that the shards' samples begin at the retention's edge, or before.
func (a *attempt) warnOfCutImport() {
	if a.cfg.Retention == nil {
		return
	}
	kept := a.cfg.Retention()
	edge := a.now - (kept - batch.ImportMargin).Milliseconds()
	if kept <= batch.ImportMargin || !a.readsBefore(edge) {
		return
	}
	oldest := earliestOf(a.shards)
	wait := min(time.Hour, kept/24).Milliseconds() // for a slow target's first sample
	if whole := min(oldest, edge); oldest <= edge+wait && a.readsBefore(whole) {
		a.warnOfTimeBefore(whole)
	}
}

func (a *attempt) warnOfTimeBefore(t int64) {
	a.answer.Warnings = append(a.answer.Warnings, fmt.Sprintf(
		"Vouch: the query reads from before %s, which is beyond the retention, so points that need those samples may be missing or wrong.",
		timeText(t)))
}

// droppedEarly returns the time whose samples the query reads, and which were dropped for room before their retention was
// over. A rule whose window is longer than the retention makes do with what there is, as in Prometheus.
func (a *attempt) droppedEarly() []coverage.Withheld {
	horizon, due := a.horizon(), int64(0)
	if a.shortBelow == 0 || horizon <= 0 || !a.readsBefore(horizon) {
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
