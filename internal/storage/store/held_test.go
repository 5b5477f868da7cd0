package store

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/wire/batch"
)

// When the batch comes again its log has no majority, so it cannot have been applied a second time.
func TestAHeldBatchIsAcknowledgedWithoutASecondTripThroughTheLog(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	var encoded [][]byte
	round := 0
	eventually(t, "a batch is held for a dead node's lease", func() bool {
		if round++; round > 1 { // On a busy machine the lease can run out first.
			nodes[2].start()
			nodes[2].awaitReady()
		}
		nodes[2].stop()
		encoded = [][]byte{sample{fmt.Sprint("new-", round), time.Now().UnixMilli()}.encode()}
		verdicts, err := nodes[0].store.Load().SubmitWith(t.Context(), encoded, Haste{Promptly: true})
		return err == nil && verdicts[0].Outcome == batch.Held
	})
	// A lease lapses only while a second node runs.
	r := nodes[0].replicaOf(fmt.Sprint("new-", round))
	r.peers.awaitRelease(t.Context(), r.peers.hold(), r.core.Load().Position(), nodes[0].store.Load().contacts.Lapsed)
	nodes[1].stop()
	for _, n := range nodes[1:] { // A member of the log outlives its store.
		n.cfg.Log.Close()
	}
	lastRecord, s := nodes[0].store.Load().cfg.Clock.Now().UnixMilli(), nodes[0].store.Load()
	verdicts, err := s.Submit(t.Context(), encoded)
	if err != nil || verdicts[0].Outcome != batch.Saved {
		t.Fatalf("sent again, it gets %+v, %v", verdicts, err)
	}
	// A receipt for a time in which the log has no record would show a loss.
	if shown, given := parseReceipt(s.Receipt(encoded, verdicts, lastRecord+1)); !given || shown.span.From > lastRecord {
		t.Errorf("the receipt is for %v, and the log has had no record since %d", shown.span, lastRecord)
	}
}
