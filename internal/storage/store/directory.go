package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/log/placement"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/store/retention"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const (
	inventoryTopic = "store"
	inventoryEvery = lease.HeartbeatEvery
	// inventoryLife is how long a store's word on its replicas is good for. It may since have stopped, or lost its disk.
	inventoryLife = 1500 * time.Millisecond
)

// An inventory tells every store which replicas one has. Inventories may be lost: that delays moves
// and trimming, sends reads the long way round, and does no other harm.
//
// Little but the positions changes from one to the next. So those follow the JSON of the rest, which is decoded only when it is new.
type inventory struct {
	Store    string                `json:"-"`
	Replicas map[int]replicaInfo   `json:"replicas"` // those that are open, by shard
	Closed   map[int]closedReplica `json:"closed,omitempty"`

	Retention *retention.RetentionFlags `json:"retention,omitempty"`
	Horizon   int64                     `json:"horizon,omitempty"` // also of the replicas that are closed
	Lost      map[int][]batch.Span      `json:"lost,omitempty"`    // see unsavedLosses
}

type replicaInfo struct {
	Position   uint64         `json:"-"`
	Checkpoint uint64         `json:"checkpoint"`
	Serving    bool           `json:"serving"` // it is keeping up with the log
	Filled     bool           `json:"filled"`  // it has finished its first backfill, and is not returning
	Status     shard.Status   `json:"status"`
	Usage      rawstore.Usage `json:"usage,omitzero"`
}

func (c replicaInfo) whole() bool { return c.Serving && c.Filled }

// A directory is the newest inventory of each store, this one included.
type directory struct {
	horizon atomic.Int64 // the latest of any replica, ever

	mu     sync.Mutex
	stores map[string]*listing
}

type listing struct {
	inventory
	text   []byte          // its JSON
	alive  context.Context // ends when the inventory is too old, which frees those who wait for its store
	expiry *time.Timer
}

func (own inventory) encode() []byte {
	text, _ := json.Marshal(own) // Plain values cannot fail.
	data := codec.AppendField(codec.AppendField(nil, own.Store), text)
	for shard, c := range own.Replicas {
		data = binary.AppendUvarint(data, uint64(shard))
		data = binary.AppendUvarint(data, c.Position)
	}
	return data
}

func (s *Store) hearInventory(data []byte) {
	d := codec.NewDecoder(data)
	name, text := d.Text(), d.Bytes()
	heard, repeated := s.directory.last(name, text)
	if !repeated && json.Unmarshal(text, &heard) != nil {
		return
	}
	for range len(heard.Replicas) {
		shard := d.Uvarint()
		c := heard.Replicas[shard]
		c.Position = d.Uvarint64()
		heard.Replicas[shard] = c
	}
	if d.End() != nil {
		return
	}
	s.directory.list(heard, text)
	for shard, spans := range heard.Lost {
		s.unsavedLosses.add(shard, spans)
	}
	_ = s.unsavedLosses.save() // The next inventory tries again.
}

// last returns a copy of a store's last inventory if that had the same JSON, and otherwise an empty one.
func (d *directory) last(name string, text []byte) (last inventory, same bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.stores[name]
	if l == nil || !bytes.Equal(l.text, text) {
		return inventory{Store: name}, false
	}
	last = l.inventory
	last.Replicas = maps.Clone(last.Replicas)
	return last, true
}

func (d *directory) list(heard inventory, text []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.stores[heard.Store]
	if l == nil || !l.expiry.Stop() {
		alive, end := context.WithCancel(context.Background())
		l = &listing{alive: alive, expiry: time.AfterFunc(inventoryLife, end)}
		d.stores[heard.Store] = l
	}
	l.inventory = heard
	l.text = text
	l.expiry.Reset(inventoryLife)
	d.raiseHorizon(heard.Horizon)
	for _, c := range heard.Replicas {
		d.raiseHorizon(c.Status.Horizon)
	}
}

// replicaOf reports false unless the store has lately said that it has the shard open.
func (d *directory) replicaOf(name string, index int) (c replicaInfo, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l := d.stores[name]; l != nil {
		c, ok = l.Replicas[index]
		ok = ok && l.alive.Err() == nil
	}
	return c, ok
}

// keepingMostFirst sorts the stores from which a shard may be copied. Each has its own limit on size, and
// a copy never gets back what its source had dropped.
func (d *directory) keepingMostFirst(names []string, index int) {
	horizons := map[string]int64{}
	for _, name := range names {
		horizons[name] = math.MaxInt64
		if c, fresh := d.replicaOf(name, index); fresh {
			horizons[name] = c.Status.Horizon
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(horizons[a], horizons[b]) })
}

// inTouch returns the replicas of a shard that their stores have lately said are open.
func (d *directory) inTouch(index int) map[string]replicaInfo {
	d.mu.Lock()
	defer d.mu.Unlock()
	found := map[string]replicaInfo{}
	for name, l := range d.stores {
		if c, open := l.Replicas[index]; open && l.alive.Err() == nil {
			found[name] = c
		}
	}
	return found
}

// replicas returns the shard's serving replicas.
func (d *directory) replicas(index int) map[string]replicaInfo {
	found := d.inTouch(index)
	maps.DeleteFunc(found, func(_ string, c replicaInfo) bool { return !c.Serving })
	return found
}

