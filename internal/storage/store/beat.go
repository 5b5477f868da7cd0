package store

import (
	"sync/atomic"
	"time"
)

const (
	// The log's cost follows its syncs and messages more than its bytes, so under load records are kept apart.
	recordSpacing = 20 * time.Millisecond
	// beatWidth lets the shards of one request go together, though they are lined up one after another.
	beatWidth = 2 * time.Millisecond
)

// A beat has a store's writers append at the same moments. Their records then share a sync on each server,
// the messages between servers, and the threads that are woken for them. An idle store starts a beat at once.
type beat struct{ last atomic.Int64 }

// due returns when a writer may append, given since when its batches wait and when it last did.
func (b *beat) due(waiting, appended time.Duration) time.Duration {
	last := time.Duration(b.last.Load())
	if last == 0 || appended < last && waiting < last+beatWidth { // However late its goroutine has woken.
		return last
	}
	return last + recordSpacing
}

// strike starts a beat, unless the last is too recent.
func (b *beat) strike(t time.Duration) {
	if last := b.last.Load(); last == 0 || t >= time.Duration(last)+recordSpacing {
		b.last.CompareAndSwap(last, int64(t))
	}
}
