package format7

import "slices"

type laneSet uint64

func (s *Splice) areRivals(a, b Lane) bool { return int(a) < len(s.rivals) && s.rivals[a]&(1<<b) != 0 }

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
	if !one.Scrapes || !other.Scrapes || !shareSeries && !s.shared.Has(one.Name, other.Name) {
		return
	}
	s.shared.Add(one.Name, other.Name)
	if more := int(max(a, b)) + 1 - len(s.rivals); more > 0 {
		s.rivals = slices.Concat(s.rivals, make([]laneSet, more))
	}
	s.rivals[a] |= 1 << b
	s.rivals[b] |= 1 << a
}
