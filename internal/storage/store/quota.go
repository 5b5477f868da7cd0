package store

import (
	"runtime"
	"slices"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/storage/store/logrecord"
)

// Over-quota data is the batches beyond their producers' usual shares: history, a spool, a storm. It gets
// whatever the cluster has to spare. A overQuotaWindow keeps it from piling up in the log, where nothing
// can overtake it, and overQuotaTurns keep it from taking every core.

const (
	minOverQuotaWindow, maxOverQuotaWindow = 8 << 10, 2 * recordBytes
	// overQuotaDelay is about how long the over-quota data in a log may keep the next record waiting.
	overQuotaDelay = 200 * time.Millisecond
	// overQuotaTimeout is the longest that over-quota data waits for a peer, which may be dead, or for a turn.
	overQuotaTimeout = time.Second
	// peerPoll is how often a writer whose window is full looks at its peers' reports.
	peerPoll = 5 * time.Millisecond
)

// An overQuotaWindow bounds the over-quota data that a writer has sent and some replica of the shard has yet to apply.
// Bytes say little about cost, so it is as much as this replica has lately applied in overQuotaDelay. The time
// for the whole way through the log is no guide: when something else makes that long, less over-quota data does not help.
type overQuotaWindow struct {
	bytes   int
	out     []*recordInFlight // oldest first
	cleared time.Duration
}

// room is how much over-quota data the next record may take: half the window, so that two can overlap.
func (b *overQuotaWindow) room(t time.Duration) int {
	if len(b.out) == 0 && t > b.cleared+overQuotaTimeout {
		b.bytes = minOverQuotaWindow
	}
	free := b.bytes
	for _, p := range b.out {
		free -= p.overQuota
	}
	return min(free, b.bytes/2)
}

func (b *overQuotaWindow) resize(applied int, took time.Duration) {
	fitting := int(float64(applied) * float64(overQuotaDelay) / float64(max(took, time.Microsecond)))
	b.bytes = max(minOverQuotaWindow, min(fitting, b.bytes+applied, maxOverQuotaWindow))
}

// clear takes off the records in flight that every replica has applied.
func (b *overQuotaWindow) clear(t time.Duration, everywhere func(uint64) bool) {
	b.out = slices.DeleteFunc(b.out, func(p *recordInFlight) bool {
		if p.position == 0 || t-p.appended < overQuotaTimeout && !everywhere(p.position) {
			return false
		}
		b.cleared = t
		return true
	})
}

// keptUp reports whether the other replicas have applied position, but for those that are catching up or have fallen silent.
func (p *peers) keptUp(position uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.replicas {
		if c.applied < position && now()-c.at < maxLag {
			return false
		}
	}
	return true
}

// newOverQuotaTurns leaves a quarter of the cores, and at least one, to queries. Go has no priorities, and
// looks at the network mostly when a core is idle: with all busy, each request waits in line many times.
func newOverQuotaTurns() chan struct{} {
	cores := runtime.GOMAXPROCS(0)
	return make(chan struct{}, max(1, cores-max(1, cores/4)))
}

// applyInTurn applies a record, after waiting for a turn if it has over-quota data.
func (f *follower) applyInTurn(e shardlog.Entry) error {
	if !logrecord.IsOverQuota(e.Data) {
		return f.applyRecord(e)
	}
	// The wait counts, since it is for other shards' over-quota data, and holds up this one's usual batches as much.
	defer func(began time.Duration) { f.writer.measure(len(e.Data), now()-began) }(now())
	select {
	case f.store.overQuotaTurns <- struct{}{}:
		defer func() { <-f.store.overQuotaTurns }()
	case <-time.After(overQuotaTimeout): // Another shard is stuck, and this one has ticks to apply.
	}
	if err := f.applyRecord(e); err != nil {
		return err
	}
	f.reportDue = true // Its writer waits to hear of it.
	return f.core.Publish()
}
