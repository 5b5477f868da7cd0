package inventory

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/store/retention"
	"vouch/internal/wire/codec"
)

// A Directory is the newest inventory of each store, this one included. The zero value is ready.
type Directory struct {
	horizon atomic.Int64 // the latest of any replica, ever

	mu     sync.Mutex
	stores map[string]*listing
	began  time.Time // when it heard the first
}

type listing struct {
	Inventory
	text   []byte          // its JSON
	alive  context.Context // ends when the inventory is too old, which frees those who wait for its store
	expiry *time.Timer
	heard  time.Time
}

// Hear lists an encoded inventory, and returns it.
func (d *Directory) Hear(data []byte) (_ Inventory, ok bool) {
	from := codec.NewDecoder(data)
	name := from.Text()
	text := from.Bytes()
	heard, repeated := d.last(name, text)
	if !repeated && json.Unmarshal(text, &heard) != nil {
		return heard, false
	}
	for range len(heard.Replicas) {
		shard := from.Uvarint()
		c := heard.Replicas[shard]
		c.Position = from.Uvarint64()
		heard.Replicas[shard] = c
	}
	if from.End() != nil {
		return heard, false
	}
	d.list(heard, text)
	return heard, true
}

// last returns a copy of a store's last inventory if that had the same JSON, and otherwise an empty one.
func (d *Directory) last(name string, text []byte) (last Inventory, same bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.stores[name]
	if l == nil || !bytes.Equal(l.text, text) {
		return Inventory{Store: name}, false
	}
	last = l.Inventory
	last.Replicas = maps.Clone(last.Replicas)
	return last, true
}

func (d *Directory) list(heard Inventory, text []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stores == nil {
		d.stores = map[string]*listing{}
		d.began = time.Now()
	}
	l := d.stores[heard.Store]
	if l == nil || !l.expiry.Stop() {
		alive, end := context.WithCancel(context.Background())
		l = &listing{alive: alive, expiry: time.AfterFunc(Life, end)}
		d.stores[heard.Store] = l
	}
	l.Inventory = heard
	l.text = text
	l.heard = time.Now()
	l.expiry.Reset(Life)
	d.RaiseHorizon(heard.Horizon)
	for _, c := range heard.Replicas {
		d.RaiseHorizon(c.Status.Horizon)
	}
}

// ReplicaOf reports false unless the store has lately said that it has the shard open.
func (d *Directory) ReplicaOf(name string, index int) (c ReplicaInfo, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l := d.stores[name]; l != nil {
		c, ok = l.Replicas[index]
		ok = ok && l.alive.Err() == nil
	}
	return c, ok
}

// InTouch returns the replicas of a shard that their stores have lately said are open.
func (d *Directory) InTouch(index int) map[string]ReplicaInfo {
	d.mu.Lock()
	defer d.mu.Unlock()
	found := map[string]ReplicaInfo{}
	for name, l := range d.stores {
		if c, open := l.Replicas[index]; open && l.alive.Err() == nil {
			found[name] = c
		}
	}
	return found
}

// Replicas returns the shard's serving replicas.
func (d *Directory) Replicas(index int) map[string]ReplicaInfo {
	found := d.InTouch(index)
	maps.DeleteFunc(found, func(_ string, c ReplicaInfo) bool { return !c.Serving })
	return found
}

// Furthest returns the highest position that any store has lately said it has of a shard, current or not.
func (d *Directory) Furthest(index int) (position uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.stores {
		if l.alive.Err() == nil {
			position = max(position, l.Replicas[index].Position)
		}
	}
	return position
}

// WhileAlive returns a context that also ends when a store falls silent, unless it is so already.
func (d *Directory) WhileAlive(ctx context.Context, name string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.stores[name]
	if l == nil || l.alive.Err() != nil {
		return ctx, cancel
	}
	stop := context.AfterFunc(l.alive, cancel)
	return ctx, func() { stop(); cancel() }
}

// StatusOf gives how far the slowest of a shard's whole replicas has come with the plan, and the
// latest horizon that any store has told of.
func (d *Directory) StatusOf(index int) func() shard.Status {
	return func() shard.Status {
		status := shard.Status{Status: slabs.Status{Backfilling: true, Warming: true}}
		found := false
		for _, c := range d.Replicas(index) {
			if c.Filled && !found {
				status = c.Status
				found = true
			} else if c.Filled {
				status.Plan = min(status.Plan, c.Status.Plan)
				status.Backfilling = status.Backfilling || c.Status.Backfilling
				status.Warming = status.Warming || c.Status.Warming
				status.Summarized = min(status.Summarized, c.Status.Summarized)
			}
		}
		status.Horizon = d.horizon.Load()
		return status
	}
}

// Horizon is the latest that any replica has had.
func (d *Directory) Horizon() int64 { return d.horizon.Load() }

// RaiseHorizon takes one that has come in another way than by an inventory.
func (d *Directory) RaiseHorizon(to int64) {
	for had := d.horizon.Load(); had < to && !d.horizon.CompareAndSwap(had, to); {
		had = d.horizon.Load()
	}
}

// HasOtherDialect reports whether a store has last said that its summaries are of no use to this one.
func (d *Directory) HasOtherDialect(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.stores[name]
	return l != nil && l.Dialect != slabs.Dialect()
}

// RetentionOf returns what a store has last said, however long ago, or nil.
func (d *Directory) RetentionOf(name string) *retention.Flags {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l := d.stores[name]; l != nil {
		return l.Retention
	}
	return nil
}
