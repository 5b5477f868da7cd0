package store

import (
	"testing"
	"time"

	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

func TestRepairsRestOnlyWhileLateSamplesWaitForCores(t *testing.T) {
	const job, span = 100 * time.Millisecond, 100 * time.Second
	shareOf := func(kind slabs.Kind, pressedUntil time.Duration) float64 {
		var r rightOfWay
		var ran time.Duration
		for at := time.Duration(0); at < span; at += job {
			if at < pressedUntil {
				r.press(at, 0)
				r.charge(slabs.History, at-job, at) // One kind's debts are not another's.
			}
			if r.restLeft(kind, at) <= 0 {
				r.charge(kind, at, at+job)
				ran += job
			}
		}
		return float64(ran) / float64(span)
	}
	dashboards, rules := shareOf(slabs.Awaited, span), shareOf(slabs.AwaitedByRules, span)
	if dashboards == 0 || dashboards > 0.1 || rules < 2*dashboards {
		t.Errorf("in a backlog, dashboards have %.2f of the time, and rules %.2f", dashboards, rules)
	}
	if calm, after := shareOf(slabs.Awaited, 0), shareOf(slabs.History, 10*time.Second); calm != 1 || after < 0.87 {
		t.Errorf("repairs have %.2f of the time in calm, and %.2f if the first tenth has a backlog", calm, after)
	}
}

func TestSamplesThatAreALittleLateCountOnlyJustAfterABacklog(t *testing.T) {
	var r rightOfWay
	tail := lateBatches{ofTail: 100}
	got := [...]bool{r.isBacklog(tail, 0), r.isBacklog(lateBatches{ofBacklog: 100}, 0), r.isBacklog(tail, longestTail/2), r.isBacklog(tail, longestTail)}
	if got != [...]bool{false, true, true, false} {
		t.Errorf("before, in, just after and long after a backlog: %v", got)
	}
}

func TestALatePieceMayHaveSeveralScrapesButNoHistory(t *testing.T) {
	const now = 3600_000
	for span, want := range map[batch.Span]bool{
		{From: now - 60_001, To: now - 60_000}: true,
		{From: now - 75_001, To: now - 60_000}: true,
		{From: 0, To: now - 60_000}:            false,
		{From: now - 15_001, To: now}:          false,
	} {
		if isLatePiece(batch.Header{Kind: batch.Push}, span, now) != want {
			t.Errorf("%+v: want %v", span, want)
		}
	}
}