// furthest returns the highest position that any store has lately said it has of a shard, current or not.
func (d *directory) furthest(index int) (position uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.stores {
		if l.alive.Err() == nil {
			position = max(position, l.Replicas[index].Position)
		}
	}
	return position
}

// whileAlive returns a context that also ends when a store falls silent, unless it is so already.
func (d *directory) whileAlive(ctx context.Context, name string) (context.Context, context.CancelFunc) {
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

// statusOf gives how far the slowest of a shard's whole replicas has come with the plan, and the
// latest horizon that any store has told of.
func (d *directory) statusOf(index int) func() shard.Status {
	return func() shard.Status {
		status, found := shard.Status{Status: slabs.Status{Backfilling: true}}, false
		for _, c := range d.replicas(index) {
			if c.Filled && !found {
				status, found = c.Status, true
			} else if c.Filled {
				status.Plan, status.Backfilling = min(status.Plan, c.Status.Plan), status.Backfilling || c.Status.Backfilling
				status.Summarized = min(status.Summarized, c.Status.Summarized)
			}
		}
		status.Horizon = d.horizon.Load()
		return status
	}
}

func (d *directory) raiseHorizon(to int64) { raiseTo(&d.horizon, to) }

// Horizon is the time before which retention may have dropped samples, or zero. It covers all that this
// node has read so far, and is never unknown: inventories may be lost, but each reply of a peer brings its own.
func (s *Store) Horizon() int64 {
	for _, t := range s.handles {
		if db := t.replica.db.Load(); db != nil {
			s.directory.raiseHorizon(db.Horizon())
		}
	}
	return s.directory.horizon.Load()
}

// Replicas names the stores that have a shard caught up and backfilled right now.
func (s *Store) Replicas(shard int) []string {
	replicas := s.directory.replicas(shard)
	maps.DeleteFunc(replicas, func(_ string, c replicaInfo) bool { return !c.whole() })
	return slices.Sorted(maps.Keys(replicas))
}

// takeInventory tells the others what this store has, and works out from theirs whom to ask, until ctx ends.
func (s *Store) takeInventory(ctx context.Context) {
	for running := true; running; running = pause.Beat(ctx, inventoryEvery) {
		own := inventory{Store: s.cfg.Name, Replicas: map[int]replicaInfo{}, Closed: map[int]closedReplica{}, Retention: s.retention.Own(), Lost: s.unsavedLosses.all()}
		own.Horizon = s.Horizon()
		for i, t := range s.handles {
			t.replica.tellLog()
			if r, core := t.replica, t.replica.core.Load(); core != nil {
				filled := r.filled.Load() && !r.returning.Load()
				own.Replicas[i] = replicaInfo{core.Position(), r.checkpointed(), r.serving(), filled, core.Status(), r.usage()}
			} else if t.kept.Load() {
				own.Closed[i] = r.asClosed()
			}
		}
		s.cfg.Log.Announce(s.topic(inventoryTopic), own.encode())
		s.routes.Store(new(s.chooseRoutes()))
	}
}

// routes lists, for each shard, the other stores to turn to, best first.
type routes struct {
	reads, writes [][]string
	urls          map[string]string
}

// chooseRoutes sends a shard's writes to one store, so that they share records, and spreads its
// reads. It reads from as few stores as it can, since a query waits for the slowest.
func (s *Store) chooseRoutes() routes {
	r := routes{urls: s.cfg.Peers()}
	self := max(0, slices.Index(slices.Sorted(maps.Keys(r.urls)), s.cfg.Name))
	chosen := map[string]bool{}
	for i, t := range s.handles {
		replicas, names := s.directory.replicas(i), slices.Clone(s.cfg.Log.Owners(t.stream))
		for _, name := range slices.Sorted(maps.Keys(replicas)) {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		names = slices.DeleteFunc(names, func(name string) bool { return name == s.cfg.Name })
		byHealth := func(a, b string) int {
			return cmp.Or(trueFirst(replicas[a].whole(), replicas[b].whole()), trueFirst(replicas[a].Serving, replicas[b].Serving), s.slowLast(a, b))
		}
		reads := slices.Sorted(slices.Values(names))
		if len(reads) > 0 {
			reads = slices.Concat(reads[self%len(reads):], reads[:self%len(reads)])
			slices.SortStableFunc(reads, func(a, b string) int { return cmp.Or(byHealth(a, b), trueFirst(chosen[a], chosen[b])) })
			chosen[reads[0]] = chosen[reads[0]] || t.local() == nil
		}
		slices.SortStableFunc(names, byHealth)
		r.reads, r.writes = append(r.reads, reads), append(r.writes, names)
	}
	return r
}

// slowLast orders stores by whether they have handed over what they lead.
func (s *Store) slowLast(a, b string) int {
	members := placement.Map{Members: s.cfg.Log.Members()}
	return trueFirst(!members.IsSlow(a), !members.IsSlow(b))
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// route names the other stores to read a shard from, best first.
func (s *Store) route(shard int) []string { return s.routes.Load().reads[shard] }

// raiseTo sets v to a value, unless it is higher.
func raiseTo(v *atomic.Int64, to int64) {
	for had := v.Load(); had < to && !v.CompareAndSwap(had, to); had = v.Load() {
	}
}
