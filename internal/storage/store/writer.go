package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/share"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

const (
	tickEvery = time.Second
	// barrierEvery is the least time between the ticks that reads ask for, so that readers cannot fill the log. It holds on
	// average, since a dashboard looks up some variables one after another.
	barrierBurst  = 8
	barrierEvery  = 25 * time.Millisecond
	appendWait    = 5 * time.Second
	appendBackoff = 100 * time.Millisecond

	recordBytes   = 256 << 10 // a record is closed at this size, unless one batch is larger
	maxBatchBytes = shardlog.MaxEntry - logrecord.HeaderRoom - binary.MaxVarintLen32

	maxLag      = 2 * time.Second // from a record's append to its publication here, and in the write queue before
	refusingFor = 3 * time.Second // after turning a producer away
)

// A recordInFlight is one of our own records, from its first batch to its verdicts.
type recordInFlight struct {
	body      []byte // the batches, until they are sent
	size      int    // their weight
	overQuota int    // bytes of it
	batches   int

	header   logrecord.Record
	sent     time.Duration
	appended time.Duration // zero until the log has it

	done      chan struct{} // closed once the following are final
	decisions []decision    // nil if we do not know what became of the record
	hold      lease.Hold
	position  uint64
}

func (p *recordInFlight) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// A decision is a verdict, and the position that every lease holder must publish before it is given.
type decision struct {
	verdict batch.Verdict
	after   uint64
}

// A writer appends this node's records to one shard's log, one at a time.
type writer struct {
	cfg         *Config
	keep        func() time.Duration // the retention for a tick; may be nil
	stream      string
	logger      *slog.Logger
	peers       *peers
	groupCommit *groupCommit
	wake        chan struct{}
	fullHosts   func() roster.FullHosts // may be nil
	spareBody   []byte                  // the memory of the last record; only for run

	mu              sync.Mutex        // guards the rest
	active          bool              // a follower is there to apply what we append
	failed          bool              // an append has, and no record has come back since. Batches would wait in vain, and their whole requests with them
	base            uint64            // the position at which it was opened
	writeQueue      writeQueue        // not yet sent
	recordsInFlight []*recordInFlight // sent and not yet applied, oldest first
	window          overQuotaWindow

	lastSent, lastData, lastTick time.Duration // when such a record was last sent
	tickedUntil                  time.Duration // were the ticks barrierEvery apart
	nextList                     time.Duration // of the senders that are held up
	waitingSince                 time.Duration // when the write queue was last found empty
	barrierAfter                 time.Duration // a query waits for a record sent after this
	tickAfter                    time.Duration // or for a tick
}

func newWriter(cfg *Config, stream string, peers *peers, groupCommit *groupCommit, absent func(string) bool, logger *slog.Logger) *writer {
	return &writer{
		cfg: cfg, stream: stream, peers: peers, groupCommit: groupCommit, logger: logger, wake: make(chan struct{}, 1),
		lastSent: never, lastData: never, lastTick: never, barrierAfter: never, tickAfter: never,
		writeQueue: writeQueue{meter: share.Meter{Most: maxMetered}, absent: absent, expired: never, crowded: never, closed: never, settled: never}, window: overQuotaWindow{cleared: never},
	}
}

// enqueue lines up all of the pending batches, or none.
func (w *writer) enqueue(batches []*pendingBatch) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := now()
	w.writeQueue.expire(t)
	if !w.active || w.failed || w.lagging() || w.writeQueue.stalled(t) {
		w.writeQueue.closed = t
		return false
	}
	idle := w.writeQueue.queue.Len() == 0
	if idle {
		w.waitingSince = t
	}
	w.writeQueue.addAll(batches, t)
	if idle && w.writeQueue.queue.Len() > 0 || w.pressed() {
		pause.Nudge(w.wake)
	}
	return true
}

// withdraw takes back what is still in line of a call that no longer waits.
func (w *writer) withdraw(waiting *sync.WaitGroup) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writeQueue.drop(func(k *pendingBatch) bool { return k.waiting == waiting })
}

func (w *writer) lagging() bool {
	return len(w.recordsInFlight) > 0 && w.recordsInFlight[0].appended != 0 && now()-w.recordsInFlight[0].appended > maxLag
}

// pressed reports whether enough is waiting to fill a record, which then need not keep its distance.
func (w *writer) pressed() bool {
	q := &w.writeQueue.queue
	return q.Bytes() > recordBytes || q.Len() > 0 && q.First().overQuota && q.Bytes() > w.window.bytes/2
}

