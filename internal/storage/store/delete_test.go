package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

// The server is paused just after it has last seen that its client waits, and wakes after the second attempt and a refill.
func TestADeletionThatIsHeldUpDoesNotOutliveTheNext(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, func(c *Config) { c.Shards = 1 })
	saved := nodes[1].save("h", 1)
	all := logrecord.Selection{Selectors: []string{"m"}, Span: batch.Span{From: batch.Never, To: batch.Forever}}

	var looks atomic.Int32
	held, woken := make(chan struct{}), make(chan struct{})
	ctx := access.Awaited(t.Context(), func() bool {
		n := looks.Add(1)
		if n == 2 { // The first was for the barrier.
			close(held)
			<-woken
		}
		return n <= 2
	})
	var first sync.WaitGroup
	first.Go(func() {
		if nodes[0].store.Load().Delete(ctx, all) == nil {
			t.Error("the first attempt has succeeded")
		}
	})
	<-held
	eventually(t, "the second attempt succeeds", func() bool { return nodes[1].store.Load().Delete(t.Context(), all) == nil })
	nodes[1].readers()
	if len(nodes[1].samples()) > 0 {
		t.Error("nothing was deleted")
	}
	eventually(t, "the time is filled again", func() bool { return nodes[1].offer(saved[0]) })
	close(woken)
	first.Wait()
	if s := nodes[0].store.Load(); s.appendDeletion(t.Context(), s.handles[0].stream, all, now()-lease.Term) == nil {
		t.Error("a deletion has gone ahead, though it had been cut off from the log for as long as another takes")
	}
	nodes[1].wantAtOnce(append(saved, nodes[1].save("later", 1)...))
}
