package logwriter

import (
	"context"
	"sync"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const (
	maxQueuedBytes    = 16 << 20 // submitted to a shard and not yet sent
	pendingBatchBytes = 128      // what a batch counts for there, besides its own
	// A producer that keeps being refused counts as half as heavy after this, a third after twice this, and
	// so on. Its request grows meanwhile, so that it would otherwise never be the lightest.
	ageingSpan  = 4 * time.Second
	maxRefused  = 100_000
	maxMetered  = 50_000 // hosts in one shard, whether or not it has taken anything from them
	expireEvery = 100 * time.Millisecond
	// A collector sends once in five seconds, so this much in its epoch is usual whatever the meter knows.
	// A server that has just started knows nobody's usual rate, and learns none while it is crowded.
	modestBytes = 12 << 10
	// modestInAll is for what its host has lately sent, or a flood of such requests would all be usual.
	modestInAll = 1 << 20
	// However small a batch is, applying it takes a pass over its producer's series. So many of those count as a byte.
	seriesPerByte = 8
	// A batch of up to largestPiece bytes is likely one of hundreds in a push, which is answered only with the last of them.
	largestPiece = 2 << 10
)

// A PendingBatch is one submitted batch. Once it has left the write queue, it says where its verdict will be.
type PendingBatch struct {
	Encoded  []byte
	Producer string
	Series   int // that its producer has
	Kind     batch.Kind
	Probe    bool
	Owed     bool            // it is of a backlog that would never drain on what the server has to spare
	Eager    bool            // its sender waits with more
	Waiting  *sync.WaitGroup // counts the pending batches of its call that are still in a write queue

	queued    time.Duration
	overQuota bool
	last      bool // of its producer's in the call

	RecordInFlight *RecordInFlight // nil if it was never sent
	Slot           int
	After          uint64 // that of its decision, once it has one
	busy           bool   // it had to make way for others
	granted        bool   // it is a probe, and there is room
}

func (k *PendingBatch) host() string { return batch.HostOf(k.Producer) }

// weight is what it costs to apply, in bytes.
func (k *PendingBatch) weight() int { return len(k.Encoded) + k.Series/seriesPerByte }

// A writeQueue is the batches that wait for a shard's log: those within their producers' usual shares
// first, and then the lightest producers'. The writer's lock guards it.
type writeQueue struct {
	meter            share.Meter
	queue            share.Queue[*PendingBatch]
	refused          map[string]time.Duration // since when each has had nothing taken
	backlogAdmission backlogAdmission
	absent           func(producer string) bool // it has been declared so already

	expired time.Duration // when the queue was last searched for batches that waited too long
	crowded time.Duration // when anybody was last refused
	closed  time.Duration // when batches were last refused whoever sent them
	settled time.Duration // when a record of ours last came back from the log
	moved   time.Duration // when the last of those that had batches was sent

	turnedAway turnedAway

	keys []share.Key // for addAll
}

// refusing reports whether any producer's silence may be our own doing.
func (l *writeQueue) refusing(t time.Duration) bool { return t < l.closed+RefusingFor }

// refuse notes that a pending batch got nowhere. If the log has stood still, we are not busy but perhaps cut off,
// and another server should be tried.
func (l *writeQueue) refuse(k *PendingBatch, t time.Duration) {
	k.busy = t-l.settled < MaxLag
	l.crowded = t
	l.excuse(k, t)
}

// excuse notes that a producer's silence may be our own doing.
func (l *writeQueue) excuse(k *PendingBatch, t time.Duration) {
	l.turnedAway.note(k.Producer, t)
	if k.Kind == batch.Push || !l.absent(k.Producer) {
		l.turnedAway.await(k.host(), t)
	}
}

// addAll lines up the pending batches of one call, and answers its probes.
func (l *writeQueue) addAll(batches []*PendingBatch, t time.Duration) {
	l.keys = l.keys[:0]
	for _, k := range batches {
		l.keys = append(l.keys, share.KeyOf(k.host()))
	}
	l.meter.Warm(l.keys)
	for len(batches) > 0 {
		first := batches[0]
		n := 1
		bytes := len(batches[0].Encoded)
		for ; n < len(batches) && batches[n].Producer == first.Producer; n++ {
			bytes += len(batches[n].Encoded)
		}
		batches[n-1].last = true
		for _, k := range batches[:n] {
			if !k.Probe {
				l.add(k, t, bytes <= modestBytes && (k.Owed || k.Kind != batch.Push && k.Kind != batch.Resend))
			} else if k.granted = l.backlogAdmission.probe(k.host(), t); !k.granted {
				l.refuse(k, t)
			}
		}
		batches = batches[n:]
	}
}

func (l *writeQueue) add(k *PendingBatch, t time.Duration, modest bool) {
	crowded := t < max(l.crowded, l.closed)+RefusingFor || l.turnedAway.areAwaited(t)
	rank := l.meter.Charge(k.host(), k.weight(), t, crowded)
	rank.OverQuota = rank.OverQuota && !(modest && rank.Bytes <= modestInAll)
	if since, ok := l.refused[k.Producer]; ok {
		rank.Bytes /= 1 + float64(t-since)/float64(ageingSpan)
	}
	if isPiece := len(k.Encoded) <= largestPiece; isPiece || !rank.OverQuota {
		rank = rank.Rounded()
	}
	k.queued = t
	k.overQuota = rank.OverQuota
	k.Waiting.Add(1)
	l.queue.Push(k, rank, len(k.Encoded)+pendingBatchBytes)
	l.queue.Shed(maxQueuedBytes, func(last *PendingBatch) {
		l.refuse(last, t)
		last.busy = true
		l.dismiss(last)
	})
}

// stalled reports whether even the first in line has waited too long, so that the log must be away or too slow.
// A few hosts' batches show neither while the log moves: they may have made a flood their usual share, and others pass them.
func (l *writeQueue) stalled(t time.Duration) bool {
	return l.queue.Len() > 0 && !l.queue.First().overQuota && t-l.queue.First().queued > MaxLag && (t-l.moved > MaxLag || l.turnedAway.crowd.Many(t))
}

// expire turns away the over-quota data that has waited too long. The rest may wait out an election.
func (l *writeQueue) expire(t time.Duration) {
	if t < l.expired+expireEvery {
		return
	}
	l.expired = t
	if t > max(l.crowded, l.closed, l.turnedAway.awaitedUntil)+time.Minute {
		l.refused = nil
	}
	l.drop(func(k *PendingBatch) bool {
		if t-k.queued <= MaxLag {
			return false
		}
		if k.overQuota {
			l.refuse(k, t)
		} else {
			l.excuse(k, t)
		}
		return k.overQuota
	})
	if l.stalled(t) {
		l.closed = t
	}
}

// drop lets the chosen pending batches go unsent.
func (l *writeQueue) drop(chosen func(*PendingBatch) bool) {
	l.queue.Remove(func(k *PendingBatch) bool {
		if !chosen(k) {
			return false
		}
		l.dismiss(k)
		return true
	})
}

func (l *writeQueue) dismiss(k *PendingBatch) {
	l.meter.Refund(k.host(), k.weight())
	if l.refused == nil {
		l.refused = map[string]time.Duration{}
	}
	if _, already := l.refused[k.Producer]; !already && len(l.refused) < maxRefused {
		l.refused[k.Producer] = k.queued
	}
	l.release(k)
}

func (l *writeQueue) release(k *PendingBatch) {
	if k.last {
		l.backlogAdmission.leave(k.host(), k.RecordInFlight != nil)
	}
	k.Waiting.Done()
}

// fill moves batches into a record in flight, until it is full or has taken about overQuotaRoom bytes of over-quota data.
func (l *writeQueue) fill(p *RecordInFlight, overQuotaRoom int) {
	for passes := 0; l.queue.Len() > 0; {
		k := l.queue.First()
		if k.overQuota && p.overQuota >= overQuotaRoom || p.batches > 0 && p.size+k.weight() > recordBytes {
			break
		}
		l.queue.Pop()
		if k.overQuota {
			p.overQuota += len(k.Encoded)
		}
		k.RecordInFlight = p
		k.Slot = p.batches
		delete(l.refused, k.Producer)
		p.body = codec.AppendField(p.body, k.Encoded)
		passes += k.Series / seriesPerByte
		p.size = len(p.body) + passes
		p.batches++
		p.eager = p.eager || k.Eager
		l.release(k)
	}
}

// AwaitDecision returns what the shard made of a batch. Its verdict may not be given yet.
func AwaitDecision(ctx context.Context, k *PendingBatch) Decision {
	unknown := Decision{Verdict: batch.Verdict{Outcome: batch.Unknown}}
	switch {
	case k.granted:
		return Decision{Verdict: batch.Verdict{Outcome: batch.Saved}}
	case k.busy:
		return Decision{Verdict: batch.Verdict{Outcome: batch.Busy}}
	case k.RecordInFlight == nil:
		return unknown
	}
	if !k.RecordInFlight.isDone() {
		select {
		case <-k.RecordInFlight.done:
		case <-ctx.Done():
		}
	}
	if !k.RecordInFlight.isDone() || k.RecordInFlight.Decisions == nil {
		return unknown
	}
	return k.RecordInFlight.Decisions[k.Slot]
}
