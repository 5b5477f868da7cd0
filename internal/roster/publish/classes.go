package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A sender's queues divide a target's series by a hash, so even in trouble hundreds of series fare in only a few ways.
// They are sorted once for each state of the lanes, and every rule then judges one example of each sort.

// A trait is all that one lane says of a series, but for its usual delay and its times away.
type trait struct {
	standing Standing
	life     batch.Span
	complete int64 // just short of the next sample that the lane awaits
	absences int32 // see Claim.absencesOf
	role     role
	dated    bool // by its column. The standing has what the lane itself has found
}

func (k *trait) hash() uint64 {
	return mix(mix(mix(uint64(k.standing.First), uint64(k.standing.Last)), uint64(k.complete)), uint64(k.absences)<<2|uint64(k.role))
}

func mix(hash, more uint64) uint64 { return (hash^hash>>29)*0x9e3779b97f4a7c15 + more }

// A sorter numbers keys as they come. It may give one key several numbers, which costs only time.
type sorter[K comparable] struct {
	keys   []K
	byHash map[uint64]int32
	last   int32
}

// find reports false for a key that is new.
func (s *sorter[K]) find(key *K, hash uint64) (number int32, found bool) {
	if s.keys != nil && s.keys[s.last] == *key {
		return s.last, true
	} else if number, found = s.byHash[hash]; !found || s.keys[number] != *key {
		return 0, false
	}
	s.last = number
	return number, true
}

func (s *sorter[K]) add(key *K, hash uint64) (number int32) {
	if s.byHash == nil {
		s.byHash = map[uint64]int32{}
	}
	s.last, s.keys = int32(len(s.keys)), append(s.keys, *key)
	s.byHash[hash] = s.last
	return s.last
}

// A class is some series of a target of which every lane says the same, and which are published for the same time. The first is its example.
type class []int32

// A sorting is a target's classes.
type sorting struct {
	classes []class
	made    bool
}

// classesOf takes a pass over a target's series for each lane, the first time that it is asked.
func (v *Verdict) classesOf(t *target) []class {
	if v.sorted == nil {
		v.sorted, v.examples = make([]sorting, len(v.targets)), make([]int32, len(v.columns))
	}
	sorted := &v.sorted[t.number-1]
	if !sorted.made {
		*sorted = sorting{classes: v.sort(t), made: true}
		for _, members := range sorted.classes {
			for _, i := range members {
				v.examples[i] = members[0]
			}
		}
	}
	return sorted.classes
}

// Example returns the series that stands for one, so that the verdict on either is that on the other.
func (v *Verdict) Example(i int32) int32 {
	t := v.targetOf(i)
	if t == nil {
		return i
	}
	v.classesOf(t)
	return v.examples[i]
}

func (v *Verdict) sort(t *target) []class {
	type key struct {
		stored batch.Span
		column column
		alone  int32 // its own number, if no other can stand for it
	}
	numbers := make([]int32, len(t.columns))
	var byColumn sorter[key]
	others := slices.DeleteFunc(slices.Clone(v.source.Lanes()), func(lane Lane) bool { return t.contender(lane) != nil })
	for n, i := range t.columns {
		k := key{stored: v.source.Stored(i), column: v.columns[i], alone: -1}
		concerns := func(lane Lane) bool {
			return v.source.Standing(lane, i).Last != batch.Never || v.claims.of(lane).absencesOf(i) != 0
		}
		if _, isSpelledTwice := v.spellingsOf(t)[i]; k.column.dated || isSpelledTwice || slices.ContainsFunc(others, concerns) {
			k.alone = i
		}
		hash := mix(mix(uint64(k.stored.From), uint64(k.stored.To)), uint64(k.alone)<<16|uint64(k.column.tail)<<8|uint64(k.column.role))
		number, found := byColumn.find(&k, hash)
		if !found {
			number = byColumn.add(&k, hash)
		}
		numbers[n] = number
	}
	count := len(byColumn.keys)
	for _, c := range t.contenders {
		count = divideBy(numbers, v.claims.viewOf(v.Splice, t, c.lane).kindOf)
	}
	sizes := make([]int, count)
	for _, number := range numbers {
		sizes[number]++
	}
	classes, room := make([]class, count), make([]int32, len(numbers))
	for number, size := range sizes {
		classes[number], room = room[:0:size], room[size:]
	}
	for n, number := range numbers {
		classes[number] = append(classes[number], t.columns[n])
	}
	return classes
}

// divideBy numbers some things afresh, so that two have one number only if they had before, and have one kind. It returns the count of numbers.
func divideBy(numbers, kinds []int32) int {
	pairs := map[uint64]int32{}
	for n, number := range numbers {
		pair := uint64(number)<<32 | uint64(kinds[n])
		divided, found := pairs[pair]
		if !found {
			divided = int32(len(pairs))
			pairs[pair] = divided
		}
		numbers[n] = divided
	}
	return len(pairs)
}

// name adds all of a class to a gap in each of some spans.
func (c class) name(found *absence.Builder, spans Spans, reason absence.Reason) {
	for _, span := range spans {
		found.AddAll(absence.Extent{Cause: absence.Gap, Span: span, Reason: reason}, c)
	}
}