// sendable reports whether the first in line may go into the log: not while a full record of ours is still
// to be applied. A backlog must wait here, since in the log it would hold up the ticks that every lease needs.
func (w *writer) sendable(t time.Duration) bool {
	unapplied := 0
	for _, p := range w.recordsInFlight {
		unapplied += p.size
	}
	q := &w.writeQueue.queue
	return q.Len() > 0 && unapplied < recordBytes && (!q.First().overQuota || w.window.room(t) > 0)
}

// wantBarrier asks for some record to be sent after the given time.
func (w *writer) wantBarrier(after time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.barrierAfter = max(w.barrierAfter, after)
	pause.Nudge(w.wake)
}

// wantTick is wantBarrier under leases. Only a tick will do there, since what confirms a read also renews the lease.
func (w *writer) wantTick(after time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tickAfter = max(w.tickAfter, after)
	pause.Nudge(w.wake)
}

func (w *writer) queuedBytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.writeQueue.queue.Bytes()
}

// measure is told how long this replica took to apply a record with over-quota batches, whoever wrote it.
func (w *writer) measure(bytes int, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.window.resize(bytes, took)
}

func (w *writer) pauseAbsence() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writeQueue.closed = now()
}

func (w *writer) producers() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.writeQueue.meter.Producers()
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

// next puts a record in flight if one is due, and otherwise says when to look again.
func (w *writer) next() (p *recordInFlight, wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := now()
	w.writeQueue.expire(t)
	w.window.clear(t, w.peers.keptUp)
	if due := w.due(t); due > t {
		return nil, due - t
	}
	p = &recordInFlight{done: make(chan struct{}), header: logrecord.Record{Nonce: rand.Uint64(), Time: w.cfg.Clock.Now().UnixMilli(), Writer: w.cfg.Name, Limits: w.cfg.Limits}}
	ticks := t >= w.nextTick() && !w.tickInFlight()
	if ticks && t >= w.nextList && w.cfg.Quotas != nil {
		p.header.Limits.Quotas = w.cfg.Quotas()
	}
	if ticks {
		p.header.Limits.HeldUp = w.heldUp(t)
	}
	if w.sendable(t) && len(w.writeQueue.queue.First().encoded)+len(p.header.Limits.HeldUp)+len(p.header.Limits.Quotas) <= maxBatchBytes {
		p.body, w.spareBody = w.spareBody, nil
		w.writeQueue.fill(p, w.window.room(t))
		w.lastData = t
		w.groupCommit.begin(t)
	}
	if p.overQuota > 0 {
		p.header.Flags, w.window.out = logrecord.HasOverQuota, append(w.window.out, p)
	}
	if ticks {
		p.header.Flags, w.lastTick = p.header.Flags|w.tickFlags(t), t
		w.tickedUntil = min(max(w.tickedUntil, t)+barrierEvery, t+(barrierBurst+1)*barrierEvery)
		if w.keep != nil {
			p.header.Limits.Keep = w.keep()
		}
		if w.fullHosts != nil {
			p.header.Limits.FullHosts = w.fullHosts()
		}
		if w.cfg.Pressure != nil {
			p.header.Limits.Pressure = w.cfg.Pressure()
		}
	}
	p.sent, w.lastSent = t, t
	w.recordsInFlight = append(w.recordsInFlight, p)
	return p, 0
}

// heldUp lists, for a tick, the senders that the cluster is keeping waiting. The list can be long, so the ticks that reads ask for mostly go without.
func (w *writer) heldUp(t time.Duration) holdup.List {
	if t < w.nextList {
		return ""
	}
	w.nextList = t + tickEvery
	list := w.writeQueue.turnedAway.list(t)
	if w.cfg.HoldUps != nil {
		list += w.cfg.HoldUps.List()
	}
	return list
}

func (w *writer) due(t time.Duration) time.Duration {
	due, sendable := t+tickEvery, w.sendable(t)
	switch {
	case !w.active:
		return due
	case sendable && w.pressed(), w.barrierAfter >= w.lastSent && !w.lagging():
		return t
	case sendable:
		due = w.groupCommit.due(w.waitingSince, w.lastData)
	case w.writeQueue.queue.Len() > 0:
		due = t + peerPoll
	}
	if len(w.window.out) > 0 {
		due = min(due, t+peerPoll)
	}
	// A node that is far behind must not keep ticking: each tick holds up everyone's revisions.
	if !w.tickInFlight() {
		due = min(due, w.nextTick())
	}
	return due
}

