package placement

import (
	"cmp"
	"slices"
)

// maxMoves bounds the streams that move at once, and so what moving costs those who query.
const maxMoves = 3

// Health is what is known of the members right now.
type Health struct {
	Up      []string            // The members that could take a replica.
	Whole   map[string][]string // By stream, the members whose replica lacks nothing.
	Overdue []string            // Those that have been away for so long that they should be replaced. See Vigil.
	// Voteless has, by stream, the members that are away and that its group has gone on without, as after a recovery.
	Voteless map[string][]string
	// Room is how many more streams fit on each member, or nil for no limit. It holds back all moves but those of a drain,
	// which is the operator's word.
	Room map[string]int
}

func (h Health) isUp(name string) bool              { return slices.Contains(h.Up, name) }
func (h Health) isWhole(s Stream, name string) bool { return slices.Contains(h.Whole[s.Name], name) }

// A Move hands one replica of a stream to another member.
type Move struct{ Stream, From, To string }

// Advance ends the moves and the memberships that are done with, and starts the moves that are due.
// spare says whether nothing counts on a leaving member any more.
func (l *Map) Advance(h Health, spare func(member string) bool) {
	for _, m := range slices.Clone(l.Members) {
		switch {
		case m.Leaving && !l.Uses(m.Name) && spare(m.Name):
			l.Remove(m.Name)
		case m.Joining && h.isUp(m.Name):
			l.Member(m.Name).Joining = false
		case h.isUp(m.Name):
			l.Member(m.Name).Dead = false
		case slices.Contains(h.Overdue, m.Name):
			l.Member(m.Name).Dead = true
		}
	}
	for i, s := range l.Streams {
		if s.Moving() && h.isWhole(s, s.To) {
			l.Streams[i].endMove()
		}
	}
	l.Plan(h)
}

// Plan starts the moves that are due and safe.
func (l *Map) Plan(h Health) {
	for i := range l.Streams {
		l.keepSource(&l.Streams[i], h)
	}
	for {
		move, due := l.survey(h).best()
		if !due {
			break
		}
		l.start(move.Move)
	}
	l.demoteSlow()
	if !slices.ContainsFunc(l.Streams, Stream.Moving) {
		l.evenLeaders()
	}
}

// keepSource lets a move replace an owner that has been given up for lost, in place of its source.
// The stream then has three replicas again after one move, and not after two.
func (l Map) keepSource(s *Stream, h Health) {
	if !s.Moving() || !h.isWhole(*s, s.From) {
		return
	}
	for _, name := range s.Owners {
		if name == s.To || !l.isLost(name, h) {
			continue
		}
		kept := replaced(s.Owners, Move{From: name, To: s.From})
		if g := l.geography(); g.crowding(kept) <= g.crowding(s.Owners) {
			s.Owners = kept
			s.From = name
			return
		}
	}
}

// isLost says whether a member has been given up.
func (l Map) isLost(name string, h Health) bool { return l.Member(name).isEmptying() && !h.isUp(name) }

// maySpare says whether an owner's replica may move: all the others must be whole.
// A move under way gives way only if its destination is being emptied.
func (l Map) maySpare(s Stream, from string, h Health) bool {
	if s.Moving() && (from != s.To || !l.Member(from).isEmptying()) {
		return false
	}
	// After a recovery, two owners may be gone for good, and neither can wait for the other.
	// If all three are, it has left the stream's only replica on a member that is no owner.
	awaited := func(other string) bool {
		isGone := l.isLost(other, h) || slices.Contains(h.Voteless[s.Name], other)
		return other != from && !h.isWhole(s, other) && !(isGone && l.isLost(from, h))
	}
	hasSource := slices.ContainsFunc(h.Whole[s.Name], func(source string) bool { return source != from })
	return hasSource && !slices.ContainsFunc(s.Owners, awaited)
}

func (l *Map) start(m Move) {
	s := l.Stream(m.Stream)
	if !s.Moving() || s.From == m.To {
		s.From = m.From // Otherwise the replica has yet to leave its first source.
	}
	s.Owners = replaced(s.Owners, m)
	s.To = m.To
	l.orderOwners(s)
}

// A survey is what the choice of one move goes by.
type survey struct {
	Map
	geography
	health Health
	load   map[string]int // The streams that each member holds, or will once their moves end.
	coming map[string]int // Those of them that are on their way.
	sets   map[ownerSet]int
	busy   int // The moves under way, but for those that are stuck, which must not hold up the rest.
	turn   int // The first of those moves'. See turnOf.
	// While servers are restarted one by one with their zones, the first of a zone would be sent every stream.
	allZoned bool
}

