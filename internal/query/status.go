package query

import (
	"context"
	"slices"
	"strings"

	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// copiedBytes is what a description or a producer takes in a list that grows. Its texts are shared.
const copiedBytes = 96

// Metadata returns the distinct descriptions of metric families, sorted.
func (e *Engine) Metadata(ctx context.Context) ([]batch.Metadata, error) {
	shards, err := e.Shards(ctx)
	var all []batch.Metadata
	for _, s := range shards {
		some := s.Roster().Metadata()
		if err := meter.Charge(ctx, meter.Cost{Bytes: copiedBytes * int64(len(some))}); err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	slices.SortFunc(all, rosterview.CompareMetadata)
	return slices.Compact(all), err
}

// Fleet returns every producer, sorted by ID.
func (e *Engine) Fleet(ctx context.Context) ([]rosterview.Member, error) { return e.FleetOf(ctx, nil) }

// FleetOf is Fleet for a team, which may be nil. Of a producer that it shares, it gets its own members.
func (e *Engine) FleetOf(ctx context.Context, t *team.Team) ([]rosterview.Member, error) {
	shards, err := e.Shards(ctx)
	var all []rosterview.Member
	for _, s := range shards {
		had := len(all)
		all = s.Roster().Members(all)
		for _, whole := range all[had:] {
			if !t.Owns(whole.Labels) {
				all = append(all, s.Roster().Sources(whole)...)
			}
		}
		if err := meter.Charge(ctx, meter.Cost{Bytes: copiedBytes * int64(len(all)-had)}); err != nil {
			return nil, err
		}
	}
	all = slices.DeleteFunc(all, func(m rosterview.Member) bool { return !t.Owns(m.Labels) })
	slices.SortFunc(all, func(a, b rosterview.Member) int { return strings.Compare(a.ID, b.ID) })
	return all, err
}

// Rollout reports on the plan.
func (e *Engine) Rollout(ctx context.Context) (apiv1.Rollout, error) {
	p := e.cfg.Plan()
	r := apiv1.Rollout{Active: p.Version, Definitions: p.Definitions(), Views: len(p.Entries)}
	shards, err := e.cfg.Shards(ctx)
	for _, s := range shards {
		status := s.Status()
		r.Active = min(r.Active, status.Plan)
		r.Backfilling = r.Backfilling || status.Backfilling
		r.Shed = max(r.Shed, status.Shed)
		r.CollectorsBehind += status.CollectorsBehind
		r.Bytes += status.Bytes
	}
	if r.Active < p.Version {
		r.RollingOut = &p.Version
		r.Backfilling = true
	}
	return r, err
}
