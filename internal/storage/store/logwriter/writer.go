package logwriter

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/log/shardlog"
	"vouch/internal/roster"
	"vouch/internal/roster/quota"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/share"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/uptime"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
)

const (
	TickEvery = time.Second
	// barrierEvery is the least time between the ticks that reads ask for, so that readers cannot fill the log. It holds on
	// average, since a dashboard looks up some variables one after another.
	barrierBurst  = 8
	BarrierEvery  = 25 * time.Millisecond
	AppendWait    = 5 * time.Second
	AppendBackoff = 100 * time.Millisecond

	recordBytes   = 256 << 10 // a record is closed at this size, unless one batch is larger
	MaxBatchBytes = shardlog.MaxEntry - logrecord.HeaderRoom - binary.MaxVarintLen32

	MaxLag      = 2 * time.Second // from a record's append to its publication here, and in the write queue before
	RefusingFor = 3 * time.Second // after turning a producer away
)

// A RecordInFlight is one of our own records, from its first batch to its verdicts.
type RecordInFlight struct {
	body      []byte // the batches, until they are sent
	size      int    // their weight
	overQuota int    // bytes of it
	batches   int
	eager     bool // some of them are

	Header   logrecord.Record
	Sent     time.Duration
	appended time.Duration // zero until the log has it

	done      chan struct{} // closed once the following are final
	Decisions []Decision    // nil if we do not know what became of the record
	Hold      lease.Hold
	position  uint64
}

func (p *RecordInFlight) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// A Decision is a verdict, and the position that every lease holder must publish before it is given.
type Decision struct {
	Verdict batch.Verdict
	After   uint64
}

// Config ties a writer to its shard and its server.
type Config struct {
	Name         string // the server's
	Stream       string
	Log          *shardlog.Log
	InUse        *format.InUse
	Clock        *clock.Clock
	Logger       *slog.Logger
	GroupCommit  *GroupCommit // shared by all of a server's writers
	BarrierReads bool         // the server holds no leases

	// Absent reports whether a producer has been declared so already.
	Absent func(producer string) bool
	// KeptUp reports whether the shard's other replicas have applied a position.
	KeptUp func(position uint64) bool

	// The rest goes into ticks. All but Limits may be nil.
	Limits    shard.Limits
	Keep      func() time.Duration
	FullHosts func() roster.FullHosts
	Pressure  func() roster.Pressure
	Quotas    func() quota.List
	Isolated  func() bool
	HoldUps   *holdup.Set
}

// A Writer appends this node's records to one shard's log, one at a time.
type Writer struct {
	cfg       Config
	wake      chan struct{}
	spareBody []byte // the memory of the last record; only for run

	mu              sync.Mutex        // guards the rest
	active          bool              // a follower is there to apply what we append
	failed          bool              // an append has, and no record has come back since. Batches would wait in vain, and their whole requests with them
	base            uint64            // the position at which it was opened
	nonce           uint64            // of the last record
	writeQueue      writeQueue        // not yet sent
	recordsInFlight []*RecordInFlight // sent and not yet applied, oldest first
	window          overQuotaWindow

	lastSent, lastData, lastTick time.Duration // when such a record was last sent
	tickedUntil                  time.Duration // were the ticks barrierEvery apart
	nextList                     time.Duration // of the senders that are held up
	pausesUntil                  time.Duration // see PauseAbsence
	waitingSince                 time.Duration // when the write queue was last found empty
	eagerSince                   time.Duration // when the first eager batch came into it since then, or zero
	barrierAfter                 time.Duration // a query waits for a record sent after this
	tickAfter                    time.Duration // or for a tick
}

// New returns one that appends nothing until Start.
func New(cfg Config) *Writer {
	return &Writer{
		cfg: cfg, wake: make(chan struct{}, 1),
		lastSent: uptime.Never, lastData: uptime.Never, lastTick: uptime.Never, barrierAfter: uptime.Never, tickAfter: uptime.Never,
		writeQueue: writeQueue{meter: share.Meter{Most: maxMetered}, absent: cfg.Absent, expired: uptime.Never, crowded: uptime.Never, closed: uptime.Never, settled: uptime.Never}, window: overQuotaWindow{cleared: uptime.Never},
	}
}

