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

// TakeOverFormer follows Hear. An unsaved target that has begun since a namesake fell silent is that one under new labels, and
// takes its turns. It returns the namesake's removal, or else nothing.
func (l *Lane) TakeOverFormer(turn batch.Turn) []batch.Turn {
	if !turn.Unsaved || turn.Counts {
		return nil
	}
	place, known := l.findOther(turn.Target)
	if !known {
		return nil
	}
	t := &l.targets[place]
	first := t.turns[0].first
	was := slices.IndexFunc(l.others(), func(other target) bool {
		isNamesake := other.unsaved && other.feed>>labelBits == t.feed>>labelBits
		return isNamesake && other.turns.last() < first && first < turn.At && !other.isRemoved() && other.turns.hasMissedTurn(t.turns.before(turn.At))
	})
	if was < 0 {
		return nil
	}
	former := l.targets[was]
	t.turns = slices.Concat(former.turns, t.turns)
	if len(t.stated) == 0 || former.stated.last() < t.stated[0].first {
		t.stated = slices.Concat(former.stated, t.stated)
	}
	l.overlong = l.overlong || len(t.turns) > maxRuns+keptRuns
	l.dropOther(was)
	return []batch.Turn{{Target: former.feed, At: first, Outcome: Removed}}
}
