package query

import (
	"slices"
	"sync"

	"vouch/internal/query/coverage"
	"vouch/internal/storage/roster/rosterview"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// replacementsLife is how long one pass over the whole fleet is used.
const replacementsLife = 1000

// fleetReplacements remembers who has replaced whom.
type fleetReplacements struct {
	mu     sync.Mutex
	scopes []*rosterview.Scope // of everybody, by shard
	at     int64
	found  map[string]coverage.Replacement

	silent    map[string]bool // the producers that were known to be silent
	positions []uint64        // of the last pass, by shard
	outdated  bool            // a query has seen more than the last pass did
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

// note reports whether a producer has fallen silent that was not known to have.
func (f *fleetReplacements) note(c *rosterview.Completeness) (news bool) {
	if f.silent == nil {
		f.silent = map[string]bool{}
	}
	for _, list := range c.Lists {
		for _, p := range list.Absentees {
			if p.Gone != batch.Forever && !f.silent[p.ID] {
				f.silent[p.ID], news = true, true
			}
		}
	}
	return news
}

// Replacements pairs absentees with their successors in the whole fleet. A query can pair only those
// that it selects, and a new pod has no series for an error until it has had one.
func (e *Engine) Replacements(shards []shard.Reader) map[string]coverage.Replacement {
	f, now := &e.replacements, e.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	recent := f.at <= now && now < f.at+replacementsLife
	if recent && !f.outdated || len(shards) == 0 || slices.Contains(shards, shard.Omitted) {
		return f.found
	}
	positions := positionsOf(shards)
	if fleet, err := e.fleetAt(shards, positions, now); err == nil {
		if !recent {
			f.silent = nil
		}
		f.positions = positions
		f.note(fleet)
		f.at, f.found, f.outdated = now, coverage.Replacements(fleet, e.cfg.ProducerLabel), false
	}
	return f.found
}

// freshReplacements is Replacements for a reading. A step is complete just as the last pod that it
// waits for is found silent, or has sent its first sample. So a pass that is a moment old is apt to lack that very pod.
func (a *cutState) freshReplacements() map[string]coverage.Replacement {
	f := &a.replacements
	f.mu.Lock()
	f.outdated = f.note(a.completeness) || f.lacksNewcomer(a.shards, a.cut.Positions) || f.outdated
	f.mu.Unlock()
	return a.Replacements(a.shards)
}
