package control

import (
	"context"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
)

// follow applies the stream. It is the only writer of c.state, and so reads it without the lock.
func (c *Control) follow(ctx context.Context) {
	position := func() uint64 { return c.state.Position }
	c.stream.Follow(ctx, statelog.Machine{Position: position, Apply: c.apply, Load: c.load}, c.cfg.Logger)
}

func (c *Control) apply(entries []shardlog.Entry) {
	var (
		answers   = map[chan<- outcome]outcome{}
		anyEdited bool
	)
	for _, entry := range entries {
		var r record
		if err := statelog.Decode(entry.Data, &r); err != nil {
			// Every node passes over the same entry, so they still agree.
			c.cfg.Logger.Error("skipping an unreadable record of the plan's log; compare `vouch plan` with what you declared, and report this as a bug", "position", entry.Position, "err", err)
			r = record{}
		}
		c.mu.Lock()
		edited := c.state.apply(entry.Position, r.Time, r)
		c.backlog.note(r, len(entry.Data))
		if r.Edit != nil && c.waiters[r.Edit.ID] != nil {
			answers[c.waiters[r.Edit.ID]] = outcome{applied: edited, version: c.state.Version}
			delete(c.waiters, r.Edit.ID)
		}
		c.mu.Unlock()
		anyEdited = anyEdited || edited
	}
	c.publish()
	if anyEdited {
		c.watcher.reconsider() // What a set covered until now may have to be learned.
	}
	for waiter, o := range answers {
		waiter <- o
	}
}

// publish builds the plan of the current state. Versions met while catching up are never built.
func (c *Control) publish() {
	s, previous, wasReady := c.state, c.Plan(), c.Ready()
	if s.Position < c.barrier.Load() {
		return
	}
	defer c.published.Store(s.Position)
	known, dropped := make(map[keyID]bool, len(s.Learned)), map[keyID]string{}
	for id, l := range s.Learned {
		known[id] = true
		if l.Status == Dropped {
			dropped[id] = l.Why
		}
	}
	c.watcher.known.Store(&known)
	c.dropped.Store(&dropped)
	if wasReady && s.Version == previous.Version {
		return
	}
	p := plan.Build(s.Version, s.ranked(), c.cfg.ProducerLabel, previous)
	c.plan.Store(p)
	c.cfg.OnPlan(p)
	c.cfg.Logger.Debug("new plan", "plan", s.Version, "sets", len(s.Sets), "learned", len(s.Learned))

	if !wasReady {
		close(c.ready)
	}
}
