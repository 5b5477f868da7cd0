package store

import (
	"fmt"
	"slices"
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
		verdicts, err := n.store.Load().SubmitWith(t.Context(), [][]byte{old.encode(), next.encode(), sample{"b", now}.encode()}, Haste{Promptly: true})
		return err == nil && verdicts[0].Outcome == batch.Held && verdicts[1].Outcome == batch.Held && verdicts[2].Outcome == batch.Saved
	})
	eventually(t, "every replica has read for it", func() bool {
		return n.offer(old) && nodes[1].prefetches.Load() > 0 && nodes[2].prefetches.Load() > 0
	})
}

func TestAStuckReplicaDoesNotHoldUpLateSamplesOfManyProducers(t *testing.T) {
	nodes, now := startCluster(t, 3, func(*Config) {}), time.Now().UnixMilli()
	s, stuck := nodes[0].store.Load(), nodes[2]
	save := func(at int64) {
		var encoded [][]byte
		for i := range 2 * prefetchesOfRequest {
			encoded = append(encoded, sample{fmt.Sprint("host-", i), at}.encode())
		}
		eventually(t, "all are acknowledged", func() bool {
			stuck.prefetches.Store(0)
			verdicts, err := s.Submit(t.Context(), encoded)
			return err == nil && !slices.ContainsFunc(verdicts, func(v batch.Verdict) bool { return v.Outcome != batch.Saved })
		})
	}
	save(now)

	stuck.stuck.Store(true)
	save(now - 3600_000)
	if asked := stuck.prefetches.Load(); asked > prefetchesOfRequest {
		t.Errorf("the request waited for it more than once, with %d batches", asked)
	}

	stuck.stop()
	eventually(t, "it is out of touch", func() bool {
		_, heard := s.directory.ReplicaOf(stuck.cfg.Name, 0)
		return !heard
	})
	save(now - 1800_000)
	if asked := stuck.prefetches.Load(); asked > 0 {
		t.Errorf("%d batches waited for a server that is known to be silent", asked)
	}
}