// Enqueue lines up all of the pending batches, or none.
func (w *Writer) Enqueue(batches []*PendingBatch) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := uptime.Now()
	w.writeQueue.expire(t)
	if !w.active || w.failed || w.lagging() || w.writeQueue.stalled(t) {
		w.writeQueue.closed = t
		for _, k := range batches {
			w.writeQueue.excuse(k, t)
		}
		return false
	}
	idle := w.writeQueue.queue.Len() == 0
	if idle {
		w.waitingSince, w.eagerSince = t, 0
	}
	hastened := w.eagerSince == 0 && len(batches) > 0 && batches[0].Eager
	if hastened {
		w.eagerSince = t
	}
	w.writeQueue.addAll(batches, t)
	if isDueSooner := idle || hastened; isDueSooner && w.writeQueue.queue.Len() > 0 || w.pressed() {
		pause.Nudge(w.wake)
	}
	return true
}

// Withdraw takes back what is still in line of a call that no longer waits.
func (w *Writer) Withdraw(waiting *sync.WaitGroup) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writeQueue.drop(func(k *PendingBatch) bool { return k.Waiting == waiting })
}

func (w *Writer) lagging() bool {
	return len(w.recordsInFlight) > 0 && w.recordsInFlight[0].appended != 0 && uptime.Now()-w.recordsInFlight[0].appended > MaxLag
}

// pressed reports whether enough is waiting to fill a record, which then need not keep its distance.
func (w *Writer) pressed() bool {
	q := &w.writeQueue.queue
	return q.Bytes() > recordBytes || q.Len() > 0 && q.First().overQuota && q.Bytes() > w.window.bytes/2
}

// sendable reports whether the first in line may go into the log: not while a full record of ours is still
// to be applied. A backlog must wait here, since in the log it would hold up the ticks that every lease needs.
func (w *Writer) sendable(t time.Duration) bool {
	unapplied := 0
	for _, p := range w.recordsInFlight {
		unapplied += p.size
	}
	q := &w.writeQueue.queue
	return q.Len() > 0 && unapplied < recordBytes && (!q.First().overQuota || w.window.room(t) > 0)
}

// WantBarrier asks for some record to be sent after the given time.
func (w *Writer) WantBarrier(after time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.barrierAfter = max(w.barrierAfter, after)
	pause.Nudge(w.wake)
}

// WantTick is wantBarrier under leases. Only a tick will do there, since what confirms a read also renews the lease.
func (w *Writer) WantTick(after time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tickAfter = max(w.tickAfter, after)
	pause.Nudge(w.wake)
}

// QueuedBytes are those of the batches that are not yet sent.
func (w *Writer) QueuedBytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.writeQueue.queue.Bytes()
}

// Measure is told how long this replica took to apply a record with over-quota batches, whoever wrote it.
func (w *Writer) Measure(bytes int, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.window.resize(bytes, took)
}

// IsRefusing reports whether its ticks say that the server takes nobody's batches.
func (w *Writer) IsRefusing() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.writeQueue.refusing(uptime.Now())
}

// Refuse has them say so for the next few seconds.
func (w *Writer) Refuse() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writeQueue.closed = uptime.Now()
}

// PauseAbsence has them also say that no producer's silence counts, whatever the other owners hear.
func (w *Writer) PauseAbsence() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writeQueue.closed = uptime.Now()
	w.pausesUntil = w.writeQueue.closed + RefusingFor
}

// Producers is about how many have lately sent batches.
func (w *Writer) Producers() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.writeQueue.meter.Producers()
}

