package publish

import "slices"

// mostRivalries bounds a shard's Rivals. The oldest make way, and stay known to the producers that have met them.
const mostRivalries = 1 << 12

// Rivals are the pairs of scrapers that have sent the same series, for any producer of a shard. Such two read the same targets.
// So they are held to one view of a new target too, even if its labels differ between them from the start. The zero value is ready.
type Rivals struct {
	pairs []senderPair // oldest first
	known map[senderPair]bool
}

type senderPair [2]string

func pairOf(a, b string) senderPair { return senderPair{min(a, b), max(a, b)} }

func (r *Rivals) add(p senderPair) {
	if r.known[p] {
		return
	} else if r.known == nil {
		r.known = map[senderPair]bool{}
	}
	if len(r.pairs) == mostRivalries {
		delete(r.known, r.pairs[0])
		r.pairs = r.pairs[1:]
	}
	r.pairs = append(r.pairs, p)
	r.known[p] = true
}

type laneSet uint64

func (s *Splice) areRivals(a, b Lane) bool { return int(a) < len(s.rivals) && s.rivals[a]&(1<<b) != 0 }

// AreRivals reports whether two lanes scrape the same targets.
func (s *Splice) AreRivals(a, b Lane) bool { return s.areRivals(a, b) }

func (s *Splice) hasRivals(a Lane) bool { return int(a) < len(s.rivals) && s.rivals[a] != 0 }

// meet finds a lane's rivals among those that send a column, or publish in its group.
func (s *Splice) meet(lane Lane, c *column) {
	for i := range c.tracks {
		if other := c.tracks[i].lane; other != lane && !s.areRivals(lane, other) {
			s.introduce(lane, other, true)
		}
	}
	for i := range c.group.writers {
		if other := c.group.writers[i].lane; other != lane && !s.areRivals(lane, other) {
			s.introduce(lane, other, false)
		}
	}
}

func (s *Splice) introduce(a, b Lane, shareSeries bool) {
	one := s.source.Sender(a)
	other := s.source.Sender(b)
	pair := pairOf(one.Name, other.Name)
	if !one.Scrapes || !other.Scrapes || !shareSeries && !s.shared.known[pair] {
		return
	}
	s.shared.add(pair)
	if more := int(max(a, b)) + 1 - len(s.rivals); more > 0 {
		s.rivals = slices.Concat(s.rivals, make([]laneSet, more))
	}
	s.rivals[a] |= 1 << b
	s.rivals[b] |= 1 << a
}
