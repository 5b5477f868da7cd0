package whatif

import (
	"context"
	"slices"
	"sync"

	"vouch/internal/query"
	"vouch/internal/query/coverage"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// replacementsLife is how long one pass over the whole fleet is used once it has ended, or restPerPass times as long as it took.
const replacementsLife, restPerPass = 1000, 8

// fleetReplacements remembers who has replaced whom.
type fleetReplacements struct {
	mu        sync.Mutex
	at, until int64 // when the last pass began, and when it is too old
	found     map[string]coverage.Replacement

	silent    map[string]bool // the producers that were known to be silent, of those that somebody is new enough to have replaced
	newest    int64           // when the last was born, at the last pass
	positions []uint64        // of the last pass, by shard
}

// lacksNewcomer reports whether a producer may have begun between the last pass and a cut.
func (f *fleetReplacements) lacksNewcomer(shards []shard.Reader, cut []uint64) bool {
	for i, passed := range f.positions[:min(len(f.positions), len(shards))] {
		if passed < min(cut[i], shards[i].Roster().LastBirth()) {
			return true
		}
	}
	return false
}

// note reports whether a producer has fallen silent that was not known to have, and may have been replaced. In an outage hardly any may.
func (f *fleetReplacements) note(c *rosterview.Completeness) (news bool) {
	if f.silent == nil {
		f.silent = map[string]bool{}
	}
	for _, list := range c.Lists {
		for _, p := range list.Absentees {
			if p.Gone != batch.Forever && coverage.MayHaveSuccessor(p, max(f.newest, list.Newest)) && !f.silent[p.ID] {
				f.silent[p.ID], news = true, true
			}
		}
	}
	return news
}

// Replacements pairs absentees with their successors in the whole fleet. A query can pair only those
// that it selects, and a new pod has no series for an error until it has had one.
func (e *Engine) Replacements(shards []shard.Reader) map[string]coverage.Replacement {
	return e.pairFleet(shards, func(*fleetReplacements) bool { return false })
}

// pairFleet makes a pass if the last is too old, or outdated. Those who have waited for a pass share it, however long it has taken.
func (e *Engine) pairFleet(shards []shard.Reader, outdated func(*fleetReplacements) bool) map[string]coverage.Replacement {
	f, asked := &e.replacements, e.queries.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(shards) == 0 || slices.Contains(shards, shard.Omitted) {
		return f.found
	}
	now := e.queries.Now()
	recent := f.at <= now && asked < f.until
	if !recent {
		f.silent = nil
	}
	if !outdated(f) && recent {
		return f.found
	}
	positions := query.PositionsOf(shards)
	fleet, found, err := e.queries.PairFleet(shards, positions, now)
	if err != nil {
		f.until = batch.Never
		return f.found
	}
	f.positions = positions
	for _, list := range fleet.Lists {
		f.newest = max(f.newest, list.Newest)
	}
	f.note(fleet)
	f.found = found
	ended := e.queries.Now()
	f.at = now
	f.until = ended + max(replacementsLife, restPerPass*min(ended-now, replacementsLife))
	return f.found
}

// hasPassed reports whether the last pass was at a cut, or after it.
func (f *fleetReplacements) hasPassed(cut []uint64) bool {
	return slices.EqualFunc(f.positions, cut, func(passed, position uint64) bool { return passed >= position })
}

// freshReplacements is Replacements for a reading. A step is complete just as the last pod that it
// waits for is found silent, or has sent its first sample. So a pass that is a moment old is apt to lack that very pod.
func (a *assumption) freshReplacements() map[string]coverage.Replacement {
	shards, cut, completeness := a.Shards(), a.Cut().Positions, a.Completeness()
	return a.engine.pairFleet(shards, func(f *fleetReplacements) bool {
		return !f.hasPassed(cut) && (f.note(completeness) || f.lacksNewcomer(shards, cut))
	})
}

// Rosters returns those of the client's query which is being evaluated, or else the newest.
func (e *Engine) Rosters(ctx context.Context) (*query.Rosters, error) {
	if rosters := query.RostersOf(ctx); rosters != nil {
		return rosters, nil
	}
	shards, err := e.queries.Shards(ctx)
	replacements := func() map[string]coverage.Replacement { return e.Replacements(shards) }
	return &query.Rosters{Shards: shards, Positions: query.PositionsOf(shards), Replacements: replacements}, err
}
