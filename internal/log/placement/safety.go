package placement

import (
	"fmt"
	"slices"
)

// Risk says what speaks against stopping a member now, or "" if nothing does:
// every Raft group that it is in must keep a whole majority without it.
func (l Map) Risk(name string, h Health) string {
	others := slices.DeleteFunc(l.Voters(), func(other string) bool { return other == name || !slices.Contains(h.Up, other) })
	if voters := len(l.Voters()); len(others) <= voters/2 {
		return fmt.Sprintf("%d of %d servers would be left, which is no majority", len(others), voters)
	}
	for _, s := range l.Streams {
		if !slices.Contains(s.Group(), name) {
			continue
		}
		if s.Moving() {
			return s.Name + " is moving"
		}
		if lack := s.lack(h, name); lack != "" {
			return lack
		}
	}
	return ""
}

// Unsettled names something that the cluster has yet to do or to mend, or "" if there is nothing.
func (l Map) Unsettled(h Health) string {
	for _, m := range l.Members {
		switch {
		case m.Leaving:
			return m.Name + " is leaving"
		case m.Joining:
			return m.Name + " is joining"
		case !slices.Contains(h.Up, m.Name):
			return m.Name + " is out of touch"
		}
	}
	if l.Due() > 0 {
		return "replicas are moving"
	}
	for _, s := range l.Streams {
		if lack := s.lack(h, ""); lack != "" {
			return lack
		}
	}
	return ""
}

// lack names a owner, other than the one excused, whose replica is not whole.
func (s Stream) lack(h Health, excused string) string {
	for _, name := range s.Owners {
		if name != excused && !slices.Contains(h.Whole[s.Name], name) {
			return fmt.Sprintf("%s has no whole replica of %s", name, s.Name)
		}
	}
	return ""
}

// Due counts the replicas that have yet to arrive, those under way included.
func (l Map) Due() (moves int) {
	for l = l.Clone(); ; {
		l.Plan(l.allWell())
		before := moves
		for i, s := range l.Streams {
			if s.Moving() {
				l.Streams[i].From, l.Streams[i].To = "", ""
				moves++
			}
		}
		if moves == before {
			return moves
		}
	}
}

func (l Map) allWell() Health {
	h := Health{Up: l.Names(), Whole: map[string][]string{}}
	for _, s := range l.Streams {
		h.Whole[s.Name] = s.Group()
	}
	return h
}
