package roster

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/member"
	"vouch/internal/roster/quota"
)

// tenants are the teams that share a producer, by their selectors, with "" for the series of none.
// They follow from its columns and the cluster's teams, and so are in no checkpoint.
type tenants struct {
	ofTargets []string      // of its ups; two are enough to know
	dividedBy member.Labels // those that tell teams apart, if there are two

	shares []tenantsShare
}

type tenantsShare struct {
	team          string
	series, bytes int
}

func (t *tenants) placeOf(team string) int {
	return slices.IndexFunc(t.shares, func(s tenantsShare) bool { return s.team == team })
}

// findTenants takes a producer's new series. Targets of different teams are different sources, though they have one instance.
func (r *Roster) findTenants(p *Producer, names shape.List) {
	t, by := &p.tenants, r.quotas.TeamLabels()
	for i := 0; i < names.Len() && by != ""; i++ {
		series := names.At(i)
		team := r.quotas.TeamOf(series)
		if t.placeOf(team) < 0 {
			t.shares = append(t.shares, tenantsShare{team: team})
		}
		share := &t.shares[t.placeOf(team)]
		share.series++
		share.bytes += labelBytes(series)
		r.hosts.ChargeTeam(p.ID, team, labelBytes(series))
		if len(t.ofTargets) < 2 && series.Get(model.MetricNameLabel) == "up" && !slices.Contains(t.ofTargets, team) {
			t.ofTargets = append(t.ofTargets, team)
		}
	}
	if len(t.ofTargets) > 1 {
		t.dividedBy = by.OfTeams()
	} else if len(t.ofTargets) == 1 && len(t.shares) > 1 {
		t.dividedBy = by.OfSharers()
	}
}

func (r *Roster) forgetTenants(p *Producer) {
	for _, share := range p.tenants.shares {
		r.hosts.ChargeTeam(p.ID, share.team, -share.bytes)
	}
	p.tenants = tenants{}
}

// overTeamsPart is for a new series at its producer's limits. Those leave out the largest team but its own, and each team has a
// reserve that no others can use up. A whole limit for each would let one host's token take as many as there are teams.
func (r *Roster) overTeamsPart(p *Producer, l labels.Labels, ending int) string {
	team := r.quotas.TeamOf(l)
	var own, most tenantsShare
	for _, share := range p.tenants.shares {
		if share.team == team {
			own = share
		} else {
			most.series = min(max(most.series, share.series), r.limits.MaxSeries)
			most.bytes = min(max(most.bytes, share.bytes), r.limits.MaxLabelBytes)
		}
	}
	const reserveShare = 4 // of each limit, for all teams together
	teams := len(r.quotas.Teams())
	parts := reserveShare * (teams + 1)
	if teams > 0 && own.series*parts < r.limits.MaxSeries && r.hosts.TeamsBytes(p.ID, team)*parts < r.limits.MaxLabelBytes {
		return ""
	}
	return r.overProducersLimit(p, l, ending, most)
}

// teamOfRefused also knows a team whose limit the shard has heard of before the list of all teams.
func (r *Roster) teamOfRefused(l labels.Labels) string {
	if q := r.quotas.Find(quota.Team, l); q != nil {
		return q.Selector
	}
	return r.quotas.TeamOf(l)
}

func (r *Roster) countRefusedOf(team string) {
	if team == "" {
		return
	} else if r.refusedOfTeams == nil {
		r.refusedOfTeams = map[string]uint64{}
	}
	r.refusedOfTeams[team]++
}

// TakeRefusedOfTeams returns how many samples have been refused since the last call, by their teams' selectors.
// The counts are only for telling people, and so are in no checkpoint.
func (r *Roster) TakeRefusedOfTeams() map[string]uint64 {
	counts := r.refusedOfTeams
	r.refusedOfTeams = nil
	return counts
}
