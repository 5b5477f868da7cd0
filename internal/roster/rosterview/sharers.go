package rosterview

import (
	"slices"

	"vouch/internal/roster/absence"
)

// Any team may send series under any instance. Without an up of their own they are sharers of that source, as most series of a
// kube-state-metrics are. They are counted and named with it, but neither keep it present nor take away its labels.

// sharers returns those series.
func (c *Catalog) sharers() (sharers absence.Set) {
	by := c.times.Members.Teams()
	var hosts []uint64
	for i := 0; by != "" && i < len(c.entries); i++ {
		if c.entries[i].active() && c.isUp(i) {
			hosts = append(hosts, by.Key(c.names.Shapes()[i]))
		}
	}
	slices.Sort(hosts)
	for i := 0; len(hosts) > 0 && i < len(c.entries); i++ {
		if _, isOwn := slices.BinarySearch(hosts, by.Key(c.names.Shapes()[i])); !isOwn {
			sharers.Add(int32(i))
		}
	}
	return sharers
}

// leftOnlySharers reports whether the source has sharers, and all its own series have been silent at some time after another.
func (c *Catalog) leftOnlySharers(after int64) bool {
	if c.times.Members.Teams() == "" {
		return false
	}
	var silent absence.Set
	for _, a := range c.absences {
		if a.To > after && (a.Cause == Overdue || a.Cause == Gap) {
			silent = silent.Union(a.Series)
		}
	}
	return c.hasUp(silent) && c.stopsWith(silent.Union(c.sharers()))
}

// KeyAcrossTeams is the same for the members that only teams' labels set apart. It is "" for any other source.
func (c *Catalog) KeyAcrossTeams() string {
	if by := c.times.Members; c.IsMember() && by != by.WithoutTeams() {
		return c.ID + "\x00" + by.WithoutTeams().Of(c.Member).String()
	}
	return ""
}
