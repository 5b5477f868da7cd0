package shardlog

import (
	"github.com/nats-io/nats-server/v2/server"
)

// skipTrimmed moves each local replica that a power cut has emptied up to its Raft snapshot, and says
// whether it moved any; the server must then restart to notice.
//
// NATS syncs a replica only at a snapshot, and replays what follows from the Raft log. A trim past the
// snapshot deletes all that was synced, so a power cut can leave nothing. NATS then waits for a leader to
// send the trimmed entries, and if that befell every holder, there will be none.
func (l *Log) skipTrimmed(running *server.Server) (skipped bool) {
	for _, s := range l.streams {
		store, node := replica(running, s.name), raftNode(running, s.name)
		if store == nil || node == nil || !node.Leaderless() {
			continue
		}
		var state server.StreamState
		store.FastState(&state)
		last := lastInSnapshot(node)
		if state.Msgs > 0 || state.LastSeq >= last || !l.noPeerHas(s, last) {
			continue
		}
		if _, err := store.Compact(last + 1); err != nil {
			l.cfg.Logger.Error("cannot move an emptied replica of the log up to its snapshot", "stream", s.name, "err", err)
			continue
		}
		l.cfg.Logger.Warn("a power cut emptied a replica of the log; replaying it from its Raft log", "stream", s.name, "from", last+1)
		skipped = true
	}
	return skipped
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