func (l Map) survey(h Health) survey {
	v := survey{Map: l, geography: l.geography(), health: h, turn: Replicas, load: map[string]int{}, coming: map[string]int{}, sets: map[ownerSet]int{}, allZoned: l.zoneless() == ""}
	for _, s := range l.Streams {
		if s.Light {
			continue
		}
		v.sets[setOf(s.Owners)]++
		for _, name := range s.Owners {
			v.load[name]++
		}
		if s.Moving() && h.isUp(s.To) {
			v.busy++
			v.coming[s.To]++
			v.turn = min(v.turn, v.turnOf(s.To))
		}
	}
	return v
}

// turnOf has three zones evened out one after the other, so that their newcomers end up with the same streams.
func (v survey) turnOf(member string) int {
	if len(v.zones) != Replicas {
		return 0
	}
	return slices.Index(v.zones, v.zoneOf[member])
}

// A reason is why a replica should move. The more urgent are greater.
type reason int

const (
	noReason reason = iota
	toBalance
	toSpread
	toEmpty
)

// A candidate is a move that is due and safe.
type candidate struct {
	Move
	reason  reason
	turn    int // Its zone's, where that matters.
	need    int // The source's load, likewise.
	load    int // The destination's.
	company int // Joining a large set of owners and leaving a small one both add to it.
}

// byUrgency prefers the better reason, and then to fill the emptiest from the fullest.
func byUrgency(a, b candidate) int {
	return cmp.Or(int(b.reason-a.reason), a.turn-b.turn, b.need-a.need, a.load-b.load)
}

// best returns the most urgent move. Of several, it is the one that leaves the fewest distinct sets of owners.
func (v survey) best() (_ candidate, due bool) {
	var takers []string
	for _, m := range v.Members {
		if !m.Joining && !m.isEmptying() && v.health.isUp(m.Name) {
			takers = append(takers, m.Name)
		}
	}
	slices.SortStableFunc(takers, func(a, b string) int { return v.load[a] - v.load[b] })
	var best candidate
	for _, s := range v.Streams {
		for _, from := range s.Owners {
			if !v.mustQueue(s, from) && v.maySpare(s, from, v.health) {
				best = v.improve(best, s, *v.Member(from), takers)
			}
		}
	}
	return best, best.reason != noReason
}

// mustQueue says whether a replica has to wait for the moves under way. Those may never end, as on a full disk,
// so each can always be turned elsewhere.
func (v survey) mustQueue(s Stream, from string) bool {
	isUnderWay := from == s.To && v.health.isUp(from)
	return v.busy >= maxMoves && !s.Light && !isUnderWay
}

// improve returns a move of one replica if that is better than the best so far. The emptiest takers come first.
func (v survey) improve(best candidate, s Stream, from Member, takers []string) candidate {
	least := v.leastCrowding(s.Owners, from.Name)
	crowds := v.allZoned && v.crowding(s.Owners) > least
	for _, to := range takers {
		c := candidate{Move: Move{s.Name, from.Name, to}, need: v.load[from.Name], load: v.load[to]}
		switch {
		case from.isEmptying():
			c.reason = toEmpty
			c.need = 0
		case crowds:
			c.reason = toSpread
		case !s.Light && c.need > c.load+1 && v.turnOf(from.Name) <= v.turn:
			c.reason = toBalance
			c.turn = v.turnOf(from.Name)
		}
		if c.reason == noReason || byUrgency(c, best) > 0 {
			break
		}
		if slices.Contains(s.Owners, to) || !from.Leaving && !v.fits(s, to) {
			continue
		}
		after := replaced(s.Owners, c.Move)
		c.company = v.sets[setOf(after)] - v.sets[setOf(s.Owners)]
		if cmp.Or(byUrgency(c, best), best.company-c.company) < 0 && v.crowding(after) <= least {
			best = c
		}
	}
	return best
}

// fits says whether a member has room for a stream. The one that it is leaving still has.
func (v survey) fits(s Stream, name string) bool {
	return v.health.Room == nil || s.Light || s.From == name || v.health.Room[name] > v.coming[name]
}

func replaced(owners []string, m Move) []string {
	owners = slices.Clone(owners)
	owners[slices.Index(owners, m.From)] = m.To
	return owners
}

// An ownerSet is a stream's owners, whatever their order.
type ownerSet [Replicas]string

func setOf(owners []string) (set ownerSet) {
	copy(set[:], owners)
	slices.Sort(set[:])
	return set
}
