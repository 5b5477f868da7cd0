package ruler

import (
	"context"
	"slices"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

const (
	recheckEvery       = 5 * time.Second
	longestRecheckRest = time.Minute
	// roundCorrections bounds one round's record. The rest wait for the next.
	roundCorrections = 1000
	settled          = batch.Forever
)

// A rechecker remembers which of this server's rules late samples may have touched.
type rechecker struct {
	*Ruler
	positions  []uint64             // by shard: revisions up to here have been noted
	suspect    map[*slot]int64      // the first time that is, or settled
	released   map[*slot]alert.Span // the last of [alert.State.Released] that has been noted
	unhindered time.Time            // when a round last began
}

func (r *Ruler) recheck(ctx context.Context) {
	c := rechecker{Ruler: r}
	for rest := recheckEvery; r.awaitAlerting(ctx) && pause.For(ctx, rest); {
		if shards, err := r.cfg.Engine.ShardsAtHand(ctx); err == nil && !c.awaitsBacklog(shards) {
			// In this order, a decision that was on its way when a revision came has landed by its review.
			began := time.Now()
			c.review(ctx)
			c.listMissed(ctx, shards)
			c.note(shards)
			rest = restAfter(time.Since(began))
		}
	}
}

// awaitsBacklog puts a round off while many hosts are returning, but not for long. Each of their rules would be mended, and then revised again.
func (c *rechecker) awaitsBacklog(shards []shard.Reader) bool {
	if c.manyAreReturning(shards) && time.Since(c.unhindered) < longestRecheckRest {
		return true
	}
	c.unhindered = time.Now()
	return false
}

// restAfter lets revisions gather after a long round, since a rule costs the same for one as for many. A round that ran out of time goes on soon.
func restAfter(round time.Duration) time.Duration {
	if round >= evalTimeout {
		return recheckEvery
	}
	return min(max(recheckEvery, 50*round), longestRecheckRest)
}

func (c *rechecker) note(shards []shard.Reader) {
	if c.positions == nil {
		c.positions = make([]uint64, len(shards))
	}
	after := slices.Clone(c.positions)
	for i, s := range shards {
		if s != shard.Omitted {
			c.positions[i] = s.Position()
		}
	}
	suspect := make(map[*slot]int64, len(c.suspect))
	released := map[*slot]alert.Span{}
	for _, s := range *c.share.Load() {
		watch := s.watch.Load()
		if watch == nil {
			continue
		}
		if builtin, _ := watch.Builtin(); builtin { // Servers do not remember their own state alike.
			continue
		}
		from, known := c.suspect[s]
		if !known {
			from = 0 // Its last owner may have died before a review.
		}
		if steps, found := c.state(s.rule.ID).Released(); found {
			released[s] = steps
			if steps != c.released[s] { // A gap may have been joined up, which revises no sample.
				from = min(from, steps.From)
			}
		}
		suspect[s] = min(from, watch.FirstRevised(shards, after, c.cfg.Engine.Now()-2*alert.RecheckFor))
	}
	c.suspect, c.released = suspect, released
}

func (c *rechecker) review(ctx context.Context) {
	round, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	round = lease.AskedAt(round, time.Now()) // Its revisions came before now. Each rule would else ask every server for an echo.
	var found []alert.Correction
	var reviewed []*slot
	for s, from := range c.suspect {
		if from == settled || len(found) >= roundCorrections || round.Err() != nil {
			continue
		}
		if state, watch := c.state(s.rule.ID), s.watch.Load(); state != nil && watch != nil {
			task := &evaluate.Task{Rule: s.rule, Watch: watch.Another()}
			if more, err := c.evaluator.Review(round, task, state, from); err == nil && round.Err() == nil {
				if watch.ReadsUp() { // That a silent target was running after all is no mistake.
					more = slices.DeleteFunc(more, func(c alert.Correction) bool { return c.Was == alert.True })
				}
				found = append(found, more[:min(len(more), roundCorrections)]...)
				reviewed = append(reviewed, s)
			}
		}
	}
	if len(found) > 0 {
		attempt, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		if _, err := c.write(attempt, alert.Record{Corrections: found}); err != nil {
			return // They are found again.
		}
	}
	for _, s := range reviewed {
		c.suspect[s] = settled
	}
}
