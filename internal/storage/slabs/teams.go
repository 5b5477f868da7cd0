package slabs

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// In a full shard, each team that has summaries there is due an equal share of the budget, as is the cluster's own plan.
// A team may have more for as long as nobody else needs that.

// Teams are the cluster's.
type Teams interface {
	// Confining names the one to which a selector is confined, if any.
	Confining([]*labels.Matcher) (name string, known bool)
}

// shares has the bytes of the planned views, by team.
type shares map[string]int64

func (all *views) teamOf(v *view) string {
	if !v.hasTeam && all.budget.Teams != nil && len(v.Def.Selectors) > 0 {
		v.team, v.hasTeam = all.budget.Teams.Confining(v.Selectors()[0])
	}
	return v.team
}

func (all *views) shares() shares {
	s := shares{}
	for _, v := range all.inOrder() {
		if v.class < learned && v.bytes > 0 {
			s[all.teamOf(v)] += v.bytes
		}
	}
	return s
}

func (s shares) isOver(team string, b Budget) bool { return s[team]*int64(len(s)) > b.ShardBytes }

// reclaimFor closes views of the teams that are over their shares, for one whose team is not. Rules go last, and large ones first.
func (all *views) reclaimFor(v *view, s shares) {
	if v.class >= learned || s.isOver(all.teamOf(v), all.budget) {
		return
	}
	others := slices.Clone(all.inOrder())
	slices.SortStableFunc(others, func(a, b *view) int { return cmp.Or(cmp.Compare(b.class, a.class), cmp.Compare(b.bytes, a.bytes)) })
	for _, o := range others {
		if team := all.teamOf(o); all.bytes > all.budget.ShardBytes && o.bytes > 0 && team != "" && s.isOver(team, all.budget) {
			all.closeOf(s, o)
		}
	}
}

// isSpared reports whether a team's view must leave another's its room.
func (all *views) isSpared(o, by *view, s shares) bool {
	team := all.teamOf(by)
	return team != "" && o.class < learned && all.teamOf(o) != team && !s.isOver(all.teamOf(o), all.budget)
}

func (all *views) closeOf(s shares, v *view) {
	if v.class < learned {
		s[all.teamOf(v)] -= v.bytes
	}
	all.close(v, all.budget.full())
}
