package roster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/storage/roster/lane"
	"vouch/internal/wire/codec"
)

// A producer is not complete in a group while its series there are away, so a catalog has their long pauses. Each series'
// latest is in its entry. Few have had more than one, and those mostly pause together, as a pod's do. So the earlier
// ones are kept as absences are: each once, with its series, and shared by all the catalogs that have it.

const (
	// shortestPause is as short as any that coverage heeds.
	shortestPause = lane.ShortestPause
	// maxEarlierPauses is how many a catalog has. The oldest are left out.
	maxEarlierPauses = 32
)

// An interlude is a long time in which a series had ended, and after which it came back. It has the times of the
// samples around that, in seconds rounded up, or is zero. It is known only for as long as its lane has it.
type interlude struct{ left, back uint32 }

func (a interlude) compare(b interlude) int {
	return cmp.Or(cmp.Compare(a.left, b.left), cmp.Compare(a.back, b.back))
}

// An earlierPause is one that is not the latest of any of its series. It never changes once published.
type earlierPause struct {
	interlude
	series absence.Set
}

func (a *earlierPause) equal(b *earlierPause) bool {
	return a == b || a.interlude == b.interlude && slices.Equal(a.series, b.series)
}

// interludes yields the long pauses of the producer's series: the times for which one sender had let a series go, and no other had it.
func (p *Producer) interludes(yield func(int32, interlude) bool) {
	var claims []claim
	for s := range p.lanes {
		for i, between := range s.Away {
			if between.To-between.From <= shortestPause {
				continue
			}
			if claims == nil && p.Shared {
				claims = p.claims()
			}
			for _, pause := range (spans{between}).withoutCover(i, s, claims) {
				if pause.To-pause.From > shortestPause && !yield(i, interlude{uint32((pause.From + 999) / 1000), uint32((pause.To + 999) / 1000)}) {
					return
				}
			}
		}
	}
}

func (all spans) withoutCover(column int32, except *sender, claims []claim) spans {
	for _, other := range claims {
		if other.sender == except {
			continue
		}
		for _, covered := range other.cover(column) {
			all = all.without(covered)
		}
	}
	return all
}

// A seriesPause is one series' interlude.
type seriesPause struct {
	column int32
	interlude
}

func (p *Producer) seriesPauses() (all []seriesPause) {
	for i, pause := range p.interludes {
		all = append(all, seriesPause{i, pause})
	}
	return all
}

// forgetEarlierLives takes the pauses that a producer had before its lanes were tidied. A series must not seem to have been there
// during one that has gone, or that its catalog will have no room for. So the roster forgets all of the series' life up to there, as it
// forgets a series that has ended, and a reader who needs that time looks it up.
func (p *Producer) forgetEarlierLives(before []seriesPause, clock int64) {
	if len(before) == 0 {
		return
	}
	stays := map[seriesPause]bool{}
	var distinct []interlude
	for _, pause := range p.seriesPauses() {
		stays[pause] = true
		distinct = append(distinct, pause.interlude)
	}
	slices.SortFunc(distinct, interlude.compare)
	distinct = slices.Compact(distinct)
	var oldestKept interlude
	if extra := len(distinct) - maxEarlierPauses/2; extra > 0 { // The rest of the room is for those to come before the next time.
		oldestKept = distinct[extra]
	}
	for _, pause := range before {
		isKept := stays[pause] && pause.compare(oldestKept) >= 0
		if isKept || pause.back <= p.reborn[pause.column] {
			continue
		}
		if p.reborn == nil {
			p.reborn = map[int32]uint32{}
		}
		p.reborn[pause.column] = pause.back
		p.Forgotten = max(p.Forgotten, min(int64(pause.left)*1000, clock-CutLife.Milliseconds()))
		p.Changed = true
	}
}

func (p *Producer) renumberReborn(places []int32) {
	if len(p.reborn) == 0 {
		return
	}
	moved := map[int32]uint32{}
	for i, back := range p.reborn {
		if places[i] >= 0 {
			moved[places[i]] = back
		}
	}
	p.reborn = moved
}

func (p *Producer) encodeReborn(e *encoding.Encbuf) {
	e.PutUvarint(len(p.reborn))
	for _, i := range slices.Sorted(maps.Keys(p.reborn)) {
		e.PutUvarint(int(i))
		e.PutUvarint32(p.reborn[i])
	}
}

func (p *Producer) decodeReborn(d *codec.Decoder) {
	for range d.Count() {
		if p.reborn == nil {
			p.reborn = map[int32]uint32{}
		}
		i, back := d.Uvarint64(), d.Uvarint32()
		if d.Require(i < uint64(p.columns.size)) {
			p.reborn[int32(i)] = back
		}
	}
}

// addPauses gives a new catalog its producer's pauses, and uses the old one's where they have not changed.
func (c *Catalog) addPauses(p *Producer, old []*earlierPause) {
	for i, back := range p.reborn {
		c.entries[i].began = back
	}
	listed := func(yield func(int32, interlude) bool) {
		for i, pause := range p.interludes {
			if pause.back > p.reborn[i] && !yield(i, pause) {
				return
			}
		}
	}
	for i, pause := range listed {
		if pause.left >= c.entries[i].pause.left {
			c.entries[i].pause = pause
		}
	}
	var kept []interlude
	for i, pause := range listed {
		if pause.left < c.entries[i].pause.left {
			kept = append(kept, pause)
		}
	}
	slices.SortFunc(kept, interlude.compare)
	kept = slices.Compact(kept)
	kept = kept[max(0, len(kept)-maxEarlierPauses):]
	for _, pause := range kept {
		c.pauses = append(c.pauses, &earlierPause{interlude: pause})
	}
	for i, pause := range listed {
		if n, found := slices.BinarySearchFunc(kept, pause, interlude.compare); found && pause.left < c.entries[i].pause.left {
			c.pauses[n].series.Add(i)
		}
	}
	for n, pause := range c.pauses {
		if same := slices.IndexFunc(old, pause.equal); same >= 0 {
			c.pauses[n] = old[same]
		}
	}
}

// putPauses refers to a known one if it can.
func putPauses(e *encoding.Encbuf, all, known []*earlierPause) {
	e.PutUvarint(len(all))
	for _, pause := range all {
		place := slices.IndexFunc(known, pause.equal) + 1
		e.PutUvarint(place)
		if place > 0 {
			continue
		}
		e.PutUvarint32(pause.left)
		e.PutUvarint32(pause.back - pause.left)
		e.PutUvarint(len(pause.series))
		for _, word := range pause.series {
			e.PutUvarint64(word)
		}
	}
}

func readPauses(d *codec.Decoder, known []*earlierPause) (all []*earlierPause) {
	for range d.UpTo(maxEarlierPauses) {
		if place := d.UpTo(uint64(len(known))); place > 0 {
			all = append(all, known[place-1])
			continue
		}
		pause := &earlierPause{interlude: interlude{left: d.Uvarint32()}}
		pause.back = pause.left + d.Uvarint32()
		for range d.Count() {
			pause.series = append(pause.series, d.Uvarint64())
		}
		all = append(all, pause)
	}
	return all
}
