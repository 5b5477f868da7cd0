package ruler

import (
	"context"
	"time"

	"vouch/internal/alert"
)

const (
	heartbeatEvery = 750 * time.Millisecond
	commitTimeout  = 10 * time.Second
	// maxRecord bounds the decisions and instances of a record, but for its last decision's.
	maxRecord = 10_000
)

// commit appends the decisions that have gathered while its last record was on its way. Every record
// is a heartbeat too.
func (r *Ruler) commit(ctx context.Context) {
	var batch []*slot
	for failing := false; r.awaitAlerting(ctx); {
		record := alert.Record{Server: r.cfg.Name, Able: r.cfg.Able() && !r.sightless.Load()}
		for _, s := range batch {
			record.Decisions = append(record.Decisions, s.decision)
		}
		attempt, cancel := context.WithTimeout(ctx, commitTimeout)
		_, err := r.write(attempt, record)
		cancel()
		if err != nil && !failing && ctx.Err() == nil {
			r.cfg.Logger.Warn("cannot commit decisions; their steps will be caught up", "err", err)
		}
		failing = err != nil
		r.settle(batch, !failing)
		batch = r.gather(ctx, batch[:0])
	}
}

// settle frees the slots. Whatever became of their decisions, the ledger says which step is next.
func (r *Ruler) settle(batch []*slot, committed bool) {
	now := time.Now().UnixMilli()
	for _, s := range batch {
		if committed {
			complete := max(s.incomplete, s.decision.Step+s.rule.Group.Offset)
			r.metrics.delay.Observe(millis(now - complete).Seconds())
		}
		s.decision = alert.Decision{}
		s.release(0)
	}
	if len(batch) > 0 {
		nudge(r.freed)
	}
}

// gather waits for a decision, or until a heartbeat is due.
func (r *Ruler) gather(ctx context.Context, batch []*slot) []*slot {
	heartbeat := time.After(heartbeatEvery)
	for size := 0; size < maxRecord && (size == 0 || len(r.decided) > 0); {
		select {
		case s := <-r.decided:
			batch, size = append(batch, s), size+1+len(s.decision.True)
		case <-heartbeat:
			return batch
		case <-ctx.Done():
			return batch
		}
	}
	return batch
}
