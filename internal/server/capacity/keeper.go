package capacity

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/roster/quota"
)

const countEvery = 250 * time.Millisecond

// Config ties a keeper to its server.
type Config struct {
	Rosters func() []*roster.Roster // by shard; nil where the server has none yet
	Full    func() bool             // whether the server's memory is
	Reserve int64                   // bytes that new series may take even then
}

// A Keeper makes one server's quotas. The zero value has no opinion until Run. It is safe for concurrent use.
type Keeper struct{ latest atomic.Pointer[verdict] }

type verdict struct {
	quotas    quota.List
	exhausted bool
}

// Quotas is what the server's ticks are to tell its shards.
func (k *Keeper) Quotas() quota.List {
	if v := k.latest.Load(); v != nil {
		return v.quotas
	}
	return ""
}

// HasReserve reports whether a full server may go by Quotas, and need not refuse everybody's new series.
func (k *Keeper) HasReserve() bool {
	v := k.latest.Load()
	return v != nil && !v.exhausted
}

// Run counts and decides until ctx ends.
func (k *Keeper) Run(ctx context.Context, cfg Config) {
	var count counter
	spare := reserve{size: cfg.Reserve}
	for starting := true; pause.For(ctx, countEvery); {
		rosters := cfg.Rosters()
		count.update(rosters)
		if starting && !spare.open { // A shard that is being opened has not grown.
			spare.owners = nil
		}
		starting = starting && slices.Contains(rosters, nil)
		spare.observe(count.bytes)
		refused, exhausted := spare.decide(cfg.Full())
		var quotas []quota.Quota
		for _, o := range refused {
			why := fmt.Sprintf("a server's memory is full, and %.300s has grown most, so it gets no new series; drop or delete some, raise --memory or add servers", o)
			quotas = append(quotas, quota.Quota{Kind: quota.Memory, Selector: o.selector(), Why: why})
		}
		k.latest.Store(&verdict{quotas: quota.Encode(quotas), exhausted: exhausted})
	}
}
