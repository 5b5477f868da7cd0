package shardlog

import (
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"vouch/internal/log/shardlog/guard"
	"vouch/internal/log/shardlog/natsdisk"
)

// A replica that is behind its own Raft snapshot waits for a leader to refill it, and
// cannot be elected meanwhile. This file moves it on when that leaves its group with no leader.

// unstick says whether it detached any replica; the server must then restart.
func (l *Log) unstick(running *server.Server, holed bool) bool {
	var detached atomic.Bool
	_ = l.forEachStream(func(s *stream) error { // At once, as detaching takes seconds.
		store, node := replica(running, s.name), raftNode(running, s.name)
		if store == nil || node == nil || !node.Leaderless() {
			return nil
		}
		if holed && len(l.fetch(l.life, s, stateOf(store).LastSeq+1).entries) > 0 {
			detach(running, s.name)
			detached.Store(true)
			l.mend(s, store)
		} else if last := lastInSnapshot(node); isEmptied(store, last) && l.wasTrimmed(s, node, last) {
			detach(running, s.name)
			detached.Store(true)
			l.skip(s, store, last)
		}
		return nil
	})
	return detached.Load()
}

func stateOf(store server.StreamStore) (state server.StreamState) {
	store.FastState(&state)
	return state
}

// mend extends a replica with committed entries from peers. NATS cuts a replica off at a damaged
// entry, and if the only whole member has the shortest Raft log, there can be no leader.
func (l *Log) mend(s *stream, store server.StreamStore) {
	for {
		entries := l.fetch(l.life, s, stateOf(store).LastSeq+1).entries
		if len(entries) == 0 {
			return
		}
		for _, e := range entries {
			const noHeaders = "NATS/1.0\r\n\r\n"
			if err := store.StoreRawMsg(s.subject, []byte(noHeaders), e.Data, e.Position, time.UnixMilli(e.Time).UnixNano(), 0, false); err != nil {
				l.cfg.Logger.Error("cannot mend a replica of the log", "stream", s.name, "err", err)
				return
			}
		}
		l.cfg.Logger.Warn("mended a replica of the log from a peer", "stream", s.name, "from", entries[0].Position, "entries", len(entries))
	}
}

// skip moves a replica that a power cut has emptied up to its Raft snapshot.
//
// NATS syncs a replica only at a snapshot, and replays what follows from the Raft log. A trim past the
// snapshot deletes all that was synced, so a power cut can leave nothing. NATS then waits for a leader to
// send the trimmed entries, and if that befell every holder, there will be none.
func (l *Log) skip(s *stream, store server.StreamStore, last uint64) {
	if !isEmptied(store, last) { // A leader came while it was being detached.
		return
	}
	if _, err := store.Compact(last + 1); err != nil {
		l.cfg.Logger.Error("cannot move an emptied replica of the log up to its snapshot", "stream", s.name, "err", err)
		return
	}
	l.cfg.Logger.Warn("a power cut emptied a replica of the log; replaying it from its Raft log", "stream", s.name, "from", last+1)
}

func isEmptied(store server.StreamStore, last uint64) bool {
	state := stateOf(store)
	return state.Msgs == 0 && state.LastSeq < last
}

// wasTrimmed says whether skipping an entry loses nothing: the Raft log will trim it anyway, or nobody has it.
func (l *Log) wasTrimmed(s *stream, node server.RaftNode, position uint64) bool {
	return natsdisk.TrimmedBefore(guard.DataDir(l.cfg.Dir), node.Group()) > position || l.noPeerHas(s, position)
}

// lastInSnapshot returns the stream's last position as of its newest Raft snapshot, or 0.
func lastInSnapshot(node server.RaftNode) uint64 {
	_, data, err := node.LoadLastSnapshot()
	if err != nil {
		return 0
	}
	state, err := server.DecodeStreamState(data)
	if err != nil {
		return 0
	}
	return state.LastSeq
}

// noPeerHas says whether every other holder has said that it lacks an entry. One that is silent may have
// it, untrimmed, and would drop it on following a leader that had skipped it.
func (l *Log) noPeerHas(s *stream, position uint64) bool {
	for _, peer := range l.peersOf(s) {
		if p := l.fetchFrom(l.life, peer, s, position); !p.trimmed && !p.short {
			return false
		}
	}
	return true
}
