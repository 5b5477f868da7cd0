package slabs

import (
	"testing"

	"vouch/internal/sched/memory"
)

// Late samples have one of eight shards, on the smallest server, compute 64 MiB of steps again within ten seconds.
func TestAnOutboxKeepsToASmallServersMemory(t *testing.T) {
	const shards = 8
	var s Summaries
	s.SetBudget(Budget{ShardBytes: memory.Least.Summaries() / shards, WorkBytes: memory.Least.Work()})
	slab := make([]byte, 1<<20)
	for i := range int64(64) {
		s.outbox.post(post{slab: slab, clock: i * 150})
	}
	inAll := shards * s.RecentBytes()
	if inAll == 0 || inAll > memory.Least.Summaries()/4 {
		t.Errorf("such shards keep %d MiB of a --memory of %v", inAll>>20, memory.Least)
	}
}
