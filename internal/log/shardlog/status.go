package shardlog

import (
	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
	"vouch/internal/wire/apiv1"
)

// Stream says how a stream stands: who leads it, whether it has a majority, and who is missing. Like
// the other methods here, it asks no other member, so it answers at once whatever has failed.
func (l *Log) Stream(name string) consensus.Status {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.Status(l.streams[name])
}

// Votes reports whether each of this member's replicas has its vote, but for those that are moving here.
// One on a new or doubtful disk has none until it has caught up.
func (l *Log) Votes() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.Votes()
}

// Progress is the share of a stream's entries that a member has.
func (l *Log) Progress(stream, member string) float64 {
	replicas := l.Stream(stream).Replicas
	own := replicas[member]
	most := uint64(1)
	if own.Whole {
		return 1
	}
	for _, r := range replicas {
		most = max(most, r.Position-r.Base.Position)
	}
	return float64(own.Position-own.Base.Position) / float64(most)
}

// Status describes every stream.
func (l *Log) Status() apiv1.LogStatus {
	l.mu.Lock()
	defer l.mu.Unlock()
	members := len(l.Members())
	status := apiv1.LogStatus{Members: members, Connected: len(l.node.Health().Up), Replicas: min(placement.Replicas, members)}
	for stream, name := range l.cfg.Streams {
		s := l.node.Status(stream)
		own := s.Replicas[l.cfg.Name]
		described := apiv1.StreamStatus{
			Name: name, Leading: own.Leading, Committed: l.node.Committed(stream),
			Leader: s.Leader, Majority: s.Majority, Missing: s.Missing, Emptied: s.Emptied,
		}
		if own.ID != 0 {
			described.First, described.Last, described.Bytes = own.Base.Position+1, own.Position, l.node.Bytes(stream)
		}
		status.Streams = append(status.Streams, described)
	}
	return status
}
