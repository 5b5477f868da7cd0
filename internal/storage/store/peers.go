package store

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/codec"
)

// A progress tells a shard's replicas how far another node has come. It may be lost: that delays
// acknowledgements, and does no other harm.
type progress struct {
	Store     string
	Published uint64  // to that node's queries, or promised to be
	Applied   *uint64 // by its replica, if that is keeping up
}

func (p progress) encode() []byte {
	data := codec.AppendField(nil, p.Store)
	data = binary.AppendUvarint(data, p.Published)
	if p.Applied != nil {
		data = binary.AppendUvarint(data, *p.Applied)
	}
	return data
}

func (r *replica) hear(data []byte) {
	d := codec.NewDecoder(data)
	p := progress{Store: d.Text(), Published: d.Uvarint64()}
	if d.Len() > 0 {
		p.Applied = new(d.Uvarint64())
	}
	if d.End() == nil && p.Store != r.store.cfg.Name {
		r.peers.heard(p)
	}
}

// peers is what a replica knows of the other nodes' progress in its shard.
type peers struct {
	mu       sync.Mutex               // guards the rest
	reported map[string]*pause.Signal // by node
	leases   lease.Holders
	replicas map[string]heardReplica
}

type heardReplica struct {
	applied uint64
	at      time.Duration
}

func (p *peers) heard(news progress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leases.Published(news.Store, news.Published)
	p.newsOf(news.Store).Raise()
	if p.replicas == nil {
		p.replicas = map[string]heardReplica{}
	}
	if news.Applied != nil {
		p.replicas[news.Store] = heardReplica{*news.Applied, now()}
	}
}

// newsOf is raised when a node has published more, or has lost its lease. The caller holds the lock.
func (p *peers) newsOf(name string) *pause.Signal {
	if p.reported == nil {
		p.reported = map[string]*pause.Signal{}
	}
	if p.reported[name] == nil {
		p.reported[name] = new(pause.Signal)
	}
	return p.reported[name]
}

func (p *peers) ticked(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leases.Ticked(name, now())
}

func (p *peers) revoke(name string, through time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leases.Revoke(name, through) {
		p.newsOf(name).Raise()
	}
}

func (p *peers) hold() lease.Hold {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.leases.Hold()
}

func (p *peers) lagging(hold lease.Hold, position uint64) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.leases.Lagging(hold, position, now())
}

// awaitRelease reports whether, before ctx ended, everyone in hold published or promised position, or lost their lease.
func (p *peers) awaitRelease(ctx context.Context, hold lease.Hold, position uint64, lapsed func() time.Duration) bool {
	for {
		p.mu.Lock()
		last, release := p.leases.Last(hold, position)
		reported := p.newsOf(last).Next() // So it is woken a few times, and not once for each server.
		p.mu.Unlock()
		if released := release <= lapsed(); released || ctx.Err() != nil {
			return released
		}
		pause.Until(ctx, reported, max(release-now(), lease.HeartbeatEvery/4))
	}
}

// keptUp reports whether the other replicas have applied position, but for those that are catching up or have fallen silent.
func (p *peers) keptUp(position uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.replicas {
		if c.applied < position && now()-c.at < logwriter.MaxLag {
			return false
		}
	}
	return true
}
