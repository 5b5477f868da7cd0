package store

import (
	"testing"
	"time"

	"vouch/internal/wire/batch"
)

func TestAnOldSampleIsLookedUpBeforeItEntersTheLog(t *testing.T) {
	nodes, now := startCluster(t, 3, func(*Config) {}), time.Now().UnixMilli()
	n, old, next := nodes[0], sample{"a", now - 3600_000}, sample{"a", now}
	for _, s := range []sample{old, next} {
		eventually(t, "a sample is acknowledged", func() bool { return n.offer(s) })
	}
	eventually(t, "a replay waits apart, and takes its producer's later batches along", func() bool {
		verdicts, err := n.store.Load().SubmitPromptly(t.Context(), [][]byte{old.encode(), next.encode(), sample{"b", now}.encode()})
		return err == nil && verdicts[0].Outcome == batch.Held && verdicts[1].Outcome == batch.Held && verdicts[2].Outcome == batch.Saved
	})
	eventually(t, "every replica has read for it", func() bool {
		return n.offer(old) && nodes[1].prefetches.Load() > 0 && nodes[2].prefetches.Load() > 0
	})
}
