package capacity

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/roster/quota"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/pause"
	"vouch/internal/team"
)

const countEvery = 250 * time.Millisecond

// Config ties a keeper to its server.
type Config struct {
	Name    string
	Rosters func() []*rosterview.View          // by shard; nil where the server has none yet
	Policy  func() (*team.Policy, quota.Basis) // nil until the server knows it
	Excess  func() int64                       // bytes by which its memory is over the limit; positive while it is full
	Reserve int64                              // bytes that new series may take even then

	Pressing   func() int64 // the heap that is taken for series
	HasBacklog func() bool
	Surge      int64 // the most of that which a backlog may be taken to have caused
}

// A Keeper makes one server's quotas. The zero value has no opinion until Run. It is safe for concurrent use.
type Keeper struct{ latest atomic.Pointer[verdict] }

type verdict struct {
	quotas    quota.List
	exhausted bool
	promised  int64
	passing   int64
	series    map[string]int // by team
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

// Promised is the memory that the producers will still take as they go.
func (k *Keeper) Promised() int64 {
	if v := k.latest.Load(); v != nil {
		return v.promised
	}
	return 0
}

// Passing is the memory that a backlog has taken, and will give back.
func (k *Keeper) Passing() int64 {
	if v := k.latest.Load(); v != nil {
		return v.passing
	}
	return 0
}

// SeriesOf counts those of a team that have not ended.
func (k *Keeper) SeriesOf(team string) int {
	if v := k.latest.Load(); v != nil {
		return v.series[team]
	}
	return 0
}

// Run counts and decides until ctx ends.
func (k *Keeper) Run(ctx context.Context, cfg Config) {
	var count counter
	var heap backstop
	var lists lister
	var backlog surge
	spare := reserve{size: cfg.Reserve}
	for starting := true; pause.For(ctx, countEvery); {
		policy, basis := cfg.Policy()
		rosters := cfg.Rosters()
		if policy == nil { // A list without its limits and drops would lift them.
			continue
		}
		count.setTeams(policy.Teams())
		count.update(rosters)
		if starting && !spare.open { // A shard that is being opened has not grown.
			spare.owners = nil
		}
		starting = starting && slices.Contains(rosters, nil)
		if spare.owners == nil {
			spare.observe(count.bytes)
		} else {
			spare.observe(count.changed)
		}
		passing := min(cfg.Surge, backlog.observe(cfg.Pressing(), spare.added, cfg.HasBacklog(), time.Now()))
		excess := cfg.Excess()
		refused, exhausted := spare.decide(excess > 0)
		if heap.isPassed(excess, k.Promised(), cfg.Reserve*3/2, time.Now()) {
			exhausted = true
		}
		quotas := append(quotasOf(policy, count.series), cfg.roomForProducers(excess, len(rosters)))
		for _, o := range refused {
			why := fmt.Sprintf("a server's memory is full, and %.300s has grown most, so it gets no new series; drop or delete some, raise --memory or add servers", o)
			quotas = append(quotas, quota.Quota{Kind: quota.Memory, Selector: o.selector(), Why: why})
		}
		k.latest.Store(&verdict{quotas: lists.next(policy, basis, quotas, starting), exhausted: exhausted, passing: passing,
			promised: int64(count.staying) * leavingBytes, series: maps.Clone(count.series)})
	}
}

// roomForProducers is for each of so many shards. The heap shows new producers only seconds later, and a flood
// of them would pass the limit by then. So they get half of what is left, and the next wait for a new measurement.
func (cfg Config) roomForProducers(excess int64, shards int) quota.Quota {
	left := max(0, -excess) + cfg.Reserve
	return quota.Quota{Kind: quota.Producers, Selector: cfg.Name, Room: max(1, int(left/2/producerBytes)/max(1, shards))}
}
