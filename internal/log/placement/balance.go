package placement

import (
	"cmp"
	"slices"
	"strings"
)

// maxMoves bounds the streams that move at once, and so what moving costs those who query.
const maxMoves = 3

// Health is what is known of the members right now.
type Health struct {
	Up    []string            // The members that could take a replica.
	Whole map[string][]string // By stream, the members whose replica lacks nothing.
}

// A Move hands one replica of a stream to another member.
type Move struct{ Stream, From, To string }

// Plan starts the moves that are due and safe.
func (l *Map) Plan(h Health) {
	for i := range l.Streams {
		l.keepSource(&l.Streams[i], h)
	}
	for {
		moves := l.candidates(h)
		if len(moves) == 0 {
			return
		}
		l.start(l.best(moves))
	}
}

// keepSource lets a move replace a owner that has been given up for lost, in
// place of its source. Otherwise the move would wait for that owner for ever.
func (l Map) keepSource(s *Stream, h Health) {
	for _, name := range s.Owners {
		if s.Moving() && name != s.To && l.isLost(name, h) && slices.Contains(h.Whole[s.Name], s.From) {
			s.Owners, s.From = replaced(s.Owners, Move{From: name, To: s.From}), name
			return
		}
	}
}

// isLost says whether a member has been given up.
func (l Map) isLost(name string, h Health) bool {
	return l.Member(name).Leaving && !slices.Contains(h.Up, name)
}

// candidates lists the moves that empty a leaving member or even out two others.
func (l Map) candidates(h Health) (moves []Move) {
	load, busy := l.load(), 0
	for _, s := range l.Streams {
		if s.Moving() && !s.Light && slices.Contains(h.Up, s.To) { // One that is stuck must not hold up the rest.
			busy++
		}
	}
	for _, s := range l.Streams {
		for _, from := range s.Owners {
			if busy >= maxMoves && !s.Light || !l.maySpare(s, from, h) {
				continue
			}
			for _, to := range l.Members {
				able := !to.Joining && !to.Leaving && slices.Contains(h.Up, to.Name) && !slices.Contains(s.Owners, to.Name)
				if able && (l.Member(from).Leaving || !s.Light && load[from] > load[to.Name]+1) {
					moves = append(moves, Move{s.Name, from, to.Name})
				}
			}
		}
	}
	return moves
}

// maySpare says whether a owner's replica may move: all the others must be whole.
// A move under way gives way only if its destination is leaving.
func (l Map) maySpare(s Stream, from string, h Health) bool {
	if s.Moving() && (from != s.To || !l.Member(from).Leaving) {
		return false
	}
	lacking := slices.DeleteFunc(slices.Clone(s.Owners), func(other string) bool {
		return other == from || slices.Contains(h.Whole[s.Name], other)
	})
	// After a recovery, two owners may be gone for good, and neither can wait for the other.
	// If all three are, it has left the stream's only replica on a member that is no owner.
	awaited := func(other string) bool { return !l.isLost(other, h) || !l.isLost(from, h) }
	return !slices.ContainsFunc(lacking, awaited) && slices.ContainsFunc(h.Whole[s.Name], func(source string) bool { return source != from })
}

// best prefers to empty a leaving member, then to fill the emptiest from the
// fullest, and then to leave the fewest distinct sets of owners.
func (l Map) best(moves []Move) Move {
	load, sets := l.load(), map[string]int{}
	for _, s := range l.Streams {
		if !s.Light {
			sets[setOf(s.Owners)]++
		}
	}
	need := func(m Move) int {
		if l.Member(m.From).Leaving {
			return len(l.Streams) + 1
		}
		return load[m.From]
	}
	company := func(m Move) int { // Joining a large set and leaving a small one both help.
		owners := l.Stream(m.Stream).Owners
		return sets[setOf(replaced(owners, m))] - sets[setOf(owners)]
	}
	return slices.MinFunc(moves, func(a, b Move) int {
		return cmp.Or(need(b)-need(a), load[a.To]-load[b.To], company(b)-company(a))
	})
}

func (l *Map) start(m Move) {
	s := l.Stream(m.Stream)
	if !s.Moving() || s.From == m.To {
		s.From = m.From // Otherwise the replica has yet to leave its first source.
	}
	s.Owners, s.To = replaced(s.Owners, m), m.To

	firsts := map[string]int{}
	for _, other := range l.Streams {
		if other.Name != s.Name && !other.Light {
			firsts[other.Owners[0]]++
		}
	}
	slices.SortStableFunc(s.Owners, func(a, b string) int { return firsts[a] - firsts[b] })
}

// load counts the streams that each member holds, or will once their moves end.
func (l Map) load() map[string]int {
	load := map[string]int{}
	for _, s := range l.Streams {
		for _, name := range s.Owners {
			if !s.Light {
				load[name]++
			}
		}
	}
	return load
}

func replaced(owners []string, m Move) []string {
	owners = slices.Clone(owners)
	owners[slices.Index(owners, m.From)] = m.To
	return owners
}

func setOf(names []string) string { return strings.Join(slices.Sorted(slices.Values(names)), "\x00") }

// Advance ends the moves and the memberships that are done with, and starts the moves that are due.
// spare says whether nothing counts on a leaving member any more.
func (l *Map) Advance(h Health, spare func(member string) bool) {
	for _, m := range slices.Clone(l.Members) {
		switch {
		case m.Leaving && !l.Uses(m.Name) && spare(m.Name):
			l.Remove(m.Name)
		case m.Joining && slices.Contains(h.Up, m.Name):
			l.Member(m.Name).Joining = false
		}
	}
	for i, s := range l.Streams {
		if s.Moving() && slices.Contains(h.Whole[s.Name], s.To) {
			l.Streams[i].From, l.Streams[i].To = "", ""
		}
	}
	l.Plan(h)
}
