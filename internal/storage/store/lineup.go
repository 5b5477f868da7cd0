package store

import (
	"encoding/binary"
	"sync"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/wire/batch"
)

const (
	maxQueuedBytes = 16 << 20 // submitted to a shard and not yet sent
	ticketBytes    = 128      // what a batch counts for there, besides its own
	// A producer that keeps being refused counts as half as heavy after this, a third after twice this, and
	// so on. Its request grows meanwhile, so that it would otherwise never be the lightest.
	ageingSpan  = 4 * time.Second
	maxRefused  = 100_000
	expireEvery = 100 * time.Millisecond
	// A collector sends once in five seconds, so this much in its epoch is usual whatever the meter knows.
	// A server that has just started knows nobody's habit, and learns none while it is crowded.
	modestBytes = 12 << 10
)

// A ticket is one submitted batch. Once it has left the lineup, it says where its verdict will be.
type ticket struct {
	encoded  []byte
	producer string
	kind     batch.Kind
	knock    bool
	waiting  *sync.WaitGroup // counts the tickets of its call that are still in a lineup

	queued time.Duration
	bulk   bool
	last   bool // of its producer's in the call

	parcel  *parcel // nil if it was never sent
	slot    int
	busy    bool // it had to make way for others
	invited bool // it is a knock, and there is room
}

// A lineup is the batches that wait for a shard's log: those within their producers' usual shares
// first, and then the lightest producers'. The writer's lock guards it.
type lineup struct {
	meter   share.Meter
	queue   share.Queue[*ticket]
	refused map[string]time.Duration // since when each has had nothing taken
	door    door
	absent  func(producer string) bool // it has been declared so already

	expired    time.Duration // when the queue was last searched for batches that waited too long
	crowded    time.Duration // when anybody was last refused
	turnedAway time.Duration // likewise, of those who could be declared absent for it
	settled    time.Duration // when a record of ours last came back from the log
}

// deaf reports whether some producer's silence may be our own doing.
func (l *lineup) deaf(t time.Duration) bool { return t < l.turnedAway+deafFor }

// refuse notes that a ticket got nowhere. If the log has stood still, we are not busy but perhaps cut off,
// and another server should be tried.
func (l *lineup) refuse(k *ticket, t time.Duration) {
	k.busy, l.crowded = t-l.settled < maxLag, t
	if k.kind == batch.Push || !l.absent(k.producer) {
		l.turnedAway = t
	}
}

// addAll lines up the tickets of one call, and answers its knocks.
func (l *lineup) addAll(tickets []*ticket, t time.Duration) {
	for len(tickets) > 0 {
		first, n, bytes := tickets[0], 1, len(tickets[0].encoded)
		for ; n < len(tickets) && tickets[n].producer == first.producer; n++ {
			bytes += len(tickets[n].encoded)
		}
		tickets[n-1].last = true
		for _, k := range tickets[:n] {
			if !k.knock {
				l.add(k, t, bytes <= modestBytes && k.kind != batch.Push && k.kind != batch.Resend)
			} else if k.invited = l.door.knock(k.producer, t); !k.invited {
				l.refuse(k, t)
			}
		}
		tickets = tickets[n:]
	}
}

func (l *lineup) add(k *ticket, t time.Duration, modest bool) {
	rank := l.meter.Charge(k.producer, len(k.encoded), t, t < max(l.crowded, l.turnedAway)+deafFor)
	rank.Bulk = rank.Bulk && !modest
	if since, ok := l.refused[k.producer]; ok {
		rank.Bytes /= 1 + float64(t-since)/float64(ageingSpan)
	}
	k.queued, k.bulk = t, rank.Bulk
	k.waiting.Add(1)
	l.queue.Push(k, rank, len(k.encoded)+ticketBytes)
	l.queue.Shed(maxQueuedBytes, func(last *ticket) {
		l.refuse(last, t)
		last.busy = true
		l.dismiss(last)
	})
}

// stalled reports whether even the first in line has waited too long, so that the log must be away.
func (l *lineup) stalled(t time.Duration) bool {
	return l.queue.Len() > 0 && !l.queue.First().bulk && t-l.queue.First().queued > maxLag
}

// expire turns away the bulk that has waited too long. The rest may wait out an election.
func (l *lineup) expire(t time.Duration) {
	if t < l.expired+expireEvery {
		return
	}
	l.expired = t
	if t > max(l.crowded, l.turnedAway)+time.Minute {
		l.refused = nil
	}
	l.drop(func(k *ticket) bool {
		if t-k.queued <= maxLag {
			return false
		}
		if k.bulk {
			l.refuse(k, t)
		} else {
			l.turnedAway = t
		}
		return k.bulk
	})
}

// drop lets the chosen tickets go unsent.
func (l *lineup) drop(chosen func(*ticket) bool) {
	l.queue.Remove(func(k *ticket) bool {
		if !chosen(k) {
			return false
		}
		l.dismiss(k)
		return true
	})
}

func (l *lineup) dismiss(k *ticket) {
	l.meter.Refund(k.producer, len(k.encoded))
	if l.refused == nil {
		l.refused = map[string]time.Duration{}
	}
	if _, already := l.refused[k.producer]; !already && len(l.refused) < maxRefused {
		l.refused[k.producer] = k.queued
	}
	l.release(k)
}

func (l *lineup) release(k *ticket) {
	if k.last {
		l.door.leave(k.producer, k.parcel != nil)
	}
	k.waiting.Done()
}

// fill moves batches into a parcel, until it is full or has taken about bulkRoom bytes of bulk.
func (l *lineup) fill(p *parcel, bulkRoom int) {
	p.body = make([]byte, 0, min(l.queue.Bytes()+binary.MaxVarintLen32*l.queue.Len(), recordBytes))
	for l.queue.Len() > 0 {
		k := l.queue.First()
		if k.bulk && p.bulk >= bulkRoom || p.batches > 0 && len(p.body)+len(k.encoded) > recordBytes {
			break
		}
		l.queue.Pop()
		if k.bulk {
			p.bulk += len(k.encoded)
		}
		k.parcel, k.slot = p, p.batches
		delete(l.refused, k.producer)
		p.body = appendField(p.body, k.encoded)
		p.batches++
		l.release(k)
	}
	p.size = len(p.body)
}
