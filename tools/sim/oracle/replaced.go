package oracle

import (
	"slices"

	"vouch/internal/wire/batch"
)

// handover is how long before an old producer's last sample the one that replaces it may start.
const handover = 120_000

// mostReplaced bounds how many of some missing producers may have been replaced. Each needs a newcomer of its own.
func (c *check) mostReplaced(missing []*view) int {
	successors, replaced := map[*view]bool{}, 0
	for _, old := range missing {
		found := false
		for _, v := range c.views {
			if v.mayReplace(old) {
				successors[v], found = true, true
			}
		}
		if found {
			replaced++
		}
	}
	return min(replaced, len(successors))
}

// mayReplace reports whether v is in the same depot as old, and started as that was ending.
func (v *view) mayReplace(old *view) bool {
	sameDepot := func(s series) bool {
		depot := s.labels.Get("depot")
		return slices.ContainsFunc(old.saved, func(o series) bool {
			return depot == "" || !o.labels.Has("depot") || o.labels.Get("depot") == depot
		})
	}
	nearerItsEnd := v.born() > old.born() && 2*v.born()+2 >= old.born()+old.through
	return len(v.matching) > 0 && nearerItsEnd && v.born() >= old.through-handover && slices.ContainsFunc(v.saved, sameDepot)
}

func (v *view) born() int64 {
	first := batch.Forever
	for _, s := range v.saved {
		first = min(first, s.samples[0].t)
	}
	return first
}
