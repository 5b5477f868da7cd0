package store

import (
	"context"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/codec"
)

// A push has samples for every shard, and each server follows each shard. If a late push waited until all had published it, it would wait
// for the slowest of hundreds of goroutines, and its sender would stay late. So a server that lags is asked for a promise instead: that
// it will answer no later query without that position. It gives that at once, and only its own queries then wait for it.
// See journal/decisions/replication/promises.md.

const (
	promiseTopic = "promises"
	// askAfter is longer than servers lag while they are well, so that their queries seldom wait.
	askAfter = 25 * time.Millisecond
	// mostPromises are told apart by their times. That is several seconds of records.
	mostPromises = 256
)

// askForPromises is for the nodes that still hold up the verdicts at a position. If a message is lost, those wait for their reports.
func (r *replica) askForPromises(hold lease.Hold, position uint64) {
	s := r.store
	request := binary.AppendUvarint(binary.AppendUvarint(codec.AppendField(nil, s.cfg.Name), uint64(r.handle.index)), position)
	for _, name := range r.peers.lagging(hold, position) {
		s.cfg.Log.Tell(name, s.topic(promiseTopic), request)
	}
}

// givePromises replies as if the positions were published. That holds through a restart too, since the next lease needs a later tick.
func (s *Store) givePromises(requests [][]byte) {
	for _, request := range requests {
		d := codec.NewDecoder(request)
		asker, index, position := d.Text(), d.UpTo(uint64(len(s.handles)-1)), d.Uvarint64()
		if d.End() == nil {
			t := s.handles[index]
			t.promises.add(position, now())
			s.cfg.Log.Tell(asker, s.topic(t.stream), progress{Store: s.cfg.Name, Published: position}.encode())
			if w, mirrored := (*s.readers.Load())[index].(*watcher); mirrored {
				w.turnIfBehind(asker, now())
			}
		}
	}
}

// promises are those that this node has given for one shard. It is safe for concurrent use.
type promises struct {
	furthest atomic.Uint64

	mu    sync.Mutex // guards given
	given []promise  // rising in time and in position
}

type promise struct {
	position uint64
	at       time.Duration
}

func (p *promises) add(position uint64, at time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if position <= p.furthest.Load() {
		return
	}
	if len(p.given) == mostPromises { // The second is then taken to be as old as the first.
		p.given[0].position = p.given[1].position
		p.given = slices.Delete(p.given, 1, 2)
	}
	p.given = append(p.given, promise{position, at})
	p.furthest.Store(position)
}

// areKept reports whether a position will do for a read that was asked for at a time. Later promises are nothing to it.
func (p *promises) areKept(position uint64, asked time.Duration) bool {
	if position >= p.furthest.Load() {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	unkept := sort.Search(len(p.given), func(i int) bool { return p.given[i].position > position })
	return p.given[unkept].at > asked
}

// owes reports whether r, which may be nil, lacks something that has been promised and that a read could show.
func (t *handle) owes(r shard.Reader, asked time.Duration, need shard.Need) bool {
	if r == nil || t.promises.areKept(r.Position(), asked) {
		return false
	}
	return len(need.Producers) == 0 || need.Includes(t.index, len(t.store.handles))
}

// awaitPromised gives the shards until readWait to publish what they owe a read. Those without a lease are left to awaitConfirmed.
func (s *Store) awaitPromised(ctx context.Context, asked time.Duration, need shard.Need) {
	var timeout <-chan time.Time
	for _, t := range s.handles {
		owes := func() bool {
			return t.owes((*s.readers.Load())[t.index], asked, need) && t.confirmedSince(asked-lease.Term)
		}
		for owes() {
			advanced := t.advanced.Next()
			if timeout == nil {
				timeout = time.After(readWait)
			}
			if !owes() {
				break
			}
			select {
			case <-advanced:
			case <-ctx.Done():
				return
			case <-timeout:
				return
			}
		}
	}
}
