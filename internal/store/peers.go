package store

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"vouch/internal/lease"
)

const reportTopic = "store"

// A report tells the other stores how far one copy of a shard has come. Reports may be lost:
// that delays acknowledgements and trimming, and does no other harm.
type report struct {
	Store      string `json:"store"`
	Shard      int    `json:"shard"`
	Published  uint64 `json:"published"`
	Checkpoint uint64 `json:"checkpoint"`
}

func (r *replica) report(published uint64) {
	data, _ := json.Marshal(report{ // Plain values cannot fail.
		Store: r.store.cfg.Name, Shard: r.index, Published: published, Checkpoint: r.checkpointed(),
	})
	r.store.cfg.Log.Announce(reportTopic, data)
}

func (s *Store) hear(data []byte) {
	var r report
	if json.Unmarshal(data, &r) == nil && r.Store != s.cfg.Name && r.Shard >= 0 && r.Shard < len(s.replicas) {
		s.replicas[r.Shard].peers.heard(r)
	}
}

// peers is what we know of the other stores' copies of one shard.
type peers struct {
	reported signal

	mu          sync.Mutex // guards the rest
	leases      lease.Holders
	checkpoints map[string]heardCheckpoint
}

type heardCheckpoint struct {
	position  uint64
	published uint64
	at        time.Duration
}

func (p *peers) heard(r report) {
	defer p.reported.raise()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leases.Published(r.Store, r.Published)
	if p.checkpoints == nil {
		p.checkpoints = map[string]heardCheckpoint{}
	}
	p.checkpoints[r.Store] = heardCheckpoint{position: r.Checkpoint, published: r.Published, at: now()}
}

func (p *peers) ticked(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leases.Ticked(name, now())
}

func (p *peers) hold() lease.Hold {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.leases.Hold()
}

// awaitRelease reports whether, before ctx ended, everyone in hold published position or lost their lease.
func (p *peers) awaitRelease(ctx context.Context, hold lease.Hold, position uint64) bool {
	for {
		reported := p.reported.next()
		p.mu.Lock()
		wait := p.leases.ReleaseTime(hold, position) - now()
		p.mu.Unlock()
		if wait <= 0 || ctx.Err() != nil {
			return wait <= 0
		}
		select {
		case <-reported:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// claims returns one for each name.
func (p *peers) claims(names []string) []claim {
	p.mu.Lock()
	defer p.mu.Unlock()
	claims := make([]claim, len(names))
	for i, name := range names {
		if c, ok := p.checkpoints[name]; ok {
			claims[i] = claim{position: c.position, fresh: now()-c.at < reportLife}
		}
	}
	return claims
}
