package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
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
	positions []uint64        // by shard: revisions up to here have been noted
	suspect   map[*slot]int64 // the first time that is, or settled
	heldBack  map[*slot]int64 // the alert.State.LastHeldBack that has been noted
}

func (r *Ruler) recheck(ctx context.Context) {
	c := rechecker{Ruler: r}
	for rest := recheckEvery; r.awaitAlerting(ctx) && pause.For(ctx, rest); {
		if shards, err := r.cfg.Engine.ShardsAtHand(ctx); err == nil {
			// In this order, a decision that was on its way when a revision came has landed by its review.
			began := time.Now()
			c.review(ctx, func(record alert.Record) error {
				attempt, cancel := context.WithTimeout(ctx, commitTimeout)
				defer cancel()
				_, err := r.write(attempt, record)
				return err
			})
			c.note(shards)
			rest = restAfter(time.Since(began))
		}
	}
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
	heldBack := map[*slot]int64{}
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
		if state := c.state(s.rule.ID); state != nil && state.LastHeldBack < state.Last && state.LastHeldBack > state.Last-alert.RecheckFor {
			heldBack[s] = state.LastHeldBack
			if heldBack[s] != c.heldBack[s] { // A gap may have been joined up, which revises no sample.
				from = 0
			}
		}
		suspect[s] = min(from, watch.FirstRevised(shards, after, c.cfg.Engine.Now()-2*alert.RecheckFor))
	}
	c.suspect, c.heldBack = suspect, heldBack
}

func (c *rechecker) review(ctx context.Context, write func(alert.Record) error) {
	round, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	round = lease.AskedAt(round, time.Now()) // Its revisions came before now. Each rule would else ask every server for an echo.
	var record alert.Record
	bytes := 0
	reviewed := map[*slot]int64{}
	turnedTrue := c.turnedTrue()
	for s, from := range c.suspect {
		if from == settled || len(record.Corrections) >= roundCorrections || bytes >= evaluate.MaxRecordBytes || round.Err() != nil {
			continue
		}
		state := c.state(s.rule.ID)
		if state == nil {
			continue
		}
		from = min(from, cmp.Or(turnedTrue[s.rule.ID], from))
		found, err := c.evaluator.Review(round, &evaluate.Task{Rule: s.rule, Watch: s.watch.Load().Another()}, state, from)
		if err != nil || round.Err() != nil {
			continue
		}
		if s.watch.Load().ReadsUp() { // That a silent target was running after all is no mistake.
			found.Corrections = slices.DeleteFunc(found.Corrections, func(c alert.Correction) bool { return c.Was == alert.True })
		}
		record.Corrections = append(record.Corrections, found.Corrections[:min(len(found.Corrections), roundCorrections)]...)
		for _, episode := range c.untold(found.Belated) {
			if bytes >= evaluate.MaxRecordBytes {
				found.Open = true
				break
			}
			record.Belated, bytes = append(record.Belated, episode), bytes+episode.Size()+len(episode.Expr)
		}
		reviewed[s] = settled
		if found.Open {
			reviewed[s] = from
		}
	}
	if len(record.Corrections) == 0 || write(record) == nil { // Else they are found again.
		maps.Copy(c.suspect, reviewed)
	}
}

// turnedTrue returns each rule's first recent step that was unknown and has turned out true. A backlog comes
// piece by piece, and the one that shows the end of such an episode may correct nothing itself.
func (c *rechecker) turnedTrue() map[rule.ID]int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	first := map[rule.ID]int64{}
	for _, found := range c.ledger.Corrections {
		if found.Was == alert.Unknown && found.To > c.ledger.Now-alert.RecheckFor {
			first[found.Rule] = min(found.To, cmp.Or(first[found.Rule], found.To))
		}
	}
	return first
}

func (c *rechecker) untold(episodes []alert.Occurrence) []alert.Occurrence {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.ledger.Untold(episodes)
}
