package shardlog

import (
	"bytes"

	"vouch/internal/log/consensus"
)

type (
	// A History is one unbroken line of the logs' contents. A restore or a recovery begins a new one.
	History = consensus.History
	// A Loss is a stream that cannot go on, and what a recovery keeps of it.
	Loss = consensus.Loss
	// A Checkpoint is what this member has built from a stream. A recovery goes on from it where it is better than the logs.
	Checkpoint = consensus.Checkpoint
)

// History is the same for as long as the log is open.
func (l *Log) History() History { return *l.history.Load() }

// Founded says when the cluster began, in Unix ms, and whether that was with a backup.
func (l *Log) Founded() (at int64, restored bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.Founded()
}

// Superseded is closed once this member has gone over to another history. By then the log takes and gives
// nothing. Drop all that was built on it, close it, and open it again.
func (l *Log) Superseded() <-chan struct{} { return l.superseded.Done() }

// Err says why the member cannot go on, if the log was superseded for that reason. To open it again is then of no use.
func (l *Log) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.Err()
}

// Inherits reports whether what this member built from a stream of history h, up to a position, holds in the present history.
func (l *Log) Inherits(h History, stream string, position uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.Inherits(h, stream, position)
}

// MayPrecede reports whether the log may have been rolled back to before h, as far as it has heard yet.
func (l *Log) MayPrecede(h History) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.MayPrecede(h)
}

// Rival names a member, or a former one, that is at work in another history of this cluster, if there is one. Neither side has all that is acknowledged.
func (l *Log) Rival() string {
	rival, _ := l.rival.Load().(string)
	return rival
}

// askOutsiders looks for a rival among removed members, to whom this one does not listen.
func (l *Log) askOutsiders() {
	if l.mesh == nil {
		return
	}
	for _, m := range l.node.OutsidersToAsk() {
		l.mesh.Ask(m.Name, l.cfg.addrOf(m), func(name string, standing []byte) {
			l.do(func() { l.node.HearOutsider(name, standing) })
		})
	}
}

// AbsentAtRecovery is [consensus.Node.AbsentAtRecovery].
func (l *Log) AbsentAtRecovery() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.AbsentAtRecovery()
}

// Standing is [consensus.Node.Standing].
func (l *Log) Standing() (standing []byte) {
	l.do(func() { standing = l.node.Standing() })
	return standing
}

// Breaks returns the positions of a stream after which a restore or a recovery may have lost entries, oldest first.
// To its users, a restored stream looks as if all up to the backup had been trimmed.
func (l *Log) Breaks(stream string) []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.Breaks(stream)
}

// Base is [consensus.Node.Base].
func (l *Log) Base(stream string) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.Base(stream)
}

// FollowsFinal is [consensus.Node.FollowsFinal].
func (l *Log) FollowsFinal(stream string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.FollowsFinal(stream)
}

// Blanks returns the positions of a stream after which a recovery has emptied damaged entries, each with the time,
// in Unix ms, until which what follows may lack something.
func (l *Log) Blanks(stream string) map[uint64]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.Blanks(stream)
}

// SetCheckpoint says what this member has built from one of the streams that are Checkpointed.
func (l *Log) SetCheckpoint(stream string, c Checkpoint) {
	l.do(func() {
		if l.open.Err() == nil { // Or its positions are of a history that the node has left.
			l.node.SetCheckpoint(l.streams[stream], c)
		}
	})
}

// WantsCheckpoint reports whether what this member has built from a stream should be saved, as its log could not give that again.
func (l *Log) WantsCheckpoint(stream string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.open.Err() == nil && l.node.WantsCheckpoint(l.streams[stream])
}

// PlanRecovery says what Recover would give up. It fails while a member that could matter is out of touch, unless it is one to do without.
func (l *Log) PlanRecovery(without []string) ([]Loss, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.PlanRecovery(without)
}

// Recover has each stream that has lost most of its replicas, or is stuck on damage, go on from the best that is left. The log is then Superseded.
func (l *Log) Recover(without []string) (losses []Loss, err error) {
	l.do(func() {
		if l.open.Err() != nil {
			err = ErrClosed
		} else if losses, err = l.node.PlanRecovery(without); err == nil {
			l.node.Recover(losses)
		}
	})
	return losses, err
}

// followHistory opens the log on the node's first history, and shuts it as the node leaves that.
func (l *Log) followHistory() {
	n := l.node
	if l.history.Load() == nil {
		if n.Joined() || n.Err() != nil {
			l.history.Store(new(n.History()))
			l.adoptions = n.Adoptions()
			l.setPlacement(n.Placement()) // The founders' has their zones, and the same version as the one that it began with.
			close(l.joined)
		}
		return
	}
	failed := n.Err() != nil && n.Err() != ErrRemoved // Err says why. A removal shows in the placement.
	if n.Adoptions() != l.adoptions || failed {
		l.shut()
		if n.Joined() || failed { // The new history is on the disk.
			l.supersede()
		}
	}
}

// wrap begins a frame that only members of the same history take.
func (l *Log) wrap(dst []byte, kind byte) []byte { return append(append(dst, kind), l.History().ID...) }

func (l *Log) unwrap(frame []byte) (body []byte, ours bool) {
	history := l.history.Load()
	if history == nil || len(frame) == 0 || l.open.Err() != nil {
		return nil, false
	}
	return bytes.CutPrefix(frame[1:], []byte(history.ID))
}
