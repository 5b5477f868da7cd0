package control

import (
	"context"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
)

// Every collector fetches its part of each new plan, and in a large cluster some
// query is learned every second. So those wait for restPerQuery for each in the plan, or an eighth
// of that once manyLearned have gathered. What an operator changes counts as atOnce, and does not wait.
const restPerQuery, manyLearned, atOnce = 500 * time.Microsecond, 64, 1 << 20

// Every server proposes once in upkeepEvery. A plan of more than smallPlan queries is built once for them all.
const smallPlan = 200

// follow applies the stream. It is the only writer of c.state, and so reads it without the lock.
func (c *Control) follow(ctx context.Context) error {
	position := func() uint64 { return c.state.Position }
	return c.stream.Follow(ctx, statelog.Machine{Position: position, Apply: c.apply, Load: c.load}, c.cfg.Logger)
}

func (c *Control) apply(entries []shardlog.Entry) error {
	var (
		answers   = map[chan<- outcome]outcome{}
		anyEdited bool
		urgency   int
	)
	for _, entry := range entries {
		var r record
		if len(entry.Data) == 0 {
			c.cfg.Logger.Warn("the plan's log may have lost records with a disk; compare `vouch plan show` with what you declared", "position", entry.Position)
		} else if err := statelog.ReadRecord(entry.Data, &r); err != nil {
			return err
		}
		c.mu.Lock()
		c.state.Doubt.Note(entry.Data, r.Time)
		edited := c.state.apply(entry.Position, r.Time, r)
		c.policy.Store(c.state.Policy)
		c.backlog.note(r, len(entry.Data))
		if r.Edit != nil && c.waiters[r.Edit.ID] != nil {
			answers[c.waiters[r.Edit.ID]] = outcome{applied: edited, version: c.state.Version}
			delete(c.waiters, r.Edit.ID)
		}
		c.mu.Unlock()
		anyEdited = anyEdited || edited
		if r.Edit != nil || r.Learn != nil && len(r.Learn.Drop) > 0 {
			urgency += atOnce
		} else if r.Learn != nil {
			urgency += len(r.Learn.Add)
		}
	}
	c.publish(urgency)
	c.applied.Store(c.state.Position)
	if anyEdited {
		c.watcher.reconsider() // What a set covered until now may have to be learned.
	}
	for waiter, o := range answers {
		waiter <- o
	}
	return nil
}

// publish builds the plan of the current state, if that is due. Versions met while catching up are never built.
func (c *Control) publish(urgency int) {
	c.publishing.Lock()
	defer c.publishing.Unlock()
	c.waiting += urgency
	previous := c.Plan()
	wasReady := c.Ready()
	position, version, change, due := c.nextPlan(previous, wasReady)
	if !due {
		return
	}
	defer c.published.Store(position)
	c.waiting = 0
	if wasReady && version == previous.Version {
		return
	}
	p := c.fit(previous, version, change)
	c.builtAt = c.cfg.Clock.Now()
	c.plan.Store(p)
	c.cfg.OnPlan(p)
	c.cfg.Logger.Debug("new plan", "plan", version, "views", len(p.Entries))

	if !wasReady {
		close(c.ready)
	}
}

// nextPlan returns what has changed since the previous plan.
func (c *Control) nextPlan(previous *plan.Plan, wasReady bool) (position, version uint64, next change, due bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.state
	changed := !wasReady || s.Version != previous.Version
	rest := time.Duration(len(s.owners)) * restPerQuery
	if c.waiting >= manyLearned {
		rest /= 8
	}
	if len(s.owners) > smallPlan {
		rest = max(rest, upkeepEvery)
	}
	// All servers go by the same periods, and so change their plans together.
	resting := wasReady && changed && c.waiting < atOnce && rest >= upkeepEvery && c.cfg.Clock.Now().Truncate(rest.Round(time.Second)).Before(c.builtAt)
	if s.Position < c.barrier.Load() || wasReady && s.Position == c.published.Load() || resting {
		return 0, 0, change{}, false
	}
	known := make(map[keyID]bool, len(s.Learned))
	dropped := map[keyID]string{}
	for id, l := range s.Learned {
		known[id] = true
		if l.Status == Dropped {
			dropped[id] = l.Why
		}
	}
	c.watcher.known.Store(&known)
	c.dropped.Store(&dropped)
	if changed {
		next = s.changes()
	}
	return s.Position, s.Version, next, true
}
