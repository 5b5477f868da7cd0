package ruler

import (
	"cmp"
	"context"
	"slices"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/format"
)

// listMissed sees to it that somebody hears of the episodes that began and ended while their hosts were cut off.
func (c *rechecker) listMissed(ctx context.Context, shards []shard.Reader) {
	if !format.MissedEpisodes.IsOpenIn(c.cfg.InUse.Format()) {
		return
	}
	round, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	if found := c.findMissed(round, shards); len(found) > 0 {
		attempt, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		_, _ = c.write(attempt, alert.Record{Missed: found}) // Or else they are found again.
	}
}

// findMissed returns them by their rules. The corrections only say where to look, since later samples may have undone them.
func (c *rechecker) findMissed(ctx context.Context, shards []shard.Reader) (found [][]alert.Missed) {
	corrections := c.recentCorrections()
	count := 0
	for _, s := range *c.share.Load() {
		state, watch := c.state(s.rule.ID), s.watch.Load()
		if corrections[s.rule.ID] == nil || state == nil || watch == nil {
			continue
		}
		suspected := c.unheard(s.rule, state.Episodes(s.rule, corrections[s.rule.ID]))
		if len(suspected) == 0 || count >= roundCorrections {
			continue
		}
		from := slices.MinFunc(suspected, func(a, b alert.Missed) int { return cmp.Compare(a.ActiveAt, b.ActiveAt) }).ActiveAt
		if watch.Deleted(shards, make([]uint64, len(shards))).To > from-alert.RecheckFor { // What a deletion has made true never happened.
			continue
		}
		missed, _ := c.evaluator.Missed(ctx, &evaluate.Task{Rule: s.rule, Watch: watch.Another()}, state, from) // The next round tries again.
		if missed = c.unheard(s.rule, missed); len(missed) > 0 {
			found, count = append(found, missed[:min(len(missed), roundCorrections)]), count+len(missed)
		}
	}
	return found
}

// recentCorrections returns those of the live rules whose steps can still be checked.
func (r *Ruler) recentCorrections() map[rule.ID][]alert.Correction {
	r.mu.RLock()
	defer r.mu.RUnlock()
	byRule := map[rule.ID][]alert.Correction{}
	for _, c := range r.ledger.Corrections {
		if each := r.ledger.Rules().Alerting[c.Rule]; each != nil && !each.Shadow && c.To > r.ledger.States[c.Rule].Last-alert.RecheckFor {
			byRule[c.Rule] = append(byRule[c.Rule], c)
		}
	}
	return byRule
}

func (r *Ruler) unheard(each *rule.Rule, episodes []alert.Missed) []alert.Missed {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.ledger.Unheard(each.ID, episodes)
}
