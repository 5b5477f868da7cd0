package placement

import (
	"slices"
	"time"
)

// IsSlow says whether a member has handed over what it leads. It keeps its replicas and its votes.
func (l Map) IsSlow(name string) bool {
	m := l.Member(name)
	return m != nil && m.Slow != ""
}

// SetSlow records in what a member is slow, or with "" that it is not. Two thirds of the members must be left to do the
// work, or the slow one does its share after all. away lists those that are out of touch.
func (l *Map) SetSlow(name, part string, away []string) {
	idle := 1
	for _, other := range l.Members {
		excused := other.Slow != "" || slices.Contains(away, other.Name)
		if excused && other.Name != name && l.Uses(other.Name) {
			idle++
		}
	}
	if idle > len(l.Members)/3 {
		part = ""
	}
	if m := l.Member(name); m != nil && m.Slow != part {
		m.Slow = part
		l.Handovers++
		l.demoteSlow()
		l.evenLeaders()
	}
}

// demoteSlow has no stream led by a slow owner while it has another.
func (l *Map) demoteSlow() {
	for _, s := range l.Streams {
		if well := slices.IndexFunc(s.Owners, func(name string) bool { return !l.IsSlow(name) }); well > 0 {
			s.Owners[0], s.Owners[well] = s.Owners[well], s.Owners[0]
		}
	}
}

// A Vigil counts for how long each member has been missed by itself, rather than with its whole zone.
type Vigil map[string]time.Duration

// Pass adds a time in which some members were away, and returns those that have now been missed for as long as limit.
// An observer that misses half of all members may be the one that is cut off.
func (v Vigil) Pass(passed, limit time.Duration, l Map, away []string) (overdue []string) {
	for name := range v {
		if !slices.Contains(away, name) {
			delete(v, name)
		}
	}
	for _, name := range away {
		if 2*len(away) >= len(l.Members) || l.isAwayWithZone(name, away) {
			delete(v, name)
			continue
		}
		v[name] += passed
		if limit > 0 && v[name] >= limit {
			overdue = append(overdue, name)
		}
	}
	return overdue
}

func (l Map) isAwayWithZone(name string, away []string) bool {
	m := l.Member(name)
	if m == nil || m.Zone == "" {
		return false
	}
	return !slices.ContainsFunc(l.Members, func(other Member) bool { return other.Zone == m.Zone && !slices.Contains(away, other.Name) })
}