// Run appends records until ctx ends.
func (w *Writer) Run(ctx context.Context) {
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
func (w *Writer) next() (p *RecordInFlight, wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := uptime.Now()
	w.writeQueue.expire(t)
	w.window.clear(t, w.cfg.KeptUp)
	if due := w.due(t); due > t {
		return nil, due - t
	}
	w.nonce = cmp.Or(w.nonce, rand.Uint64()) + 1
	p = &RecordInFlight{done: make(chan struct{}), Header: logrecord.Record{Nonce: w.nonce, Time: w.cfg.Clock.Now().UnixMilli(), Writer: w.cfg.Name, Limits: w.cfg.Limits}}
	p.Header.NewerFormat = w.cfg.InUse.Format()
	ticks := t >= w.nextTick() && !w.tickInFlight()
	if ticks && t >= w.nextList && w.cfg.Quotas != nil {
		p.Header.Limits.Quotas = w.cfg.Quotas()
	}
	if ticks {
		p.Header.Limits.HeldUp = w.heldUp(t)
	}
	if w.sendable(t) && len(w.writeQueue.queue.First().Encoded)+len(p.Header.Limits.HeldUp)+len(p.Header.Limits.Quotas) <= MaxBatchBytes {
		p.body = w.spareBody
		w.spareBody = nil
		w.writeQueue.fill(p, w.window.room(t))
		w.lastData = t
		w.cfg.GroupCommit.begin(t)
	}
	if p.overQuota > 0 {
		p.Header.Flags = logrecord.HasOverQuota
		w.window.out = append(w.window.out, p)
	}
	if ticks {
		p.Header.Flags |= w.tickFlags(t)
		w.lastTick = t
		w.tickedUntil = min(max(w.tickedUntil, t)+BarrierEvery, t+(barrierBurst+1)*BarrierEvery)
		if w.cfg.Keep != nil {
			p.Header.Limits.Keep = w.cfg.Keep()
		}
		if w.cfg.FullHosts != nil {
			p.Header.Limits.FullHosts = w.cfg.FullHosts()
		}
		if w.cfg.Pressure != nil {
			p.Header.Limits.Pressure = w.cfg.Pressure()
		}
	}
	p.Sent = t
	w.lastSent = t
	w.recordsInFlight = append(w.recordsInFlight, p)
	return p, 0
}

// heldUp lists, for a tick, the senders that the cluster is keeping waiting. The list can be long, so the ticks that reads ask for mostly go without.
func (w *Writer) heldUp(t time.Duration) holdup.List {
	if t < w.nextList {
		return ""
	}
	w.nextList = t + TickEvery
	list := w.writeQueue.turnedAway.list(t)
	if w.cfg.HoldUps != nil {
		list += w.cfg.HoldUps.List()
	}
	return list
}

func (w *Writer) due(t time.Duration) time.Duration {
	due, sendable := t+TickEvery, w.sendable(t)
	switch {
	case !w.active:
		return due
	case sendable && w.pressed(), w.barrierAfter >= w.lastSent && !w.lagging():
		return t
	case sendable:
		due = w.cfg.GroupCommit.due(w.waitingSince, w.lastData)
		if w.eagerSince != 0 {
			due = w.eagerSince + eagerWait
		}
	case w.writeQueue.queue.Len() > 0:
		due = t + PeerPoll
	}
	if len(w.window.out) > 0 {
		due = min(due, t+PeerPoll)
	}
	// A node that is far behind must not keep ticking: each tick holds up everyone's revisions.
	if !w.tickInFlight() {
		due = min(due, w.nextTick())
	}
	return due
}

func (w *Writer) nextTick() time.Duration {
	if w.tickAfter >= w.lastTick {
		return max(w.lastTick, min(w.lastTick+BarrierEvery, w.tickedUntil-barrierBurst*BarrierEvery))
	}
	return w.lastTick + TickEvery
}

func (w *Writer) tickInFlight() bool {
	return slices.ContainsFunc(w.recordsInFlight, func(p *RecordInFlight) bool { return p.Header.Has(logrecord.IsTick) })
}

func (w *Writer) tickFlags(t time.Duration) logrecord.RecordFlags {
	flags := logrecord.IsTick
	isolated := w.cfg.Isolated != nil && w.cfg.Isolated()
	if isolated || w.writeQueue.refusing(t) {
		flags |= logrecord.IsRefusing
	}
	if t < w.pausesUntil {
		flags |= logrecord.PausesAbsence
	}
	// A replica that has just opened or woken may have much to replay, and its lease would hold up revisions meanwhile.
	if !w.cfg.BarrierReads && t < w.writeQueue.settled+lease.Term {
		flags |= logrecord.ClaimsLease
	}
	return flags
}

func (w *Writer) send(ctx context.Context, p *RecordInFlight) {
	data := append(p.Header.AppendHeader(nil), p.body...)
	if p.batches > 0 && cap(p.body) <= 2*recordBytes {
		w.spareBody = p.body[:0]
	}
	p.body = nil
	limited, cancel := context.WithTimeout(ctx, AppendWait)
	defer cancel()
	appendEntry := w.cfg.Log.Append
	if othersWait := p.Header.Flags != 0 || w.cfg.BarrierReads; p.eager && !othersWait {
		appendEntry = w.cfg.Log.AppendOneOfMany
	}
	position, err := appendEntry(limited, w.cfg.Stream, data)
	if err != nil {
		if w.giveUp(p) && ctx.Err() == nil {
			w.cfg.Logger.Warn("cannot append to the log; producers will send again; if this lasts, see `vouch status`", "err", err)
		}
		pause.For(ctx, AppendBackoff)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p.appended = uptime.Now()
	if position <= w.base && slices.Contains(w.recordsInFlight, p) {
		// The follower will never meet this record, so the shard gets no lease.
		w.cfg.Logger.Error("the log is older than this store's checkpoint; restore both from the same backup",
			"position", position, "checkpoint", w.base)
	}
}

// giveUp abandons a record in flight whose append failed, unless it has been settled anyway. The write queue goes
// with it: the record may yet land, and batches sent after it must not overtake it.
func (w *Writer) giveUp(p *RecordInFlight) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.recordsInFlight, p)
	if i < 0 {
		return false
	}
	w.abandon(p)
	w.recordsInFlight = slices.Delete(w.recordsInFlight, i, i+1)
	w.failed = true
	return true
}

