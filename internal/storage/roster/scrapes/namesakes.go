package scrapes

// Other lanes know a target by its sender, instance and job, so that it stays the same when its labels change. But two
// that are scraped by turns are two targets, such as the Pushgateways of two regions, and one's success is not the other's.

// SetApart gives an up that has just had a turn a Distinction, and reports true, if a namesake that has none has had a turn since its first.
func (l *Lane) SetApart(up Column, at int64, isNamesake func(Column) bool) bool {
	place, known := l.find(up)
	if !known || l.targets[place].feed != 0 {
		return false
	}
	t, own := &l.targets[place], l.own()
	place -= len(l.others())
	for n := 1; n < min(len(own), maxStrangers); n++ {
		other := &own[(place+n)%len(own)]
		if other.feed != 0 || other.givenUp != 0 || other.turns[len(other.turns)-1].value == Removed {
			continue
		}
		if other.turns.before(at+1) >= t.turns[0].first && isNamesake(other.up) {
			t.feed = uint64(at)<<20 + uint64(up)
			return true
		}
	}
	return false
}

// Distinction tells a target from its namesakes. It is 0 for one of them.
func (l *Lane) Distinction(up Column) uint64 {
	if place, known := l.find(up); known {
		return l.targets[place].feed
	}
	return 0
}
