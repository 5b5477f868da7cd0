package layout

import (
	"cmp"
	"slices"
	"strings"
)

// maxMoves bounds the streams that move at once, and so what moving costs those who query.
const maxMoves = 3

// Health is what is known of the members right now.
type Health struct {
	Up    []string            // The members that could take a copy.
	Whole map[string][]string // By stream, the members whose copy lacks nothing.
	Holed map[string][]string // By stream, those whose copy keeps up and votes, but who wait to be rebuilt.
}

// A Move hands one copy of a stream to another member.
type Move struct{ Stream, From, To string }

// Plan starts the moves that are due and safe.
func (l *Layout) Plan(h Health) {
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

// keepSource lets a move replace a holder that has been given up for lost, in
// place of its source. Otherwise the move would wait for that holder for ever.
func (l Layout) keepSource(s *Stream, h Health) {
	for _, name := range s.Holders {
		if s.Moving() && name != s.To && l.isLost(name, h) && slices.Contains(h.Whole[s.Name], s.From) {
			s.Holders, s.From = replaced(s.Holders, Move{From: name, To: s.From}), name
			return
		}
	}
}

// isLost says whether a member has been given up.
func (l Layout) isLost(name string, h Health) bool {
	return l.Member(name).Leaving && !slices.Contains(h.Up, name)
}

// candidates lists the moves that empty a leaving member or even out two others.
func (l Layout) candidates(h Health) (moves []Move) {
	load, busy := l.load(), 0
	for _, s := range l.Streams {
		if s.Moving() && !s.Light && slices.Contains(h.Up, s.To) { // One that is stuck must not hold up the rest.
			busy++
		}
	}
	for _, s := range l.Streams {
		for _, from := range s.Holders {
			if busy >= maxMoves && !s.Light || !l.maySpare(s, from, h) {
				continue
			}
			for _, to := range l.Members {
				able := !to.Joining && !to.Leaving && slices.Contains(h.Up, to.Name) && !slices.Contains(s.Holders, to.Name)
				if able && (l.Member(from).Leaving || !s.Light && load[from] > load[to.Name]+1) {
					moves = append(moves, Move{s.Name, from, to.Name})
				}
			}
		}
	}
	return moves
}

// maySpare says whether a holder's copy may move: all the others must be whole.
// A move under way gives way only if its destination is leaving.
func (l Layout) maySpare(s Stream, from string, h Health) bool {
	if s.Moving() && (from != s.To || !l.Member(from).Leaving) {
		return false
	}
	lacking := slices.DeleteFunc(slices.Clone(s.Holders), func(other string) bool {
		return other == from || slices.Contains(h.Whole[s.Name], other)
	})
	// A member with a hole is rebuilt only while all others run, so replacing a lost one cannot wait for that.
	return len(lacking) == 0 || len(lacking) == 1 && l.isLost(from, h) && slices.Contains(h.Holed[s.Name], lacking[0])
}

// best prefers to empty a leaving member, then to fill the emptiest from the
// fullest, and then to leave the fewest distinct sets of holders.
func (l Layout) best(moves []Move) Move {
	load, sets := l.load(), map[string]int{}
	for _, s := range l.Streams {
		if !s.Light {
			sets[setOf(s.Holders)]++
		}
	}
	need := func(m Move) int {
		if l.Member(m.From).Leaving {
			return len(l.Streams) + 1
		}
		return load[m.From]
	}
	company := func(m Move) int { // Joining a large set and leaving a small one both help.
		holders := l.Stream(m.Stream).Holders
		return sets[setOf(replaced(holders, m))] - sets[setOf(holders)]
	}
	return slices.MinFunc(moves, func(a, b Move) int {
		return cmp.Or(need(b)-need(a), load[a.To]-load[b.To], company(b)-company(a))
	})
}

func (l *Layout) start(m Move) {
	s := l.Stream(m.Stream)
	if !s.Moving() || s.From == m.To {
		s.From = m.From // Otherwise the copy has yet to leave its first source.
	}
	s.Holders, s.To = replaced(s.Holders, m), m.To

	firsts := map[string]int{}
	for _, other := range l.Streams {
		if other.Name != s.Name && !other.Light {
			firsts[other.Holders[0]]++
		}
	}
	slices.SortStableFunc(s.Holders, func(a, b string) int { return firsts[a] - firsts[b] })
}

// load counts the streams that each member holds, or will once their moves end.
func (l Layout) load() map[string]int {
	load := map[string]int{}
	for _, s := range l.Streams {
		for _, name := range s.Holders {
			if !s.Light {
				load[name]++
			}
		}
	}
	return load
}

func replaced(holders []string, m Move) []string {
	holders = slices.Clone(holders)
	holders[slices.Index(holders, m.From)] = m.To
	return holders
}

func setOf(names []string) string { return strings.Join(slices.Sorted(slices.Values(names)), "\x00") }
