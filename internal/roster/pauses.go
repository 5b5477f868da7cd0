package roster

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/codec"
)

// A producer is not complete in a group while its series there are away, so a catalog has their long pauses. Each series'
// latest is in its entry. Few have had more than one, and those mostly pause together, as a pod's do. So the earlier
// ones are kept as absences are: each once, with its series, and shared by all the catalogs that have it.

// interludes yields the long pauses of the producer's series: the times for which one sender had let a series go, and no other had it.
func (p *Producer) interludes(yield func(int32, rosterview.Interlude) bool) {
	var claims []claim
	for s := range p.lanes {
		for i, between := range s.Away {
			if between.To-between.From <= rosterview.ShortestPause {
				continue
			}
			if claims == nil && p.Shared {
				claims = p.weigh().claims
			}
			for _, pause := range withoutCover(publish.Spans{between}, i, s, claims) {
				if pause.To-pause.From > rosterview.ShortestPause && !yield(i, rosterview.Interlude{Left: uint32((pause.From + 999) / 1000), Back: uint32((pause.To + 999) / 1000)}) {
					return
				}
			}
		}
	}
}

func withoutCover(all publish.Spans, column int32, except *sender, claims []claim) publish.Spans {
	for _, other := range claims {
		if other.sender == except {
			continue
		}
		for _, covered := range other.says.Cover(column) {
			all = all.Without(covered)
		}
	}
	return all
}

func (p *Producer) seriesPauses() (all []rosterview.SeriesPause) {
	for i, pause := range p.interludes {
		all = append(all, rosterview.SeriesPause{Column: i, Interlude: pause})
	}
	return all
}

// forgetEarlierLives takes the pauses that a producer had before its lanes were tidied. A series must not seem to have been there
// during one that has gone, or that its catalog will have no room for. So the roster forgets all of the series' life up to there, as it
// forgets a series that has ended, and a reader who needs that time looks it up.
func (p *Producer) forgetEarlierLives(before []rosterview.SeriesPause, clock int64) {
	if len(before) == 0 {
		return
	}
	stays := map[rosterview.SeriesPause]bool{}
	var distinct []rosterview.Interlude
	for _, pause := range p.seriesPauses() {
		stays[pause] = true
		distinct = append(distinct, pause.Interlude)
	}
	slices.SortFunc(distinct, rosterview.Interlude.Compare)
	distinct = slices.Compact(distinct)
	var oldestKept rosterview.Interlude
	if extra := len(distinct) - rosterview.MaxEarlierPauses/2; extra > 0 { // The rest of the room is for those to come before the next time.
		oldestKept = distinct[extra]
	}
	for _, pause := range before {
		isKept := stays[pause] && pause.Compare(oldestKept) >= 0
		if isKept || pause.Back <= p.reborn[pause.Column] {
			continue
		}
		if p.reborn == nil {
			p.reborn = map[int32]uint32{}
		}
		p.reborn[pause.Column] = pause.Back
		p.Forgotten = max(p.Forgotten, min(int64(pause.Left)*1000, clock-cutLife.Milliseconds()))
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
		i := d.Uvarint64()
		back := d.Uvarint32()
		if d.Require(i < uint64(p.columns.size)) {
			p.reborn[int32(i)] = back
		}
	}
}
