package logwriter

import (
	"slices"
	"time"
)

// Over-quota data is the batches beyond their producers' usual shares: history, a spool, a storm. It gets
// whatever the cluster has to spare. An overQuotaWindow keeps it from piling up in the log, where nothing
// can overtake it, and the store's turns keep it from taking every core.

const (
	minOverQuotaWindow, maxOverQuotaWindow = 8 << 10, 2 * recordBytes
	// overQuotaDelay is about how long the over-quota data in a log may keep the next record waiting.
	overQuotaDelay = 200 * time.Millisecond
	// OverQuotaTimeout is the longest that over-quota data waits for a peer, which may be dead, or for a turn.
	OverQuotaTimeout = time.Second
	// PeerPoll is how often a writer whose window is full looks at its peers' reports.
	PeerPoll = 5 * time.Millisecond
)

// An overQuotaWindow bounds the over-quota data that a writer has sent and some replica of the shard has yet to apply.
// Bytes say little about cost, so it is as much as this replica has lately applied in overQuotaDelay. The time
// for the whole way through the log is no guide: when something else makes that long, less over-quota data does not help.
type overQuotaWindow struct {
	bytes   int
	out     []*RecordInFlight // oldest first
	cleared time.Duration
}

// room is how much over-quota data the next record may take: half the window, so that two can overlap.
func (b *overQuotaWindow) room(t time.Duration) int {
	if len(b.out) == 0 && t > b.cleared+OverQuotaTimeout {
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
	b.out = slices.DeleteFunc(b.out, func(p *RecordInFlight) bool {
		if p.position == 0 || t-p.appended < OverQuotaTimeout && !everywhere(p.position) {
			return false
		}
		b.cleared = t
		return true
	})
}
