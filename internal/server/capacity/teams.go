package capacity

import (
	"fmt"
	"slices"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/quota"
	"vouch/internal/team"
)

// A teamPart is the series that a team has in one producer.
type teamPart struct {
	team   string
	series absence.Set
	active int // of those
}

// setTeams has everything counted anew if the teams' selectors have changed.
func (c *counter) setTeams(teams []*team.Team) {
	same := func(a, b *team.Team) bool { return a.Name == b.Name && a.Selector == b.Selector }
	if slices.EqualFunc(c.teams, teams, same) {
		return
	}
	c.teams = teams
	for _, producers := range c.shards {
		for i := range producers {
			p := &producers[i]
			c.addTeams(p, -1)
			p.teams = nil
			p.sort(teams, namesOf(p.catalog), 0)
			c.addTeams(p, +1)
		}
	}
}

// sort gives the series from a place on to their teams, and counts all the active ones.
func (p *counted) sort(teams []*team.Team, names shape.List, from int) {
	for _, t := range teams {
		if from < names.Len() {
			p.sortInto(t, names, from)
		}
	}
	for i := range p.teams {
		part := &p.teams[i]
		part.active = 0
		for series := range part.series.All {
			if p.catalog.IsActive(int(series)) {
				part.active++
			}
		}
	}
}

func (p *counted) sortInto(t *team.Team, names shape.List, from int) {
	open, possible := names.Open(nil, t.Matchers)
	if !possible {
		return
	}
	place := slices.IndexFunc(p.teams, func(part teamPart) bool { return part.team == t.Name })
	for i, series := range names.Shapes()[from:] {
		if !engine.Matches(open, series) {
			continue
		}
		if place < 0 {
			place = len(p.teams)
			p.teams = append(p.teams, teamPart{team: t.Name})
		}
		p.teams[place].series.Add(int32(from + i))
	}
}

// quotasOf returns those for a policy's limits and drops. series counts each team's.
func quotasOf(policy *team.Policy, series map[string]int) (quotas []quota.Quota) {
	for _, t := range policy.Teams() {
		if t.MaxSeries > 0 {
			why := fmt.Sprintf("team %s has %d series, its --max-series; drop some or raise it", t.Name, t.MaxSeries)
			quotas = append(quotas, quota.Quota{Kind: quota.Team, Selector: t.Selector, Room: max(0, t.MaxSeries-series[t.Name]), Why: why})
		}
	}
	for _, d := range policy.Drops() {
		quotas = append(quotas, quota.Quota{Kind: quota.Drop, Selector: d.Selector})
	}
	return quotas
}

// ListOf has the limits and drops of a policy that may be newer than the last count, and none of the server's own quotas.
func (k *Keeper) ListOf(policy *team.Policy, basis quota.Basis) quota.List {
	var series map[string]int
	if v := k.latest.Load(); v != nil {
		series = v.series
	}
	return quota.Encode(basis, quotasOf(policy, series))
}

// Of every so many lists, the first few have all teams. In each tick, they would swell the logs.
const teamsEvery, teamsFor = time.Minute / countEvery, 5 * time.Second / countEvery

// A lister makes a server's lists, one after each count.
type lister struct {
	changed int64
	made    int // since the teams changed, or the server's shards were open
}

func (l *lister) next(policy *team.Policy, basis quota.Basis, quotas []quota.Quota, starting bool) quota.List {
	if starting || basis.Changed != l.changed {
		*l = lister{changed: basis.Changed}
	}
	l.made++
	if (l.made-1)%int(teamsEvery) >= int(teamsFor) {
		return quota.Encode(basis, quotas)
	}
	var selectors []string
	for _, t := range policy.Teams() {
		selectors = append(selectors, t.Selector)
	}
	return quota.EncodeWithTeams(basis, quotas, selectors)
}
