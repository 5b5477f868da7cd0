package format7

import (
	"slices"

	"vouch/internal/wire/batch"
)

// Renumber moves each column i to places[i], or forgets it if that is negative.
func (s *Splice) Renumber(places []int32) {
	columns := s.columns
	s.columns = slices.Repeat([]column{unsent}, int(slices.Max(append(slices.Clip(places), -1)))+1)
	for _, g := range s.groups {
		g.columns = g.columns[:0]
	}
	for i, c := range columns {
		switch {
		case c.group == nil:
		case places[i] >= 0:
			s.columns[places[i]] = c
			s.enter(places[i], c.group.key)
		default:
			for len(c.waiting) > 0 {
				s.remove(&c, 0)
			}
		}
	}
	for key, g := range s.groups {
		if len(g.columns) == 0 {
			delete(s.groups, key)
		}
	}
	open := s.open
	s.open = map[int32]batch.Span{}
	for i, span := range open {
		if places[i] >= 0 {
			s.open[places[i]] = span
		}
	}
	s.urgent = nil
	for i := range s.columns {
		if s.columns[i].urgent {
			s.urgent = append(s.urgent, int32(i))
		}
	}
}

// Delete says that a column's samples in a span are gone, so that they no longer stand for any other lane's.
func (s *Splice) Delete(i int32, span batch.Span) {
	switch c := &s.columns[i]; {
	case span.From >= c.last:
	case span.To >= c.last:
		c.since = batch.Forever
	default:
		c.since = max(c.since, span.To+1)
	}
}

// Release forgets a lane, whose number may then be given to another. What it has sent can still be read.
func (s *Splice) Release(lane Lane) {
	for i := range s.columns {
		c := &s.columns[i]
		for place, w := range slices.Backward(c.waiting) {
			if w.lane == lane {
				s.remove(c, place)
			}
		}
		if own := c.track(lane); own != nil {
			c.former = min(c.former, own.first)
		}
		c.tracks = slices.DeleteFunc(c.tracks, func(t track) bool { return t.lane == lane })
		if c.owner == lane {
			c.owner = nobody
		}
	}
	for _, g := range s.groups {
		g.writers = slices.DeleteFunc(g.writers, func(w writer) bool { return w.lane == lane })
	}
	for other := range s.rivals {
		s.rivals[other] &^= 1 << lane
		if Lane(other) == lane {
			s.rivals[other] = 0
		}
	}
}
