package logwriter

import (
	"sync/atomic"
	"time"
)

const (
	// The log's cost follows its syncs and messages more than its bytes, so under load records are kept apart.
	RecordSpacing = 20 * time.Millisecond
	// groupCommitWidth lets the shards of one request go together, though they are lined up one after another.
	groupCommitWidth = 2 * time.Millisecond
	// eagerWait is all that eager batches wait. Gateways send those on one beat, so it lets them share a record.
	eagerWait = time.Millisecond
)

// A GroupCommit has a store's writers append at the same moments. Their records then share a sync on each server,
// the messages between servers, and the threads that are woken for them. An idle store starts a group commit at once.
type GroupCommit struct{ last atomic.Int64 }

// due returns when a writer may append, given since when its batches wait and when it last did.
func (b *GroupCommit) due(waiting, appended time.Duration) time.Duration {
	last := time.Duration(b.last.Load())
	if last == 0 || appended < last && waiting < last+groupCommitWidth { // However late its goroutine has woken.
		return last
	}
	return last + RecordSpacing
}

// begin starts a group commit, unless the last is too recent.
func (b *GroupCommit) begin(t time.Duration) {
	if last := b.last.Load(); last == 0 || t >= time.Duration(last)+RecordSpacing {
		b.last.CompareAndSwap(last, int64(t))
	}
}
