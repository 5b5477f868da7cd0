package control

import (
	"context"
	"errors"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/sched/pause"
)

const (
	upkeepEvery   = 2 * time.Second
	upkeepTimeout = 30 * time.Second
	// mostProposed paces the learning of a whole rush, whose queries come of age together. The rest are offered again.
	mostProposed = 128
)

// A trim is one that is yet to be made.
type trim struct {
	before uint64 // 0 if there is none
	due    time.Time
}

// upkeep writes the records that nobody asked for: proposals, barriers and snapshots.
func (c *Control) upkeep(ctx context.Context) {
	var pending trim
	var audited time.Time
	for pause.For(ctx, upkeepEvery) {
		if !c.Ready() {
			continue
		}
		c.publish(0)
		round, cancel := context.WithTimeout(ctx, upkeepTimeout)
		err := errors.Join(c.propose(round), c.compact(round, &pending))
		if time.Since(audited) >= auditEvery {
			audited, err = time.Now(), errors.Join(err, c.audit(round))
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			c.cfg.Logger.Warn("cannot write to the plan's log, so no queries are learned; retrying; if this lasts, see `vouch status`", "err", err)
		}
	}
}

// propose records the queries that have recurred here since the last time.
func (c *Control) propose(ctx context.Context) error {
	l, now := learn{Add: c.watcher.drain(), Extra: map[keyID]int{}}, c.cfg.Clock.Now().UnixMilli()

	c.mu.Lock()
	l.Renew = c.state.review(l.Add, now)
	// Log time passes only with records, and learned queries must expire in a quiet stream too.
	quiet := len(c.state.Learned) > 0 && now-c.state.Now >= sweepEvery.Milliseconds()
	c.mu.Unlock()

	p := c.Plan()
	for id, q := range l.Add {
		if len(l.Extra) == mostProposed || p.Covers(q) {
			delete(l.Add, id)
			continue
		}
		q.Range = roundUp(q.Range)
		if weight := c.learnedWeight(p, q); weight > maxLearnedBytes/largestLearnedPart {
			delete(l.Add, id)
		} else {
			l.Add[id], l.Extra[id] = q, weight-len(q.Expr)
		}
	}
	if len(l.Add)+len(l.Renew) == 0 && !quiet {
		return nil
	}
	_, err := c.append(ctx, record{Learn: &l})
	if err != nil {
		c.watcher.reconsider()
	}
	return err
}

// compact takes a snapshot when one is due, and later trims the stream behind it. Several nodes may
// do so at once: a trim spares every snapshot newer than its own.
func (c *Control) compact(ctx context.Context, pending *trim) error {
	if pending.before != 0 {
		if time.Now().Before(pending.due) {
			return nil
		}
		before := pending.before
		*pending = trim{} // If this one fails, the next snapshot's makes up for it.
		return c.cfg.Log.Trim(ctx, Stream, before)
	}

	c.mu.Lock()
	due := c.backlog.due()
	c.mu.Unlock()
	if !due {
		return nil
	}
	position, err := c.snapshot(ctx)
	if err == nil {
		*pending = trim{before: position + 1, due: time.Now().Add(statelog.TrimDelay)}
	}
	return err
}
