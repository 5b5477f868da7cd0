package query

import (
	"slices"
	"sync"

	"vouch/internal/query/coverage"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// What is here serves Request.Alerting.

// replacementsLife is how long one pass over the whole fleet is used.
const replacementsLife = 1000

// fleetReplacements remembers who has replaced whom.
type fleetReplacements struct {
	mu     sync.Mutex
	scopes []*roster.Scope // of everybody, by shard
	at     int64
	found  map[string]coverage.Replacement
}

// Replacements pairs absentees with their successors in the whole fleet. A query can pair only those
// that it selects, and a new pod has no series for an error until it has had one.
func (e *Engine) Replacements(shards []shard.Reader) map[string]coverage.Replacement {
	f, now := &e.replacements, e.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if age := now - f.at; 0 <= age && age < replacementsLife || len(shards) == 0 || slices.Contains(shards, shard.Omitted) {
		return f.found
	}
	var completeness roster.Completeness
	completeness.Reset()
	for i, s := range shards {
		if i == len(f.scopes) {
			f.scopes = append(f.scopes, roster.NewScope([]roster.Selector{roster.NewSelector(nil)}))
		}
		if _, err := s.Roster().Read(f.scopes[i], s.Position(), roster.Demand{Reads: batch.Span{From: now, To: now}, Staleness: batch.Forever}, &completeness); err != nil {
			return f.found
		}
	}
	f.at, f.found = now, coverage.Replacements(&completeness, e.cfg.ProducerLabel)
	return f.found
}

// assess says what would have been withheld from an alerting rule, and what it may conclude all the same.
func (a *attempt) assess() {
	a.narrow()
	if a.evidence.Missing == 0 || a.grid.Len() == 0 {
		return
	}
	// Nobody misses a pod that has a successor.
	rule, completeness := a.coverageRule(), coverage.Excuse(a.completeness, a.Replacements(a.shards))
	if rule == nil {
		return
	}
	if a.answer.Withheld, _ = rule.Withhold(&a.query.selectorState.coverage, completeness, a.alerting.MinCoverage, a.grid); len(a.answer.Withheld) > 0 {
		a.answer.Assessment = rule.Assess(&a.query.selectorState.coverage, completeness, a.grid)
	}
}
