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
		verdicts, err := nodes[0].store.Load().SubmitPromptly(t.Context(), encoded)
		return err == nil && verdicts[0].Outcome == batch.Held
	})
	nodes[1].stop()
	for _, n := range nodes[1:] { // A member of the log outlives its store.
		n.cfg.Log.Close()
	}
	if verdicts, err := nodes[0].store.Load().Submit(t.Context(), encoded); err != nil || verdicts[0].Outcome != batch.Saved {
		t.Errorf("sent again, it gets %+v, %v", verdicts, err)
	}
}
