package query

import (
	"fmt"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/wire/batch"
)

// lostWeighs is how long after its end lost time can keep a rule from being decided, however long the rule's window.
const lostWeighs = 15 * 60_000

// lost yields the times that a restore or a recovery may have taken from the shards that the query reads.
func (a *attempt) lost(yield func(batch.Span) bool) {
	for _, s := range a.shards {
		for _, span := range s.Roster().Lost() {
			if a.query.onlyAlerts || !yield(span) {
				return
			}
		}
	}
}

// warnOfLoss is for the series that nobody can be named for, since all word of them was lost too.
func (a *attempt) warnOfLoss() {
	read := batch.Span{From: batch.Forever, To: batch.Never}
	for span := range a.lost {
		if a.readsAnyOf(span) {
			read = batch.Span{From: min(read.From, span.From), To: max(read.To, span.To)}
		}
	}
	if read.From >= read.To {
		return
	}
	when := "before " + timeText(min(read.To, a.now))
	if read.From > 0 {
		when = "between " + timeText(read.From) + " and " + timeText(min(read.To, a.now))
	}
	a.answer.Warnings = append(a.answer.Warnings, fmt.Sprintf(
		"Vouch: a restore or a recovery may have lost samples from %s, which the query reads, so whole series may be missing from those points.", when))
}

func (a *attempt) readsAnyOf(span batch.Span) bool {
	rule := a.coverageRule()
	if a.grid.Len() == 0 || rule == nil {
		return a.grid.Len() > 0
	}
	windows, _ := rule.Windows(a.grid)
	windows.From -= max(0, a.req.Lookback-engine.Lookback).Milliseconds()
	return span.From < windows.To && span.To > windows.From
}

// assessLoss tells an alerting rule that it can conclude nothing at the steps that rest on lost time.
func (a *attempt) assessLoss() {
	for span := range a.lost {
		rule := a.coverageRule()
		if rule == nil || !a.readsAnyOf(span) {
			continue
		}
		if unknown := rule.RestingOn(span, lostWeighs, a.grid); len(unknown) > 0 {
			a.answer.Withheld = append(a.answer.Withheld, unknown...)
			a.answer.Assessment = coverage.Assessment{Missing: a.answer.Assessment.Missing, True: coverage.Unsure, False: coverage.Unsure}
		}
	}
}
