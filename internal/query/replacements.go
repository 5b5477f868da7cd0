package query

import (
	"slices"
	"sync"

	"vouch/internal/query/coverage"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// replacementsLife is how long one pass over the whole fleet is used.
const replacementsLife = 1000

// fleetReplacements remembers who has replaced whom.
type fleetReplacements struct {
	mu     sync.Mutex
	scopes []*roster.Scope // of everybody, by shard
	at     int64
	found  map[string]coverage.Replacement

	silent   map[string]bool // the producers that were known to be silent,
	newest   int64           // and the last time at which one was known to have begun
	outdated bool            // a query has seen more than the last pass did
}

// note reports whether a producer has fallen silent, or has begun, that was not known to have.
func (f *fleetReplacements) note(c *roster.Completeness) (news bool) {
	if f.silent == nil {
		f.silent = map[string]bool{}
	}
	for _, list := range c.Lists {
		if list.Newest > f.newest {
			f.newest, news = list.Newest, true
		}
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
	if fleet, err := e.fleetAt(shards, positionsOf(shards), now); err == nil {
		if !recent {
			f.silent, f.newest = nil, batch.Never
		}
		f.note(fleet)
		f.at, f.found, f.outdated = now, coverage.Replacements(fleet, e.cfg.ProducerLabel), false
	}
	return f.found
}

// freshReplacements is Replacements for a reading. A step is complete just as the last pod that it
// waits for is found silent, or has sent its first sample. So a pass that is a moment old is apt to lack that very pod.
func (a *attempt) freshReplacements() map[string]coverage.Replacement {
	f := &a.replacements
	f.mu.Lock()
	f.outdated = f.note(a.completeness) || f.outdated
	f.mu.Unlock()
	return a.Replacements(a.shards)
}
