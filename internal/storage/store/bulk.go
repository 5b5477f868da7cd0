package store

import (
	"runtime"
	"slices"
	"time"

	"vouch/internal/log/shardlog"
)

// Bulk is the batches beyond their producers' usual shares: history, a spool, a storm. It gets
// whatever the cluster has to spare. A bulkWindow keeps it from piling up in the log, where nothing
// can overtake it, and bulkTurns keep it from taking every core.

const (
	minBulkWindow, maxBulkWindow = 8 << 10, 2 * recordBytes
	// bulkDelay is about how long the bulk in a log may keep the next record waiting.
	bulkDelay = 200 * time.Millisecond
	// bulkPatience is the longest that bulk waits for a peer, which may be dead, or for a turn.
	bulkPatience = time.Second
	// peerPoll is how often a writer whose window is full looks at its peers' reports.
	peerPoll = 5 * time.Millisecond
)

// A bulkWindow bounds the bulk that a writer has sent and some copy of the shard has yet to apply.
// Bytes say little about cost, so it is as much as this copy has lately applied in bulkDelay. The time
// for the whole way through the log is no guide: when something else makes that long, less bulk does not help.
type bulkWindow struct {
	bytes   int
	out     []*parcel // oldest first
	cleared time.Duration
}

// room is how much bulk the next record may take: half the window, so that two can overlap.
func (b *bulkWindow) room(t time.Duration) int {
	if len(b.out) == 0 && t > b.cleared+bulkPatience {
		b.bytes = minBulkWindow
	}
	free := b.bytes
	for _, p := range b.out {
		free -= p.bulk
	}
	return min(free, b.bytes/2)
}

func (b *bulkWindow) resize(applied int, took time.Duration) {
	fitting := int(float64(applied) * float64(bulkDelay) / float64(max(took, time.Microsecond)))
	b.bytes = max(minBulkWindow, min(fitting, b.bytes+applied, maxBulkWindow))
}

// clear takes off the parcels that every copy has applied.
func (b *bulkWindow) clear(t time.Duration, everywhere func(uint64) bool) {
	b.out = slices.DeleteFunc(b.out, func(p *parcel) bool {
		if p.position == 0 || t-p.appended < bulkPatience && !everywhere(p.position) {
			return false
		}
		b.cleared = t
		return true
	})
}

// keptUp reports whether the other copies have applied position, but for those that are catching up or have fallen silent.
func (p *peers) keptUp(position uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.copies {
		if c.applied < position && now()-c.at < maxLag {
			return false
		}
	}
	return true
}

// newBulkTurns leaves a quarter of the cores, and at least one, to queries. Go has no priorities, and
// looks at the network mostly when a core is idle: with all busy, each request waits in line many times.
func newBulkTurns() chan struct{} {
	cores := runtime.GOMAXPROCS(0)
	return make(chan struct{}, max(1, cores-max(1, cores/4)))
}

// applyInTurn applies a record, after waiting for a turn if it has bulk.
func (f *follower) applyInTurn(e shardlog.Entry) error {
	if !isBulk(e.Data) {
		return f.applyRecord(e)
	}
	// The wait counts, since it is for other shards' bulk, and holds up this one's usual batches as much.
	defer func(began time.Duration) { f.writer.measure(len(e.Data), now()-began) }(now())
	select {
	case f.store.bulkTurns <- struct{}{}:
		defer func() { <-f.store.bulkTurns }()
	case <-time.After(bulkPatience): // Another shard is stuck, and this one has ticks to apply.
	}
	if err := f.applyRecord(e); err != nil {
		return err
	}
	f.reportDue = true // Its writer waits to hear of it.
	return f.core.Publish()
}
