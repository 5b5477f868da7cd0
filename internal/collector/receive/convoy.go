package receive

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"time"
)

// nextPushWithin is for how long a sender keeps its place after its last reply.
const nextPushWithin = 250 * time.Millisecond

// A convoy has senders of many hosts catch up one after another, if the cluster is too slow for all at once.
//
// Each queue of a Prometheus has one push under way, with a second or so of its samples, so it gains only while acks come sooner
// than that. And a late push costs the shards several times what a punctual one does. If all senders share a cluster that is short
// of cores, none gains, and all their pushes stay costly for good. If a few go ahead, those are soon punctual and cheap again.
//
// A sender goes with all of its queues, so that the series of its hosts stay abreast. Several senders may have one
// address, so each is known by the hosts that its pushes have in common.
type convoy struct {
	mu       sync.Mutex // guards the rest, and each laggard
	byHost   map[uint64]*laggard
	laggards []*laggard    // the least late first
	ahead    float64       // how many of them may send
	alone    time.Duration // how long acks take while that is one
	waiting  int           // bytes
}

// A laggard is a sender that is behind.
type laggard struct {
	late           time.Duration // when it joined
	pushes, queues int           // under way or waiting: now, and at most
	replies        int
	turn           chan struct{} // nil unless a push is waiting
	hasLeft        bool
}

// await returns when a late push may be sent. One that finds no room to wait in goes at once.
func (c *convoy) await(ctx context.Context, hosts []uint64, late time.Duration, bytes, room int) (done func(saved bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.join(hosts, late)
	if !slices.Contains(c.leaders(), l) && c.waiting+bytes <= room {
		c.waiting += bytes
		c.wait(ctx, l)
		c.waiting -= bytes
	}
	began, isAlone := time.Now(), c.ahead < 2
	return func(saved bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.adjust(l, time.Since(began), saved, isAlone)
		c.release(l)
	}
}

// join counts a push as its sender's. The caller holds the lock, as for all that follow.
func (c *convoy) join(hosts []uint64, late time.Duration) (l *laggard) {
	if len(c.laggards) == 0 {
		c.ahead = math.Inf(1)
	}
	if c.byHost == nil || len(c.byHost) >= maxRemembered {
		c.byHost = map[uint64]*laggard{}
	}
	for _, host := range hosts {
		if known := c.byHost[host]; known != nil && !known.hasLeft && (l == nil || known.late < l.late) {
			l = known
		}
	}
	if l == nil {
		l = &laggard{late: late}
		c.laggards = slices.Insert(c.laggards, sort.Search(len(c.laggards), func(i int) bool { return c.laggards[i].late > late }), l)
	}
	for _, host := range hosts {
		c.byHost[host] = l
	}
	l.pushes++
	l.queues = max(l.queues, l.pushes)
	return l
}

func (c *convoy) leaders() []*laggard {
	return c.laggards[:int(min(c.ahead, float64(len(c.laggards))))]
}

func (c *convoy) wait(ctx context.Context, l *laggard) {
	if l.turn == nil {
		l.turn = make(chan struct{})
	}
	turn := l.turn
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-turn:
	case <-time.After(longestBacklogWait):
	case <-ctx.Done():
	}
}

// adjust lets a quarter more go ahead for each round of prompt acks, and half as many for each of slow ones.
// Acks that are as slow for one sender alone count as prompt, since holding the others back does not help then.
func (c *convoy) adjust(l *laggard, took time.Duration, saved, wasAlone bool) {
	const forgottenIn = 200 // rounds, so that what was once slow is measured again
	had := len(c.leaders())
	if saved && (wasAlone || took < c.alone) {
		c.alone += (took - c.alone) / time.Duration(2*l.queues)
	} else {
		c.alone -= c.alone / time.Duration(forgottenIn*had*l.queues)
	}
	switch step := 0.5 / float64(l.queues); {
	case !saved && (wasAlone || took < clusterPrompt): // The trouble may be its own, and then the next must not wait for it.
		c.ahead = max(c.ahead, float64(slices.Index(c.laggards, l)+2))
	case took >= max(clusterPrompt, c.alone+c.alone/4):
		c.ahead = max(1, min(c.ahead, float64(len(c.laggards)))-step)
	default:
		c.ahead += step / 2
	}
	c.dispatch(had)
}

// dispatch starts the waiting pushes of the leaders, from a place on.
func (c *convoy) dispatch(from int) {
	leaders := c.leaders()
	for _, l := range leaders[min(from, len(leaders)):] {
		if l.turn != nil {
			close(l.turn)
			l.turn = nil
		}
	}
}

// release follows a push. A sender that sends no further late one has caught up, or has stopped.
func (c *convoy) release(l *laggard) {
	l.pushes--
	l.replies++
	if l.pushes > 0 {
		return
	}
	replies := l.replies
	time.AfterFunc(nextPushWithin, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if l.pushes == 0 && l.replies == replies {
			c.leave(l)
		}
	})
}

func (c *convoy) leave(l *laggard) {
	l.hasLeft = true
	place := slices.Index(c.laggards, l)
	c.laggards = slices.Delete(c.laggards, place, place+1)
	c.dispatch(place)
	if len(c.laggards) == 0 {
		c.byHost, c.alone = nil, 0
	}
}
