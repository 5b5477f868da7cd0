package rosterview

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/codec"
)

const (
	// ShortestPause is as short as any that coverage heeds.
	ShortestPause = lane.ShortestPause
	// MaxEarlierPauses is how many a catalog has. The oldest are left out.
	MaxEarlierPauses = 32
)

// An Interlude is a long time in which a series had ended, and after which it came back. It has the times of the
// samples around that, in seconds rounded up, or is zero. It is known only for as long as its lane has it.
type Interlude struct{ Left, Back uint32 }

func (a Interlude) Compare(b Interlude) int {
	return cmp.Or(cmp.Compare(a.Left, b.Left), cmp.Compare(a.Back, b.Back))
}

// An earlierPause is one that is not the latest of any of its series. It never changes once published.
type earlierPause struct {
	Interlude
	series absence.Set
}

func (a *earlierPause) equal(b *earlierPause) bool {
	return a == b || a.Interlude == b.Interlude && slices.Equal(a.series, b.series)
}

// A SeriesPause is one series' interlude.
type SeriesPause struct {
	Column int32
	Interlude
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
		e.PutUvarint32(pause.Left)
		e.PutUvarint32(pause.Back - pause.Left)
		e.PutUvarint(len(pause.series))
		for _, word := range pause.series {
			e.PutUvarint64(word)
		}
	}
}

func readPauses(d *codec.Decoder, known []*earlierPause) (all []*earlierPause) {
	for range d.UpTo(MaxEarlierPauses) {
		if place := d.UpTo(uint64(len(known))); place > 0 {
			all = append(all, known[place-1])
			continue
		}
		pause := &earlierPause{Interlude: Interlude{Left: d.Uvarint32()}}
		pause.Back = pause.Left + d.Uvarint32()
		for range d.Count() {
			pause.series = append(pause.series, d.Uvarint64())
		}
		all = append(all, pause)
	}
	return all
}
