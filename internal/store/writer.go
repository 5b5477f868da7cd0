package store

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"vouch/internal/batch"
	"vouch/internal/lease"
	"vouch/internal/pause"
	"vouch/internal/shardlog"
)

const (
	// The log's cost follows appends more than bytes, so under load records are kept apart.
	recordSpacing = 25 * time.Millisecond
	tickEvery     = time.Second
	appendWait    = 5 * time.Second
	appendBackoff = 100 * time.Millisecond

	recordBytes   = 256 << 10 // a record is closed at this size, unless one batch is larger
	maxBatchBytes = shardlog.MaxEntry - headerRoom - binary.MaxVarintLen32

	maxQueuedBytes = 16 << 20        // submitted and not yet applied; one call may overshoot it
	maxLag         = 2 * time.Second // from a record's append to its publication here, and in the queue before
	deafFor        = 3 * time.Second // after turning a producer away
)

// A parcel is one of our own records, from its first batch to its verdicts.
type parcel struct {
	body    []byte // the batches, until they are sent
	size    int
	batches int
	queued  time.Duration

	header   record
	sent     time.Duration
	appended time.Duration // zero until the log has it

	done      chan struct{} // closed once the following are final
	decisions []decision    // nil if we do not know what became of the record
	hold      lease.Hold
}

// A decision is a verdict, and the position that every lease holder must publish before it is given.
type decision struct {
	verdict batch.Verdict
	after   uint64
}

// A ticket says where a submitted batch's verdict will be.
type ticket struct {
	parcel *parcel
	slot   int
}

// A writer appends this node's records to one shard's log, one at a time.
type writer struct {
	cfg    *Config
	stream string
	logger *slog.Logger
	wake   chan struct{}

	mu      sync.Mutex // guards the rest
	active  bool       // a follower is there to apply what we append
	base    uint64     // the position at which it was opened
	queue   []*parcel  // not yet sent
	flights []*parcel  // sent and not yet applied, oldest first
	bytes   int        // in both

	lastSent, lastData, lastTick time.Duration // when such a record was last sent
	barrierAfter                 time.Duration // a query waits for a record sent after this
	turnedAway                   time.Duration
}

func newWriter(cfg *Config, stream string, logger *slog.Logger) *writer {
	return &writer{
		cfg: cfg, stream: stream, logger: logger, wake: make(chan struct{}, 1),
		lastSent: never, lastData: never, lastTick: never, barrierAfter: never, turnedAway: never,
	}
}

// enqueue copies the chosen batches and fills in their tickets, or takes none of them.
func (w *writer) enqueue(batches [][]byte, chosen []int, tickets []ticket) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.active || w.bytes >= maxQueuedBytes || w.lagging() || w.backedUp() {
		w.turnedAway = now()
		return false
	}
	if len(w.queue) == 0 {
		nudge(w.wake)
	}
	for _, i := range chosen {
		if len(w.queue) == 0 || len(w.queue[len(w.queue)-1].body)+len(batches[i]) > recordBytes {
			w.queue = append(w.queue, &parcel{queued: now(), done: make(chan struct{})})
		}
		p := w.queue[len(w.queue)-1]
		tickets[i] = ticket{parcel: p, slot: p.batches}
		p.body = appendField(p.body, batches[i])
		p.batches++
		w.bytes += len(p.body) - p.size
		p.size = len(p.body)
	}
	return true
}

func (w *writer) lagging() bool {
	return len(w.flights) > 0 && w.flights[0].appended != 0 && now()-w.flights[0].appended > maxLag
}

func (w *writer) backedUp() bool { return len(w.queue) > 0 && now()-w.queue[0].queued > maxLag }

// sendable counts the parcels that may go into the log: none while a full record of ours is still to be
// applied. A backlog must wait here, since in the log it would hold up the ticks that every lease needs.
func (w *writer) sendable() int {
	unapplied := 0
	for _, p := range w.flights {
		unapplied += p.size
	}
	if unapplied >= recordBytes {
		return 0
	}
	return len(w.queue)
}

// wantBarrier asks for some record to be sent after the given time.
func (w *writer) wantBarrier(after time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.barrierAfter = max(w.barrierAfter, after)
	nudge(w.wake)
}

func (w *writer) queuedBytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.bytes
}

func (w *writer) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		p, wait := w.next()
		if p != nil {
			w.send(ctx, p)
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-w.wake:
		case <-ctx.Done():
		}
	}
}

