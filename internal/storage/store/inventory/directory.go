package inventory

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/store/retention"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/codec"
)

// A Directory is the newest inventory of each store, this one included. The zero value is ready.
type Directory struct {
	horizon atomic.Int64 // the latest of any replica, ever

	mu     sync.Mutex
	stores map[string]*listing
}

type listing struct {
	Inventory
	text   []byte          // its JSON
	alive  context.Context // ends when the inventory is too old, which frees those who wait for its store
	expiry *time.Timer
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
	}
	l := d.stores[heard.Store]
	if l == nil || !l.expiry.Stop() {
		alive, end := context.WithCancel(context.Background())
		l = &listing{alive: alive, expiry: time.AfterFunc(Life, end)}
		d.stores[heard.Store] = l
	}
	l.Inventory = heard
	l.text = text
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

// KeepingMostFirst sorts the stores from which a shard may be copied. Each has its own limit on size, and
// a copy never gets back what its source had dropped.
func (d *Directory) KeepingMostFirst(names []string, index int) {
	horizons := map[string]int64{}
	for _, name := range names {
		horizons[name] = math.MaxInt64
		if c, fresh := d.ReplicaOf(name, index); fresh {
			horizons[name] = c.Status.Horizon
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(horizons[a], horizons[b]) })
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
		status := shard.Status{Status: slabs.Status{Backfilling: true}}
		found := false
		for _, c := range d.Replicas(index) {
			if c.Filled && !found {
				status = c.Status
				found = true
			} else if c.Filled {
				status.Plan = min(status.Plan, c.Status.Plan)
				status.Backfilling = status.Backfilling || c.Status.Backfilling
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

// RetentionOf returns what a store has last said, however long ago, or nil.
func (d *Directory) RetentionOf(name string) *retention.Flags {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l := d.stores[name]; l != nil {
		return l.Retention
	}
	return nil
}

// A conversionSurvey is what a shard's owners have lately said that they have of it.
type conversionSurvey struct {
	Open    []string
	Damaged bool   // one of those has a segment that waits for repair
	Opening bool   // one is loading the shard, or converting it
	Best    string // of those that wait. It has the newest checkpoint, and so leaves the fewest records to the new rules
	Waiting int
}

func (d *Directory) Survey(owners []string, index int) (s conversionSurvey) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var newest uint64
	for _, name := range owners {
		l := d.stores[name]
		if l == nil || l.alive.Err() != nil {
			continue
		}
		if c, open := l.Replicas[index]; open {
			s.Damaged = s.Damaged || c.Usage.Damaged
			s.Open = append(s.Open, name)
		}
		switch closed := l.Closed[index]; closed.State {
		case apiv1.ShardLoading, apiv1.ShardConverting:
			s.Opening = true
		case apiv1.ShardUnconverted:
			s.Waiting++
			if s.Best == "" || closed.Checkpoint > newest {
				s.Best = name
				newest = closed.Checkpoint
			}
		}
	}
	return s
}
