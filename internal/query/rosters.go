package query

import (
	"context"
	"sync"

	"vouch/internal/query/coverage"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// Rosters are those of all shards at a cut, from which the cluster's own series about producers are made.
type Rosters struct {
	Shards    []shard.Reader
	Positions []uint64
	// Replacements pairs absentees with their successors, as of those positions.
	Replacements func() map[string]coverage.Replacement
}

type rostersKey struct{}

// RostersOf returns those of the client's query which is being evaluated, or nil.
func RostersOf(ctx context.Context) *Rosters {
	rosters, _ := ctx.Value(rostersKey{}).(*Rosters)
	return rosters
}

// withRosters lets the cluster's own series be read at a client's cut. A rule's is the newest, and it shares what others have found.
func (a *cutState) withRosters(ctx context.Context) context.Context {
	if a.query.builtins == 0 || a.inReading() {
		return ctx
	}
	return context.WithValue(ctx, rostersKey{}, &Rosters{a.shards, a.cut.Positions, func() map[string]coverage.Replacement {
		_, found, _ := a.PairFleet(a.shards, a.cut.Positions, a.cut.Taken) // The query has just read those positions.
		return found
	}})
}

// everybody has the scopes of the whole fleet, by shard.
type everybody struct {
	mu     sync.Mutex // is held for a whole pass
	scopes []*rosterview.Scope
}

// PairFleet makes one pass over the whole fleet. It returns who is missing, and who has replaced whom.
func (e *Engine) PairFleet(shards []shard.Reader, positions []uint64, now int64) (*rosterview.Completeness, map[string]coverage.Replacement, error) {
	all := &e.everybody
	all.mu.Lock()
	defer all.mu.Unlock()
	var fleet rosterview.Completeness
	fleet.Reset()
	for i, s := range shards {
		if i == len(all.scopes) {
			all.scopes = append(all.scopes, rosterview.NewScope([]rosterview.Selector{rosterview.NewSelector(nil)}))
		}
		if _, err := s.Roster().Read(all.scopes[i], positions[i], rosterview.Demand{Reads: batch.Span{From: now, To: now}, Staleness: batch.Forever}, &fleet); err != nil {
			return nil, nil, err
		}
	}
	return &fleet, coverage.ReplacementsForPages(&fleet, e.cfg.ProducerLabel), nil
}
