package receive

import (
	"context"
	"hash/maphash"
	"math/bits"
	"sync"
	"time"

	"vouch/internal/collector/uplink"
	"vouch/internal/sched/share"
	"vouch/internal/wire/batch"
)

const (
	// maxRemembered bounds the producers.
	maxRemembered = 500_000
	// backlogTurns is how many such pushes are with the cluster at once. It doubles each time that the line has not
	// been empty for widenEvery, so senders catch up however many they are and however far away the cluster is.
	// Not sooner: a line that lasts may mean a cluster that is short of cores, and more turns then only add repairs.
	backlogTurns, widenEvery = 40, 30 * time.Second
	// A push is part of a backlog if it is this much later than its sender's usually are. The cluster has then
	// declared its producers absent, so a further wait holds back no watermark.
	backlogAfter = 15 * time.Second
	// longestBacklogWait is within the 30 s for which Prometheus waits for a reply.
	longestBacklogWait = 25 * time.Second
	// A push that the cluster keeps for so long may leave its sender behind.
	clusterSlow = 3 * time.Second
	// A backlog that the cluster has caused may be the whole fleet's, for which backlogTurns would be less than the usual traffic.
	// It gets one more turn for each of its pushes that is saved within clusterPrompt, and loses one for each that is not.
	clusterPrompt = 500 * time.Millisecond
	// troubleOver is how long after the last such push, or failure, a backlog is no longer put down to the cluster.
	troubleOver = 30 * time.Second
	// A sender's usual delay falls at once, and rises by one second in this many.
	delayRisesSlower = 10
)

// backlogs has hosts that push for themselves catch up a few at a time, each as fast as it can.
//
// When a region returns, each of its hosts sends what it has kept, one push after another. Every push changes
// steps that dashboards are showing, and the next answer must include it. If all hosts advance together, each
// refresh has to evaluate all of them again. If they go one after another, it evaluates the few that have
// moved since the last, and a backlog costs about what it would have cost on time.
//
// So the push that is least late goes first. Its sender's next is less late still, and keeps the lead until
// there is none left. Nobody is refused here: a push that cannot wait any longer goes without a turn.
type backlogs struct {
	maxBytes int // of the pushes that wait

	mu        sync.Mutex       // guards the rest
	senders   map[uint64]delay // by their first producers
	sending   int
	waiting   share.Queue[chan struct{}]
	since     time.Time // the turns have been doubling
	lastSaved time.Time // of a push that had a turn

	trouble batch.Span // from the cluster's first failure to the latest, or to the latest push of the backlogs that those caused
	extra   int        // turns for those backlogs
}

// A delay is how late a sender's pushes usually are, as of a time.
type delay struct {
	usual time.Duration
	at    int64
}

// await returns when a push may be sent, with the context for that. The caller calls done once it has its verdicts.
func (b *backlogs) await(ctx context.Context, producer string, now, newest int64, bytes int) (sending context.Context, done func(saved bool)) {
	b.mu.Lock()
	if b.lateness(producer, now, newest) < backlogAfter {
		b.mu.Unlock()
		return ctx, func(bool) {}
	}
	if b.waiting.Len() == 0 {
		b.narrow()
	}
	ours := b.isOurs(now, newest)
	if ours {
		b.trouble.To = now
	} else if !b.inTrouble(now) {
		b.extra = 0
	}
	turn := make(chan struct{})
	b.waiting.Push(turn, share.Rank{Bytes: -float64(newest)}, bytes)
	b.waiting.Shed(b.maxBytes, b.start)
	b.dispatch()
	b.mu.Unlock()

	waiting, cancel := context.WithTimeout(ctx, longestBacklogWait)
	defer cancel()
	select {
	case <-turn:
	case <-waiting.Done():
		b.mu.Lock()
		b.waiting.Remove(func(other chan struct{}) bool {
			if other == turn {
				b.start(turn)
			}
			return other == turn
		})
		b.mu.Unlock()
	}
	began := time.Now()
	return uplink.AsBacklog(ctx), func(saved bool) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.sending--
		if saved {
			b.lastSaved = time.Now()
		} else if time.Since(b.lastSaved) > widenEvery/2 { // A line that lasts through an outage is no reason for more turns after it.
			b.since = time.Now()
		}
		if prompt := saved && time.Since(began) < clusterPrompt; !ours || !prompt {
			b.extra = max(0, b.extra-1)
		} else if b.waiting.Len() > 0 {
			b.extra++
		}
		b.dispatch()
	}
}

// lateness is zero for a sender's first push. So neither an import nor a sender that is always late has to wait.
func (b *backlogs) lateness(producer string, now, newest int64) time.Duration {
	if b.senders == nil || len(b.senders) >= maxRemembered {
		b.senders = map[uint64]delay{}
	}
	const far = int64(365 * 24 * time.Hour / time.Millisecond)
	key := maphash.String(seed, producer)
	age := time.Duration(now-min(max(newest, now-far), now)) * time.Millisecond
	usual := age
	if d, known := b.senders[key]; known {
		usual = min(age, d.usual+time.Duration(now-d.at)*time.Millisecond/delayRisesSlower)
	}
	b.senders[key] = delay{usual, now}
	return age - usual
}

// sent follows every push. If the cluster has failed it or been slow, the backlogs to come are our own doing.
func (b *backlogs) sent(now int64, took time.Duration, failed bool) {
	if !failed && took <= clusterSlow {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.inTrouble(now) {
		b.trouble.From = now - took.Milliseconds()
	}
	b.trouble.To = now
}

func (b *backlogs) inTrouble(now int64) bool { return now < b.trouble.To+troubleOver.Milliseconds() }

// isOurs reports whether a late push's sender was on time until the cluster's trouble began.
func (b *backlogs) isOurs(now, newest int64) bool {
	return b.inTrouble(now) && newest > b.trouble.From-backlogAfter.Milliseconds()
}

// causedByCluster is isOurs for a caller without the lock. Such a push's producers are not absent, and must not become so by waiting here.
func (b *backlogs) causedByCluster(now, newest int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.isOurs(now, newest)
}

// narrow takes back the doublings that are not in use. Taking back the others would put the senders that have just
// emptied the line into it again, and they would fall behind for as long as the turns took to widen once more.
func (b *backlogs) narrow() {
	inUse := time.Duration(bits.Len(uint(max(b.sending-1, 0) / backlogTurns)))
	if since := time.Now().Add(-inUse * widenEvery); since.After(b.since) {
		b.since = since
	}
}

func (b *backlogs) dispatch() {
	for b.sending < b.extra+backlogTurns<<min(time.Since(b.since)/widenEvery, 20) && b.waiting.Len() > 0 {
		b.start(b.waiting.Pop())
	}
}

func (b *backlogs) start(turn chan struct{}) {
	b.sending++
	close(turn)
}