// next puts a parcel in flight if one is due, and otherwise says when to look again.
func (w *writer) next() (p *parcel, wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := now()
	if due := w.due(t); due > t {
		return nil, due - t
	}
	if w.sendable() > 0 {
		p, w.lastData = w.queue[0], t
		w.queue = slices.Delete(w.queue, 0, 1)
	} else {
		p = &parcel{done: make(chan struct{})}
	}
	p.header = record{nonce: rand.Uint64(), writer: w.cfg.Name, rules: w.cfg.Rules}
	if t >= w.lastTick+tickEvery && !w.tickInFlight() {
		p.header.flags, w.lastTick = w.tickFlags(t), t
	}
	p.sent, w.lastSent = t, t
	w.flights = append(w.flights, p)
	return p, 0
}

func (w *writer) due(t time.Duration) time.Duration {
	due := t + tickEvery
	switch {
	case !w.active:
		return due
	case w.sendable() > 1, w.barrierAfter >= w.lastSent && !w.lagging():
		return t
	case w.sendable() == 1:
		due = w.lastData + recordSpacing
	}
	// A node that is far behind must not keep ticking: each tick holds up everyone's revisions.
	if !w.tickInFlight() {
		due = min(due, w.lastTick+tickEvery)
	}
	return due
}

func (w *writer) tickInFlight() bool {
	return slices.ContainsFunc(w.flights, func(p *parcel) bool { return p.header.has(isTick) })
}

func (w *writer) tickFlags(t time.Duration) recordFlags {
	flags := isTick
	if t < w.turnedAway+deafFor || w.backedUp() {
		flags |= isDeaf
	}
	if !w.cfg.BarrierReads {
		flags |= claimsLease
	}
	return flags
}

func (w *writer) send(ctx context.Context, p *parcel) {
	data := append(p.header.appendHeader(nil), p.body...)
	p.body = nil
	limited, cancel := context.WithTimeout(ctx, appendWait)
	defer cancel()
	position, err := w.cfg.Log.Append(limited, w.stream, data)
	if err != nil {
		if w.giveUp(p) && ctx.Err() == nil {
			w.logger.Warn("cannot append to the log; producers will send again", "err", err)
		}
		pause.For(ctx, appendBackoff)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p.appended = now()
	if position <= w.base && slices.Contains(w.flights, p) {
		// The follower will never meet this record, so the shard gets no lease.
		w.logger.Error("the log is older than this store's checkpoint; restore both from the same backup",
			"position", position, "checkpoint", w.base)
	}
}

// giveUp abandons a parcel whose append failed, unless it has been settled anyway. The queue goes
// with it: the record may yet land, and batches sent after it must not overtake it.
func (w *writer) giveUp(p *parcel) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.flights, p)
	if i < 0 {
		return false
	}
	w.abandon(append(w.queue, p))
	w.queue, w.flights = nil, slices.Delete(w.flights, i, i+1)
	return true
}

// abandon leaves parcels without verdicts, and has a tick sent at once in their place.
func (w *writer) abandon(parcels []*parcel) {
	for _, p := range parcels {
		if p.batches > 0 {
			w.turnedAway = now()
		}
		w.bytes -= p.size
		close(p.done)
	}
	w.lastSent, w.lastTick = never, never
}

// start lets the writer append, now that a follower is about to read what comes after base.
func (w *writer) start(base uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.active, w.base = true, base
	nudge(w.wake)
}

// stop forgets every record, so that none that was sent before a shard is reopened can give it a lease.
func (w *writer) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.abandon(append(w.queue, w.flights...))
	w.queue, w.flights, w.active = nil, nil, false
}

// settle hands a published record's decisions to those who wait for them. It returns the record's
// parcel, or nil if it is not one that we have in flight.
func (w *writer) settle(nonce uint64, decisions []decision, hold lease.Hold) *parcel {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.IndexFunc(w.flights, func(p *parcel) bool { return p.header.nonce == nonce })
	if i < 0 {
		return nil
	}
	p := w.flights[i]
	w.flights = slices.Delete(w.flights, i, i+1)
	w.bytes -= p.size
	p.decisions, p.hold = decisions, hold
	close(p.done)
	if p.header.has(isTick) || len(w.queue) > 0 {
		nudge(w.wake)
	}
	return p
}
