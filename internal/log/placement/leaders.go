package placement

import "slices"

// firsts counts the streams that each member should lead.
func (l Map) firsts() map[string]int {
	firsts := map[string]int{}
	for _, s := range l.Streams {
		if !s.Light {
			firsts[s.Owners[0]]++
		}
	}
	return firsts
}

// orderOwners has a stream led by the owner that leads the fewest others.
func (l Map) orderOwners(s *Stream) {
	firsts := l.firsts()
	if !s.Light {
		firsts[s.Owners[0]]--
	}
	slices.SortStableFunc(s.Owners, func(a, b string) int { return firsts[a] - firsts[b] })
}

// evenLeaders reorders owners until no member could pass a lead on to one that has two fewer.
func (l *Map) evenLeaders() {
	passes := func(m Member) bool {
		firsts := l.firsts()
		lighter := func(name string) bool { return firsts[name] < firsts[m.Name]-1 }
		return l.passLead(m.Name, lighter, map[string]bool{m.Name: true})
	}
	for slices.ContainsFunc(l.Members, passes) {
	}
}

// passLead gives one of a member's leads to a taker, or to a member that can pass one of its own on in turn.
func (l *Map) passLead(from string, takes func(name string) bool, tried map[string]bool) bool {
	for _, s := range l.Streams {
		if s.Light || s.Owners[0] != from {
			continue
		}
		for i, to := range s.Owners {
			if tried[to] || l.Member(to).isEmptying() || l.IsSlow(to) {
				continue
			}
			tried[to] = true
			if takes(to) || l.passLead(to, takes, tried) {
				s.Owners[0], s.Owners[i] = to, from
				return true
			}
		}
	}
	return false
}