func (w *writer) nextTick() time.Duration {
	if w.tickAfter >= w.lastTick {
		return max(w.lastTick, min(w.lastTick+barrierEvery, w.tickedUntil-barrierBurst*barrierEvery))
	}
	return w.lastTick + tickEvery
}

func (w *writer) tickInFlight() bool {
	return slices.ContainsFunc(w.recordsInFlight, func(p *recordInFlight) bool { return p.header.Has(logrecord.IsTick) })
}

func (w *writer) tickFlags(t time.Duration) logrecord.RecordFlags {
	flags := logrecord.IsTick
	isolated := w.cfg.Isolated != nil && w.cfg.Isolated()
	if isolated || w.writeQueue.refusing(t) {
		flags |= logrecord.IsRefusing
	}
	// A replica that has just opened or woken may have much to replay, and its lease would hold up revisions meanwhile.
	if !w.cfg.BarrierReads && t < w.writeQueue.settled+lease.Term {
		flags |= logrecord.ClaimsLease
	}
	return flags
}

func (w *writer) send(ctx context.Context, p *recordInFlight) {
	data := append(p.header.AppendHeader(nil), p.body...)
	if p.batches > 0 && cap(p.body) <= 2*recordBytes {
		w.spareBody = p.body[:0]
	}
	p.body = nil
	limited, cancel := context.WithTimeout(ctx, appendWait)
	defer cancel()
	position, err := w.cfg.Log.Append(limited, w.stream, data)
	if err != nil {
		if w.giveUp(p) && ctx.Err() == nil {
			w.logger.Warn("cannot append to the log; producers will send again; if this lasts, see `vouch status`", "err", err)
		}
		pause.For(ctx, appendBackoff)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p.appended = now()
	if position <= w.base && slices.Contains(w.recordsInFlight, p) {
		// The follower will never meet this record, so the shard gets no lease.
		w.logger.Error("the log is older than this store's checkpoint; restore both from the same backup",
			"position", position, "checkpoint", w.base)
	}
}

// giveUp abandons a record in flight whose append failed, unless it has been settled anyway. The write queue goes
// with it: the record may yet land, and batches sent after it must not overtake it.
func (w *writer) giveUp(p *recordInFlight) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.recordsInFlight, p)
	if i < 0 {
		return false
	}
	w.abandon(p)
	w.recordsInFlight, w.failed = slices.Delete(w.recordsInFlight, i, i+1), true
	return true
}

// abandon leaves records in flight and the write queue without verdicts, and has a tick sent at once in their place.
func (w *writer) abandon(parcels ...*recordInFlight) {
	if w.writeQueue.queue.Len() > 0 || slices.ContainsFunc(parcels, func(p *recordInFlight) bool { return p.batches > 0 }) {
		w.writeQueue.closed = now()
	}
	for _, p := range parcels {
		close(p.done)
	}
	w.writeQueue.drop(func(*pendingBatch) bool { return true })
	w.window = overQuotaWindow{cleared: never}
	w.lastSent, w.lastTick = never, never
}

// start lets the writer append, now that a follower is about to read what comes after base.
func (w *writer) start(base uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.active, w.failed, w.base, w.writeQueue.settled = true, false, base, never
	pause.Nudge(w.wake)
}

// stop forgets every record, so that none that was sent before a shard is reopened can give it a lease.
func (w *writer) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.abandon(w.recordsInFlight...)
	w.recordsInFlight, w.active = nil, false
}

// settle hands a published record's decisions to those who wait for them. It returns the record's
// record in flight, or nil if it is not one that we have in flight.
func (w *writer) settle(a applied, hold lease.Hold) *recordInFlight {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.IndexFunc(w.recordsInFlight, func(p *recordInFlight) bool { return p.header.Nonce == a.nonce })
	if i < 0 {
		return nil
	}
	p := w.recordsInFlight[i]
	w.recordsInFlight = slices.Delete(w.recordsInFlight, i, i+1)
	p.decisions, p.position, p.hold = a.decisions, a.position, hold
	w.writeQueue.settled, w.failed = now(), false
	if p.batches > 0 {
		w.writeQueue.moved = p.sent
	}
	p.appended = cmp.Or(p.appended, now()) // The follower may be quicker than the log's reply.
	close(p.done)
	if p.header.Has(logrecord.IsTick) && !p.header.Has(logrecord.ClaimsLease) && !w.cfg.BarrierReads {
		w.lastTick = never // It has caught up, so the next tick can claim one.
	}
	if p.header.Has(logrecord.IsTick) || w.writeQueue.queue.Len() > 0 {
		pause.Nudge(w.wake)
	}
	return p
}
