package query

import (
	"context"

	"vouch/internal/query/coverage"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// Rosters are those of all shards at a cut, from which the cluster's own series about producers are made.
type Rosters struct {
	Shards    []shard.Reader
	Positions []uint64
	// Replacements is that of the Engine, as of those positions.
	Replacements func() map[string]coverage.Replacement
}

type rostersKey struct{}

// Rosters returns those of the query which is being evaluated, or else the newest.
func (e *Engine) Rosters(ctx context.Context) (*Rosters, error) {
	if f, ok := ctx.Value(rostersKey{}).(*Rosters); ok {
		return f, nil
	}
	shards, err := e.Shards(ctx)
	return &Rosters{shards, positionsOf(shards), func() map[string]coverage.Replacement { return e.Replacements(shards) }}, err
}

// withRosters lets the cluster's own series be read at a client's cut. A rule's is the newest, and it shares what others have found.
func (a *cutState) withRosters(ctx context.Context) context.Context {
	if a.query.builtins == 0 || a.inReading() {
		return ctx
	}
	return context.WithValue(ctx, rostersKey{}, &Rosters{a.shards, a.cut.Positions, func() map[string]coverage.Replacement {
		a.replacements.mu.Lock()
		defer a.replacements.mu.Unlock()
		fleet, err := a.fleetAt(a.shards, a.cut.Positions, a.cut.Taken)
		if err != nil { // The query has just read those positions.
			return nil
		}
		return coverage.Replacements(fleet, a.cfg.ProducerLabel)
	}})
}

// fleetAt makes one pass over the whole fleet. The caller holds the lock of the replacements.
func (e *Engine) fleetAt(shards []shard.Reader, positions []uint64, now int64) (*rosterview.Completeness, error) {
	f := &e.replacements
	var completeness rosterview.Completeness
	completeness.Reset()
	for i, s := range shards {
		if i == len(f.scopes) {
			f.scopes = append(f.scopes, rosterview.NewScope([]rosterview.Selector{rosterview.NewSelector(nil)}))
		}
		if _, err := s.Roster().Read(f.scopes[i], positions[i], rosterview.Demand{Reads: batch.Span{From: now, To: now}, Staleness: batch.Forever}, &completeness); err != nil {
			return nil, err
		}
	}
	return &completeness, nil
}
