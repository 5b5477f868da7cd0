package ruler

import (
	"context"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/sched/pause"
)

const (
	heartbeatEvery = 750 * time.Millisecond
	// recordEvery bounds the records of the whole cluster, each of which is synced three times and applied by every server.
	// A server keeps its own within the next two apart.
	recordEvery               = 17 * time.Millisecond
	leastSpacing, mostSpacing = 50 * time.Millisecond, 500 * time.Millisecond
	commitTimeout             = 10 * time.Second
	leaveTimeout              = time.Second
)

// commit appends the decisions that have gathered while its last record was on its way. Every record
// is a heartbeat too.
func (r *Ruler) commit(ctx context.Context) {
	defer r.leave(ctx)
	var batch []*slot
	for failing := false; r.awaitAlerting(ctx); {
		record := alert.Record{Server: r.cfg.Name, Able: r.cfg.Able() && !r.sightless.Load()}
		r.notifier.Report(&record)
		if r.cfg.Clock.Doubt() != nil {
			record.Mute = "it does not know the time"
		}
		for _, s := range batch {
			record.Decisions = append(record.Decisions, s.decisions...)
		}
		sent := time.Now()
		attempt, cancel := context.WithTimeout(ctx, commitTimeout)
		_, err := r.write(attempt, record)
		cancel()
		if err != nil && !failing && ctx.Err() == nil {
			r.cfg.Logger.Warn("cannot write rules' decisions to the log, so pages are late; their steps will be caught up; if this lasts, see `vouch status`", "err", err)
		}
		failing = err != nil
		r.settle(batch, !failing)
		spacing := min(max(leastSpacing, recordEvery*time.Duration(len(r.cfg.Members()))), mostSpacing)
		pause.For(ctx, spacing-time.Since(sent))
		batch = r.gather(ctx, batch[:0], heartbeatEvery+leastSpacing-spacing)
	}
}

// leave hands over the rules of a server that is stopping.
func (r *Ruler) leave(ctx context.Context) {
	if rules := r.rules.Load(); rules != nil && len(rules.Alerting) > 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
		defer cancel()
		record := alert.Record{Server: r.cfg.Name, Leaving: true}
		r.notifier.Report(&record)
		_, _ = r.append(ctx, &entry{Record: record}) // Else its silence does.
	}
}

// settle frees the slots. Whatever became of their decisions, the ledger says which step is next.
func (r *Ruler) settle(batch []*slot, committed bool) {
	now := r.now()
	for _, s := range batch {
		if committed {
			complete := max(s.completed, s.decisions[0].Step+s.rule.Group.Offset)
			r.metrics.delay.Observe(millis(now - complete).Seconds())
			s.moveTo(s.decisions[len(s.decisions)-1].Step)
			if s.rank > 0 {
				r.noteStandIn(s)
			}
		}
		s.decisions = nil
		r.release(s, 0)
	}
}

// gather waits for a decision, or until a heartbeat is due.
func (r *Ruler) gather(ctx context.Context, batch []*slot, due time.Duration) []*slot {
	heartbeat := time.After(due)
	for size, bytes := 0, 0; size < evaluate.MaxRecord && bytes < evaluate.MaxRecordBytes && (size == 0 || len(r.decided) > 0); {
		select {
		case s := <-r.decided:
			batch = append(batch, s)
			for _, d := range s.decisions {
				size, bytes = size+1+len(d.True), bytes+d.Size()
			}
		case <-heartbeat:
			return batch
		case <-ctx.Done():
			return batch
		}
	}
	return batch
}
