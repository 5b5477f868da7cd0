package ruler

import (
	"context"
	"slices"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/format"
)

const (
	// A snapshot is due after this much backlog, which a restarted server replays in about a second.
	snapshotBacklog = 250_000
	recordWeight    = 50 // in decisions; so is a kilobyte
)

// snapshotIsDue is called with the lock held. A snapshot costs as much as several steps of all rules.
func (r *Ruler) snapshotIsDue() bool {
	const leastSteps = 20
	return r.backlog >= max(snapshotBacklog, leastSteps*len(r.ledger.States))
}

// An entry of the stream is a record, or a part of a snapshot.
type entry struct {
	Format format.Stamp `json:",omitempty"`
	alert.Record
	Time int64          `json:",omitempty"` // when it was sent, by the cluster's clock
	Part *statelog.Part `json:",omitempty"`
}

// follow applies the stream. It is the only writer of the ledger, and so reads it without the lock.
func (r *Ruler) follow(ctx context.Context) error {
	position := func() uint64 { return r.ledger.Position }
	apply := func(entries []shardlog.Entry) error {
		for _, e := range entries {
			if _, err := r.apply(e); err != nil {
				return err
			}
		}
		return nil
	}
	return r.stream.Follow(ctx, statelog.Machine{Position: position, Apply: apply, Load: r.load}, r.cfg.Logger)
}

func (r *Ruler) apply(raw shardlog.Entry) (alert.Effects, error) {
	var e entry
	if len(raw.Data) == 0 {
		r.cfg.Logger.Warn("the alerts' log may have lost records with a disk; check `vouch rules`", "position", raw.Position)
	} else if err := statelog.ReadRecord(raw.Data, &e); err != nil {
		return alert.Effects{}, err
	}
	afterBreak := slices.Contains(r.breaks, raw.Position-1)
	if afterBreak {
		r.keepUnlisted(e.Time)
	}
	if e.Edit != nil && r.Ready() {
		r.prepareBook(raw.Position, &e)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ledger.Format = max(r.ledger.Format, e.Format)
	r.ledger.Doubt.Note(raw.Data, e.Time)
	effects := r.history.Apply(r.ledger, raw.Position, e.Time, &e.Record, afterBreak, rosterview.CutLife.Milliseconds())
	r.backlog += len(e.Decisions) + recordWeight*(1+len(raw.Data)>>10)
	if e.Part != nil {
		r.backlog = 0
	}
	if r.Ready() {
		r.report(effects)
	}
	r.publish()
	return effects, nil
}

// Doubt says until when edits may have been lost with a disk.
func (r *Ruler) Doubt() statelog.Doubt {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.ledger.Doubt
}

// report passes on what a record did, unless it is being replayed.
func (r *Ruler) report(effects alert.Effects) {
	r.metrics.decided.Add(float64(effects.Decided))
	r.metrics.skipped.Add(float64(effects.Lost))
	if effects.Lost > 0 {
		r.cfg.Logger.Error("missed steps lie beyond the retention, and stay undecided; see lostSteps in /api/v1/rules", "steps", effects.Lost)
	}
	r.metrics.corrections.Add(float64(len(effects.Corrected)))
	if len(effects.Corrected) > 0 {
		c := effects.Corrected[0]
		r.cfg.Logger.Warn("late samples contradict past decisions; see /api/v1/alerts/corrections",
			"count", len(effects.Corrected), "rule", c.Name, "series", c.Series, "was", c.Was, "is", c.Is)
	}
	if len(effects.Notify)+effects.Listed > 0 {
		r.notifier.Wake()
	}
}

// publish is called with the lock held, after the ledger has moved.
func (r *Ruler) publish() {
	r.publishRecordings()
	r.position.Store(r.ledger.Position)
	if r.ledger.Position >= r.barrier.Load() {
		// Neither the lease nor a peer may count on an edit before queries see it, and a peer must never hear of too few.
		held := &holding{max(r.ledger.Edited(), r.ledger.Members.Changed), r.ledger.Members}
		if !r.Ready() {
			r.lease.held.Store(held)
		}
		r.rules.Store(r.ledger.Rules())
		r.lease.held.Store(held)
	}
	close(r.applied)
	r.applied = make(chan struct{})
}

// snapshot writes the ledger into the stream, and returns the last position that it makes unnecessary.
func (r *Ruler) snapshot(ctx context.Context) (position uint64, err error) {
	l := r.Ledger()
	return l.Position, r.stream.WriteSnapshot(ctx, l.Position, statelog.EncodeQuickly(l))
}

// load replaces the ledger with a snapshot.
func (r *Ruler) load(snapshot []byte) error {
	l := alert.NewLedger()
	if err := statelog.ReadSnapshot(snapshot, l); err != nil {
		return err
	}
	l.Restored()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ledger, r.history = l, alert.History{}
	r.publish()
	return nil
}
