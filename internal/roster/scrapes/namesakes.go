package scrapes

import (
	"slices"

	"vouch/internal/wire/batch"
)

// Other lanes know a target by its sender, instance and job, so that it stays the same when its labels change. But two
// that are scraped by turns are two targets, such as the Pushgateways of two regions, and one's success is not the other's.

// Distinction tells a target from its namesakes. It is 0 for one of them.
func (l *Lane) Distinction(up Column) uint64 {
	if place, known := l.find(up); known {
		return l.targets[place].feed
	}
	return 0
}

// neighbours yields some of the producer's own targets, but for one.
func (l *Lane) neighbours(place int, yield func(*target)) {
	own := l.own()
	place -= len(l.others())
	for n := 1; n < min(len(own), maxStrangers); n++ {
		yield(&own[(place+n)%len(own)])
	}
}

// SetApart gives an up that has just had a turn a new Distinction, and reports true, if a namesake with the same has had a turn between its last two in a row.
func (l *Lane) SetApart(up Column, at int64, isNamesake func(Column) bool) (parts bool) {
	place, known := l.find(up)
	if !known {
		return false
	}
	t := &l.targets[place]
	before := t.turns.before(at)
	if before == batch.Never || (at-before)*2/3 > t.turns.stepBefore(before) {
		return false
	}
	l.neighbours(place, func(other *target) {
		goesOn := other.givenUp == 0 && !other.isRemoved()
		parts = parts || other.feed == t.feed && goesOn && other.turns.before(at+1) >= before && isNamesake(other.up)
	})
	if parts {
		t.feed = uint64(at)<<20 + uint64(up)
	}
	return parts
}

// InheritDistinction gives an up that has just had its first turn that of the last which it may have been under other labels.
func (l *Lane) InheritDistinction(up Column, at int64, mayHaveBeen func(Column) bool) {
	place, known := l.find(up)
	if !known || l.targets[place].turns[0].first != at || l.targets[place].turns.last() != at {
		return
	}
	newest := batch.Never
	l.neighbours(place, func(other *target) {
		if last := other.turns.before(at); last > newest && mayHaveBeen(other.up) {
			l.targets[place].feed, newest = other.feed, last
		}
	})
}

// labelBits is how many of the lowest bits of an unsaved target tell it from its team's others of the same job.
const labelBits = 20

// UnsavedHash makes the hash that via.TeamsTarget takes from those of an up's job and of all its labels.
func UnsavedHash(job, labels uint64) uint64 { return (job<<labelBits | labels%(1<<labelBits)) << 32 }

// isNamesakeOf reports whether two unsaved targets differ only in labels other than job and instance.
func (t *target) isNamesakeOf(other *target) bool {
	return t.unsaved && other.unsaved && t.feed != other.feed && t.feed>>labelBits == other.feed>>labelBits
}

// RemoveFormer follows Hear. An unsaved target that has begun since a namesake fell silent is probably that one under new labels.
// So the namesake is taken to have been removed at the other's first turn, which RemoveFormer returns for other lanes.
// That is a guess, since its sender may only be paused. So both keep their turns, and newcomerAt tells such a removal from one that was sent.
func (l *Lane) RemoveFormer(turn batch.Turn) []batch.Turn {
	if !turn.Unsaved || turn.Counts {
		return nil
	}
	place, known := l.findOther(turn.Target)
	if !known {
		return nil
	}
	newcomer := &l.targets[place]
	began, previous := newcomer.turns[0].first, newcomer.turns.before(turn.At)
	if previous == batch.Never {
		return nil
	}
	for i := range l.others() {
		former := &l.targets[i]
		if former.isNamesakeOf(newcomer) && !former.isRemoved() && former.turns.last() < began && former.turns.hasMissedTurn(previous) {
			former.turns.add(began, Removed)
			return []batch.Turn{{Target: former.feed, At: began, Outcome: Removed}}
		}
	}
	return nil
}

// newcomerAt returns the namesake for whose first turn a target's removal was guessed, if it was.
func (l *Lane) newcomerAt(former *target, removed int64) (newcomer int32, guessed bool) {
	if !former.unsaved {
		return 0, false
	}
	place := slices.IndexFunc(l.others(), func(t target) bool { return t.isNamesakeOf(former) && t.turns[0].first == removed })
	return int32(place), place >= 0
}