// abandon leaves records in flight and the write queue without verdicts, and has a tick sent at once in their place.
func (w *Writer) abandon(parcels ...*RecordInFlight) {
	if w.writeQueue.queue.Len() > 0 || slices.ContainsFunc(parcels, func(p *RecordInFlight) bool { return p.batches > 0 }) {
		w.writeQueue.closed = uptime.Now()
	}
	for _, p := range parcels {
		close(p.done)
	}
	w.writeQueue.drop(func(*PendingBatch) bool { return true })
	w.window = overQuotaWindow{cleared: uptime.Never}
	w.lastSent = uptime.Never
	w.lastTick = uptime.Never
}

// Start lets the writer append, now that a follower is about to read what comes after base.
func (w *Writer) Start(base uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.active = true
	w.failed = false
	w.base = base
	w.writeQueue.settled = uptime.Never
	pause.Nudge(w.wake)
}

// Stop forgets every record, so that none that was sent before a shard is reopened can give it a lease.
func (w *Writer) Stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.abandon(w.recordsInFlight...)
	w.recordsInFlight = nil
	w.active = false
}

// Settle hands a published record's decisions to those who wait for them. It returns the record's
// record in flight, or nil if it is not one that we have in flight.
func (w *Writer) Settle(nonce, position uint64, decisions []Decision, hold lease.Hold) *RecordInFlight {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.IndexFunc(w.recordsInFlight, func(p *RecordInFlight) bool { return p.Header.Nonce == nonce })
	if i < 0 {
		return nil
	}
	p := w.recordsInFlight[i]
	w.recordsInFlight = slices.Delete(w.recordsInFlight, i, i+1)
	p.Decisions = decisions
	p.position = position
	p.Hold = hold
	w.writeQueue.settled = uptime.Now()
	w.failed = false
	if p.batches > 0 {
		w.writeQueue.moved = p.Sent
	}
	p.appended = cmp.Or(p.appended, uptime.Now()) // The follower may be quicker than the log's reply.
	close(p.done)
	if p.Header.Has(logrecord.IsTick) && !p.Header.Has(logrecord.ClaimsLease) && !w.cfg.BarrierReads {
		w.lastTick = uptime.Never // It has caught up, so the next tick can claim one.
	}
	if p.Header.Has(logrecord.IsTick) || w.writeQueue.queue.Len() > 0 {
		pause.Nudge(w.wake)
	}
	return p
}
