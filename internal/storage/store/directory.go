package store

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"vouch/internal/log/placement"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/store/inventory"
)

// Horizon is the time before which retention may have dropped samples, or zero. It covers all that this
// node has read so far, and is never unknown: inventories may be lost, but each reply of a peer brings its own.
func (s *Store) Horizon() int64 {
	for _, t := range s.handles {
		if db := t.replica.db.Load(); db != nil {
			s.directory.RaiseHorizon(db.Horizon())
		}
	}
	return s.directory.Horizon()
}

// Replicas names the stores that have a shard caught up and backfilled right now.
func (s *Store) Replicas(shard int) []string {
	replicas := s.directory.Replicas(shard)
	maps.DeleteFunc(replicas, func(_ string, c inventory.ReplicaInfo) bool { return !c.Whole() })
	return slices.Sorted(maps.Keys(replicas))
}

func (s *Store) hearInventories(all [][]byte) {
	for _, data := range all {
		heard, ok := s.directory.Hear(data)
		if !ok {
			continue
		}
		for shard, spans := range heard.Lost {
			s.unsavedLosses.add(shard, spans)
		}
	}
	_ = s.unsavedLosses.save() // The next inventory tries again.
}

// takeInventory tells the others what this store has, and works out from theirs whom to ask, until ctx ends.
func (s *Store) takeInventory(ctx context.Context) {
	for running := true; running; running = pause.Beat(ctx, inventory.Every) {
		own := inventory.Inventory{Store: s.cfg.Name, Dialect: slabs.Dialect(), Replicas: map[int]inventory.ReplicaInfo{}, Closed: map[int]inventory.ClosedReplica{}, Retention: s.retention.Own(), Lost: s.unsavedLosses.all()}
		own.Horizon = s.Horizon()
		for i, t := range s.handles {
			t.replica.tellLog()
			if r, core := t.replica, t.replica.core.Load(); core != nil {
				filled := r.filled.Load() && !r.returning.Load()
				own.Replicas[i] = inventory.ReplicaInfo{Position: core.Position(), Checkpoint: r.checkpointed(), Serving: r.serving(), Filled: filled, Status: core.Status(), Usage: r.usage()}
			} else if t.kept.Load() {
				own.Closed[i] = r.asClosed()
			}
		}
		s.cfg.Log.Announce(s.topic(inventory.Topic), own.Encode())
		s.routes.Store(new(s.chooseRoutes()))
	}
}

// routes lists, for each shard, the other stores to turn to, best first.
type routes struct {
	reads, writes [][]string
	writers       [][]string // of its summaries, this store among them
	raw           [][]string // of its raw samples, which some may have dropped for room
	// outdone is the time before which the first of those has samples that this store lacks, or zero.
	outdone []int64
	urls    map[string]string
}

// chooseRoutes sends a shard's writes to one store, so that they share records, and spreads its
// reads. It reads from as few stores as it can, since a query waits for the slowest.
func (s *Store) chooseRoutes() routes {
	r := routes{urls: s.cfg.Peers()}
	self := max(0, slices.Index(slices.Sorted(maps.Keys(r.urls)), s.cfg.Name))
	chosen := map[string]bool{}
	for i, t := range s.handles {
		replicas, names := s.directory.Replicas(i), slices.Clone(s.cfg.Log.Owners(t.stream))
		for _, name := range slices.Sorted(maps.Keys(replicas)) {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		names = slices.DeleteFunc(names, func(name string) bool { return name == s.cfg.Name })
		byHealth := func(a, b string) int {
			return cmp.Or(trueFirst(replicas[a].Whole(), replicas[b].Whole()), trueFirst(replicas[a].Serving, replicas[b].Serving), s.slowLast(a, b))
		}
		reads := slices.Sorted(slices.Values(names))
		if len(reads) > 0 {
			reads = slices.Concat(reads[self%len(reads):], reads[:self%len(reads)])
			slices.SortStableFunc(reads, func(a, b string) int { return cmp.Or(byHealth(a, b), trueFirst(chosen[a], chosen[b])) })
			chosen[reads[0]] = chosen[reads[0]] || t.local() == nil
		}
		raw := slices.Clone(reads)
		slices.SortStableFunc(raw, func(a, b string) int {
			return cmp.Or(byHealth(a, b), cmp.Compare(replicas[a].Usage.LacksBefore, replicas[b].Usage.LacksBefore))
		})
		outdone := t.replica.usage().LacksBefore
		if len(raw) == 0 || !replicas[raw[0]].Serving || replicas[raw[0]].Usage.LacksBefore >= outdone {
			outdone = 0
		}
		r.raw, r.outdone = append(r.raw, raw), append(r.outdone, outdone)
		slices.SortStableFunc(names, byHealth)
		r.reads, r.writes = append(r.reads, reads), append(r.writes, names)
		r.writers = append(r.writers, s.likelyWriters(i))
	}
	return r
}

// slowLast orders stores by whether they have handed over what they lead.
func (s *Store) slowLast(a, b string) int {
	members := placement.Map{Members: s.cfg.Log.Members()}
	return trueFirst(!members.IsSlow(a), !members.IsSlow(b))
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// route names the other stores to read a shard from, best first.
func (s *Store) route(shard int) []string { return s.routes.Load().reads[shard] }
