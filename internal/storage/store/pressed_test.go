package store

import (
	"sync"
	"testing"

	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/batch"
)

func TestSamplesThatAreALittleLateCountOnlyJustAfterABacklog(t *testing.T) {
	var r pressure
	tail := lateBatches{ofTail: 100}
	got := [...]bool{r.isBacklog(tail, 0), r.isBacklog(lateBatches{ofBacklog: 100}, 0), r.isBacklog(tail, longestTail/2), r.isBacklog(tail, longestTail)}
	if got != [...]bool{false, true, true, false} {
		t.Errorf("before, in, just after and long after a backlog: %v", got)
	}
}

func TestAFewRevisionsHoldUpTheOtherVerdictsOnlyBriefly(t *testing.T) {
	punctual, late, relayed := logwriter.PendingBatch{Waiting: new(sync.WaitGroup)}, logwriter.PendingBatch{After: 7}, logwriter.PendingBatch{}
	few, most := promptWaitFor([]logwriter.PendingBatch{punctual, punctual, late}), promptWaitFor([]logwriter.PendingBatch{punctual, late, late, relayed, relayed})
	if few != briefWait || most != promptWait {
		t.Errorf("they wait for %v if few are late, and %v if most are", few, most)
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
