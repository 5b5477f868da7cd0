package planapi

import (
	"cmp"

	"vouch/internal/promql/plan"
	"vouch/internal/team"
)

// checkTeamsRoom keeps one team from using up what the cluster allows all sets together.
func checkTeamsRoom(t *team.Team, sets map[string][]plan.Query, name string, queries []plan.Query) error {
	count, before, after := len(queries), 0, bytesOf(queries)
	for other, set := range sets {
		before += bytesOf(set)
		if other != name {
			count += len(set)
			after += bytesOf(set)
		}
	}
	return cmp.Or(t.CheckRules(count, "declared queries"), t.CheckBytes(before, after, "declared queries"))
}

func bytesOf(set []plan.Query) (bytes int) {
	const least = 16 << 10 // The cluster's sets are limited in number too.
	for _, q := range set {
		bytes += len(q.Expr)
	}
	return max(bytes, least)
}
