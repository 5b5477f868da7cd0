package placement

import (
	"fmt"
	"slices"
)

// Risk says what speaks against stopping a member now, or "" if nothing does:
// every Raft group that it is in must keep a whole majority without it.
func (l Map) Risk(name string, h Health) string {
	if minority := l.minority(func(other string) bool { return other == name }, h); minority != "" {
		return minority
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

// IsWhole reports whether a member has all of each replica that others count on. One that is moving to it is not among them yet.
func (l Map) IsWhole(name string, h Health) bool {
	return !slices.ContainsFunc(l.Streams, func(s Stream) bool {
		return slices.Contains(s.Owners, name) && s.To != name && !h.isWhole(s, name)
	})
}

// ZoneRisk says why the cluster would not go on if it lost a zone now, or "" if it would.
func (l Map) ZoneRisk(zone string, h Health) string {
	if name := l.zoneless(); name != "" {
		return name + " has no --zone, and may be in it"
	}
	inZone := func(name string) bool { return l.Member(name).Zone == zone }
	if minority := l.minority(inZone, h); minority != "" {
		return minority
	}
	for _, s := range l.Streams {
		if left := s.replicasLeft(inZone, h); left <= len(s.Owners)/2 {
			return fmt.Sprintf("%s would have %d of its %d replicas left", s.Name, left, len(s.Owners))
		}
	}
	return ""
}

// replicasLeft counts the whole replicas that would outlast some members. One that is moving needs both its ends, as either may have the vote.
func (s Stream) replicasLeft(gone func(name string) bool, h Health) (left int) {
	whole := func(name string) bool { return h.isWhole(s, name) }
	for _, name := range s.Owners {
		ends := []string{name}
		if name == s.To {
			ends = append(ends, s.From)
		}
		if slices.ContainsFunc(ends, whole) && !slices.ContainsFunc(ends, gone) {
			left++
		}
	}
	return left
}

// minority says so if most servers would be away without some members. An answer needs the word of a majority of all.
func (l Map) minority(gone func(name string) bool, h Health) string {
	left := slices.DeleteFunc(l.Voters(), func(name string) bool { return gone(name) || !h.isUp(name) })
	if voters := len(l.Voters()); len(left) <= voters/2 {
		return fmt.Sprintf("%d of %d servers would be left, which is no majority", len(left), voters)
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
		case !h.isUp(m.Name):
			return m.Name + " is out of touch"
		}
	}
	if l.Due() > 0 && !l.isAsEvenAsFits(h) {
		return "replicas are moving"
	}
	for _, s := range l.Streams {
		if lack := s.lack(h, ""); lack != "" {
			return lack
		}
	}
	return ""
}

// awaitingRoom returns a move that waits only for room. It has no reason if there is none, or if others can go on.
func (l Map) awaitingRoom(h Health) candidate {
	if _, due := l.survey(h).best(); due || slices.ContainsFunc(l.Streams, Stream.Moving) {
		return candidate{}
	}
	h.Room = nil
	m, _ := l.survey(h).best()
	return m
}

// isAsEvenAsFits says whether all that is left is to even out members that are full. One without a stream is only yet to tell its room.
func (l Map) isAsEvenAsFits(h Health) bool {
	m := l.awaitingRoom(h)
	return m.reason == toBalance && m.load > 0
}

// Cramped names a move that the cluster needs and that waits only for room, or is "" if there is none.
func (l Map) Cramped(h Health) string {
	m := l.awaitingRoom(h)
	if m.reason <= toBalance {
		return ""
	}
	return fmt.Sprintf("%s has no room in memory or on disk to take %s from %s; add a server", m.To, m.Stream, m.From)
}

// lack names an owner, other than the one excused, whose replica is not whole.
func (s Stream) lack(h Health, excused string) string {
	for _, name := range s.Owners {
		if name != excused && !h.isWhole(s, name) {
			return fmt.Sprintf("%s has no whole replica of %s", name, s.Name)
		}
	}
	return ""
}

// Due counts the replicas that have yet to arrive, those under way included.
func (l Map) Due() int {
	l = l.Clone()
	return l.finishMoves()
}

// finishMoves plans until nothing is due, as if every move ended well at once, and counts them.
func (l *Map) finishMoves() (moves int) {
	for {
		l.Plan(l.allWell())
		before := moves
		for i, s := range l.Streams {
			if s.Moving() {
				l.Streams[i].endMove()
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
