package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query/gaps"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func (a *cutState) gaps() gaps.Shards {
	return gaps.Shards{Readers: a.shards, Now: a.now, KnownHorizon: a.cfg.Horizon, LostEarlier: a.cfg.Lost, Retention: a.cfg.Retention, Unwitnessed: a.cfg.Unwitnessed}
}

// GuessedMarkers returns a function that tells which stale markers of a selector's series only stand in for those that a restore may have lost.
// Only format 7 wrote such markers.
func (e *Engine) GuessedMarkers(ctx context.Context, matchers []*labels.Matcher) (func(labels.Labels, int64) bool, error) {
	shards, err := e.shardsFor(ctx, needOf([][]*labels.Matcher{matchers}, e.cfg.ProducerLabel))
	guesses := rosterview.Guesses{}
	return func(name labels.Labels, t int64) bool {
		id := name.Get(e.cfg.ProducerLabel)
		if name.Has(engine.SenderLabel) {
			name = labels.NewBuilder(name).Del(engine.SenderLabel).Labels()
		}
		return guesses.Has(shards[batch.ShardOf(id, len(shards))].Roster().Catalog(id), name, t)
	}, err
}

// warnOfLoss is for the series that nobody can be named for, since all word of them was lost too.
func (a *attempt) warnOfLoss() {
	reads := func(span batch.Span) bool {
		return !a.query.onlyAlerts && (a.readsAnyOf(span) || a.looksBackInto(span) || a.view.RestsOn(span))
	}
	if warning := a.gaps().LossWarning(reads); warning != "" {
		a.answer.Warnings = append(a.answer.Warnings, warning)
	}
}

// looksBackInto reports whether a lookback of the query, or of a rule behind it, reaches a span. A series that was lost
// in that span may have ended without a stale marker, so that the lookback would still show its last value.
func (a *cutState) looksBackInto(span batch.Span) bool {
	rule, recorded := a.coverageRule(), a.query.rules
	if a.grid.Len() == 0 || rule == nil {
		return false
	}
	own, _ := rule.Windows(a.grid) // A recorded name is its rule's last step, and has no lookback.
	if recorded == nil || slices.Contains(recorded.Uses, nil) {
		from, _ := engine.Span(a.query.Expr, a.grid, a.req.Lookback)
		own.From = min(own.From, from-1)
	}
	reads := recorded.Reads(own)
	return span.From < reads.To && span.To > reads.From
}

func (a *cutState) readsAnyOf(span batch.Span) bool {
	rule := a.coverageRule()
	if a.grid.Len() == 0 || rule == nil {
		return a.grid.Len() > 0
	}
	windows, _ := a.windows(rule, a.grid)
	windows.From -= max(0, a.req.Lookback-engine.Lookback).Milliseconds()
	return span.From < windows.To && span.To > windows.From
}
