package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/query/coverage"
	"vouch/internal/query/gaps"
	"vouch/internal/query/ownseries"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// lostWeighs is how long after its end lost time can keep a question about presence from being decided, however long the rule's window.
const lostWeighs = 15 * 60_000

func (a *cutState) gaps() gaps.Shards {
	return gaps.Shards{Readers: a.shards, Now: a.now, KnownHorizon: a.cfg.Horizon, LostEarlier: a.cfg.Lost, Retention: a.cfg.Retention, Unwitnessed: a.cfg.Unwitnessed}
}

// lost yields the shards that the query reads, each with the times that it may have lost.
func (a *cutState) lost(yield func(int, batch.Span) bool) {
	if !a.query.onlyAlerts {
		a.gaps().Lost(yield)
	}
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

// lostHoles returns the lost time that the query reads.
func (a *attempt) lostHoles() (holes []coverage.Withheld) {
	for i, span := range a.lost {
		if a.shortBelow > 0 && a.query.need.Includes(i, len(a.shards)) && a.readsAnyOf(span) {
			from := coverage.Shard{ProducerLabel: a.cfg.ProducerLabel, Index: i, Of: len(a.shards)}
			holes = append(holes, coverage.Withheld{From: max(span.From, 0) + 1, To: span.To, Shard: from})
		}
	}
	return holes
}

// doubtPresence is for a query that asks whether series are there. No hole holds that back, but in time that was
// lost, or dropped for room, it is just what is not known.
func (a *attempt) doubtPresence() {
	doubt := func(span batch.Span, weighs int64) {
		rule := a.coverageRule()
		if rule == nil || a.shortBelow == 0 || !rule.AsksPresence() || !a.readsAnyOf(span) {
			return
		}
		a.answer.Unknown = append(a.answer.Unknown, rule.RestingOn(span, weighs, a.grid)...)
	}
	for i, span := range a.lost {
		if a.query.need.Includes(i, len(a.shards)) {
			doubt(span, lostWeighs)
		}
	}
	if a.view.DoubtsPresence() && !a.foundPresent() {
		a.answer.Unknown = append(a.answer.Unknown, coverage.Withheld{From: a.grid.Start, To: a.grid.End})
	}
	for _, hole := range a.droppedEarly() {
		if !a.foundPresent() {
			doubt(batch.Span{From: hole.From, To: hole.To}, a.now-hole.To)
		}
	}
}

// foundPresent reports whether the rule is only an `absent`, and false. No further sample could change that.
func (a *attempt) foundPresent() bool {
	return function.Negates.In(engine.Unwrap(a.query.Expr)) && len(engine.ToMatrix(a.answer.Value)) == 0
}

// holes returns what a reading lacks besides its producers' samples, or nil if that is nothing: steps of
// an archive, samples that were dropped for room or lost in a restore, and the series of a recording rule that fails.
func (a *attempt) holes() coverage.Holes {
	lost := a.lostHoles()
	for _, hole := range lost {
		a.answer.LostUntil = max(a.answer.LostUntil, min(hole.To, a.now))
	}
	dropped := append(a.droppedEarly(), lost...)
	if dropped == nil && !a.view.HasHoles() {
		return nil
	}
	return func(s *parser.VectorSelector) []coverage.Withheld {
		if ownseries.SelectsBuiltin(s.LabelMatchers) && ownseries.SavedPart(s.LabelMatchers) == nil {
			return nil
		}
		return a.view.Holes(s, dropped)
	}
}
