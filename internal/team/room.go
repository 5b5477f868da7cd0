package team

import (
	"cmp"
	"fmt"
)

// A team's rule files may take usualBytes, and so may its declared queries. That grows with a limit of more than usualRules.
const usualRules, usualBytes = 10_000, 32 << 20

// MostRules is the limit of the team's rules, and that of its declared queries.
func (t *Team) MostRules() int { return cmp.Or(t.MaxRules, usualRules) }

// CheckRules says whether the team may have so many rules, or so many declared queries.
func (t *Team) CheckRules(count int, kind string) error {
	if t == nil || count <= t.MostRules() {
		return nil
	}
	return fmt.Errorf("that would give team %s %d %s, and its limit is %d; delete some, or raise its --max-rules", t.Name, count, kind, t.MostRules())
}

// CheckBytes says whether the team's rule files, or its declared queries, may go from one size to another. They may always shrink.
func (t *Team) CheckBytes(before, after int, kind string) error {
	if t == nil {
		return nil
	}
	most := usualBytes * max(1, float64(t.MaxRules)/usualRules)
	if after <= before || float64(after) <= most {
		return nil
	}
	return fmt.Errorf("that would give team %s more than %.0f MiB of %s, which is its limit; delete some, or raise its --max-rules above %d",
		t.Name, most/(1<<20), kind, max(t.MaxRules, usualRules))
}
