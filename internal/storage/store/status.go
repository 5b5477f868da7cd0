package store

import (
	"sync/atomic"

	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// Ready reports whether every shard has a lease, and the time is known. Heartbeats that are a little late
// do not count against it, since queries then only wait for the next tick.
func (s *Store) Ready() bool {
	_, behind := s.current(max(s.contacts.TickAfter(now()-logwriter.TickEvery), now()-lease.Term), never, shard.Need{})
	return behind == nil && s.cfg.Clock.Doubt() == nil
}

// Status never waits for the log or the disk.
func (s *Store) Status() apiv1.StoreStatus {
	status := apiv1.StoreStatus{Ready: s.Ready(), Halts: s.Halts()}
	for _, t := range s.handles {
		status.Shards = append(status.Shards, t.status())
	}
	return status
}

// RefusedOf counts the samples of a team that each replica on this server has refused since the server started.
func (s *Store) RefusedOf(team, selector string) (counts []apiv1.TeamRefusals) {
	for _, t := range s.handles {
		if !t.kept.Load() {
			continue
		}
		count := apiv1.TeamRefusals{Team: team, Shard: t.index}
		if n, some := t.replica.refusedOfTeams.Load(selector); some {
			count.Samples = n.(*atomic.Uint64).Load()
		}
		counts = append(counts, count)
	}
	return counts
}

func (r *replica) countRefusedOfTeams(bySelector map[string]uint64) {
	for selector, samples := range bySelector {
		n, _ := r.refusedOfTeams.LoadOrStore(selector, new(atomic.Uint64))
		n.(*atomic.Uint64).Add(samples)
	}
}

var outcomeNames = [...]string{
	batch.Saved: "saved", batch.Unknown: "unknown", batch.UnknownSeriesList: "unknown_series_list",
	batch.Gap: "gap", batch.Fenced: "fenced", batch.Invalid: "invalid", batch.Busy: "busy", batch.Held: "held",
}

// Verdicts counts those that Submit has given, by their outcome.
func (s *Store) Verdicts() map[string]uint64 {
	counts := map[string]uint64{}
	for outcome := batch.Saved; int(outcome) < len(outcomeNames); outcome++ {
		counts[outcomeNames[outcome]] = s.verdicts[outcome].Load()
	}
	return counts
}

func (t *handle) status() (status apiv1.ShardStatus) {
	if t.kept.Load() {
		status = t.replica.status()
	} else {
		status = t.mirrorStatus()
	}
	switch {
	case status.State != apiv1.ShardCatchingUp:
	case t.store.cfg.Log.WriteError() != nil:
		status.State = apiv1.ShardUnwritable
	case t.lacksMajority():
		status.State = apiv1.ShardNoMajority
	}
	return status
}

func (t *handle) mirrorStatus() apiv1.ShardStatus {
	status := apiv1.ShardStatus{Shard: t.index, State: apiv1.ShardCatchingUp}
	if r := (*t.store.readers.Load())[t.index]; r != nil {
		status.Position = r.Position()
	}
	if t.confirmedSince(now() - lease.Term) {
		status.State = apiv1.ShardMirrored
	}
	return status
}

func (r *replica) status() apiv1.ShardStatus {
	status := apiv1.ShardStatus{Shard: r.handle.index, Replica: true, Checkpoint: r.checkpointed(), QueuedBytes: r.writer.QueuedBytes(),
		Samples: r.samples.Load(), Refused: r.refused.Load(), Scrubbed: r.scrubbed.Load(), Repaired: r.repaired.Load()}
	if core := r.core.Load(); core != nil {
		status.Position, status.Summaries = core.Position(), core.Summaries().Counts()
	}
	if db := r.db.Load(); db != nil {
		status.Series, status.Horizon = db.Series(), max(0, db.Horizon())
		status.Damaged, status.Lost = db.Damage()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	status.State = r.state
	if r.serving() {
		status.State = apiv1.ShardServing
	} else if r.trouble != nil {
		status.Error = r.trouble.Error()
	}
	return status
}
