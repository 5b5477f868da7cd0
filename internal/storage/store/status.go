package store

import (
	"vouch/internal/storage/lease"
	"vouch/internal/wire/batch"
)

// State says what a node's replica of a shard is doing.
type State string

// The states.
const (
	Loading    State = "loading"     // from its checkpoint
	Fetching   State = "fetching"    // a peer's snapshot, because the log no longer reaches back far enough
	CatchingUp State = "catching up" // with the log, or cut off from it
	Serving    State = "serving"
	Mirrored   State = "mirrored" // this node has no replica, and serves it from those of others
	Failed     State = "failed"   // and about to be reopened
	Stopped    State = "stopped"
)

// Status describes a store, for operators.
type Status struct {
	Ready  bool          `json:"ready"`
	Shards []ShardStatus `json:"shards"`
}

// ShardStatus describes a node's replica of one shard.
type ShardStatus struct {
	Shard       int    `json:"shard"`
	State       State  `json:"state"`
	Copy        bool   `json:"copy"`       // or else a mirror, of which only the position is known
	Position    uint64 `json:"position"`   // the last log record published
	Checkpoint  uint64 `json:"checkpoint"` // the last one that is safe on this node's disk
	Series      uint64 `json:"series"`     // in memory
	Samples     uint64 `json:"samples"`    // acknowledged since the server started
	Refused     uint64 `json:"refused"`    // likewise
	Horizon     int64  `json:"horizon"`    // of retention, in Unix ms; zero if nothing has been dropped
	QueuedBytes int    `json:"queued_bytes"`
	Error       string `json:"error,omitempty"` // why it is not serving, if something went wrong
}

// Ready reports whether every shard has caught up with its log within the last lease term.
func (s *Store) Ready() bool {
	_, behind := s.confirmedSince(now() - lease.Term)
	return behind == nil
}

// Status never waits for the log or the disk.
func (s *Store) Status() Status {
	status := Status{Ready: s.Ready()}
	for _, t := range s.handles {
		status.Shards = append(status.Shards, t.status())
	}
	return status
}

var outcomeNames = [...]string{
	batch.Saved: "saved", batch.Unknown: "unknown", batch.UnknownSeriesList: "unknown_series_list",
	batch.Gap: "gap", batch.Fenced: "fenced", batch.Invalid: "invalid", batch.Busy: "busy",
}

// Verdicts counts those that Submit has given, by their outcome.
func (s *Store) Verdicts() map[string]uint64 {
	counts := map[string]uint64{}
	for outcome := batch.Saved; int(outcome) < len(outcomeNames); outcome++ {
		counts[outcomeNames[outcome]] = s.verdicts[outcome].Load()
	}
	return counts
}

func (t *handle) status() ShardStatus {
	if t.kept.Load() {
		return t.replica.status()
	}
	status := ShardStatus{Shard: t.index, State: CatchingUp}
	if r := (*t.store.readers.Load())[t.index]; r != nil {
		status.Position = r.Position()
	}
	if t.confirmedSince(now() - lease.Term) {
		status.State = Mirrored
	}
	return status
}

func (r *replica) status() ShardStatus {
	status := ShardStatus{Shard: r.handle.index, Copy: true, Checkpoint: r.checkpointed(), QueuedBytes: r.writer.queuedBytes(),
		Samples: r.samples.Load(), Refused: r.refused.Load()}
	if core := r.core.Load(); core != nil {
		status.Position = core.Position()
	}
	if db := r.db.Load(); db != nil {
		status.Series, status.Horizon = db.Series(), max(0, db.Horizon())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	status.State = r.state
	if r.serving() {
		status.State = Serving
	} else if r.trouble != nil {
		status.Error = r.trouble.Error()
	}
	return status
}
