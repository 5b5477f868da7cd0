package roster

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/roster/member"
	"vouch/internal/storage/roster/quota"
)

// tenants are the teams that share a producer, by their selectors, with "" for the series of none.
// They follow from its columns and the cluster's teams, and so are in no checkpoint.
type tenants struct {
	ofTargets []string      // of its ups; two are enough to know
	dividedBy member.Labels // those that tell teams apart, if there are two

	shares  map[string]tenantsShare
	counted int32 // the columns in shares, which are counted only at a limit
}

type tenantsShare struct{ series, bytes int }

// findTenants takes a producer's new series. Targets of different teams are different sources, though they have one instance.
func (r *Roster) findTenants(p *Producer, names shape.List) {
	t := &p.tenants
	for i := 0; i < names.Len() && t.dividedBy == "" && r.quotas.TeamLabels() != ""; i++ {
		if names.Get(i, model.MetricNameLabel) != "up" {
			continue
		}
		if team := r.quotas.TeamOf(names.At(i)); !slices.Contains(t.ofTargets, team) {
			t.ofTargets = append(t.ofTargets, team)
		}
		if len(t.ofTargets) > 1 {
			t.dividedBy = r.quotas.TeamLabels().OfTeams()
		}
	}
}

// othersShare returns what does not count against a new series at its producer's limits: the share of the largest team but its own.
// So no one team can use the limits up for another, and a producer never has more than twice as much.
func (r *Roster) othersShare(p *Producer, l labels.Labels) (most tenantsShare) {
	by, t := r.quotas.TeamLabels(), &p.tenants
	if by == "" {
		return most
	}
	if t.shares == nil {
		t.shares = map[string]tenantsShare{}
	}
	teamOf := map[uint64]string{}
	for ; int(t.counted) < p.columns.size; t.counted++ {
		series := p.name(t.counted)
		key := by.Key(series)
		team, known := teamOf[key]
		if !known {
			team = r.quotas.TeamOf(series)
			teamOf[key] = team
		}
		t.shares[team] = tenantsShare{t.shares[team].series + 1, t.shares[team].bytes + labelBytes(series)}
	}
	own := r.quotas.TeamOf(l)
	for team, share := range t.shares {
		if team != own {
			most = tenantsShare{max(most.series, share.series), max(most.bytes, share.bytes)}
		}
	}
	return tenantsShare{min(most.series, r.limits.MaxSeries), min(most.bytes, r.limits.MaxLabelBytes)}
}

// teamOfRefused also knows a team whose limit the shard has heard of before the list of all teams.
func (r *Roster) teamOfRefused(l labels.Labels) string {
	if q := r.quotas.Find(quota.Team, l); q != nil {
		return q.Selector
	}
	return r.quotas.TeamOf(l)
}
