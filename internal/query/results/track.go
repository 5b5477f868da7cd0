package results

import (
	"slices"
	"sort"
	"sync"
)

// A track has a piece of text for some steps. The others take no memory.
type track struct {
	text []byte
	ends []uint32 // of each piece
	gaps []gap    // in order
}

// A gap is steps without text. It is known by the step and the piece that follow it.
type gap struct{ step, piece int32 }

// spareTracks have room for a whole range.
var spareTracks = sync.Pool{New: func() any { return new(track) }}

// run returns the first step of the pieces that follow so many gaps, and those pieces.
func (t *track) run(gaps int) (step, first, end int) {
	end = len(t.ends)
	if gaps < len(t.gaps) {
		end = int(t.gaps[gaps].piece)
	}
	if gaps == 0 {
		return 0, 0, end
	}
	return int(t.gaps[gaps-1].step), int(t.gaps[gaps-1].piece), end
}

// before counts the pieces before a step, and the gaps that end at it or earlier.
func (t *track) before(step int) (pieces, gaps int) {
	gaps = sort.Search(len(t.gaps), func(i int) bool { return int(t.gaps[i].step) > step })
	from, first, end := t.run(gaps)
	return min(first+step-from, end), gaps
}

// length is that of the first pieces.
func (t *track) length(pieces int) uint32 {
	if pieces == 0 {
		return 0
	}
	return t.ends[pieces-1]
}

// add appends a step's text.
func (t *track) add(step int, text []byte) {
	if from, first, end := t.run(len(t.gaps)); step > from+end-first {
		t.gaps = append(t.gaps, gap{int32(step), int32(end)})
	}
	if need := len(t.text) + len(text); need > cap(t.text) { // It slides more than it grows.
		t.text = append(make([]byte, 0, need+need/8+len(text)), t.text...)
	}
	t.text = append(t.text, text...)
	t.ends = append(t.ends, uint32(len(t.text)))
}

// clone leaves room for the few points by which a track grows before it slides.
func (t *track) clone() track {
	const points, pointBytes = 3, 28
	if len(t.text) == 0 {
		return track{}
	}
	return track{
		text: append(make([]byte, 0, len(t.text)+points*pointBytes), t.text...),
		ends: append(make([]uint32, 0, len(t.ends)+points), t.ends...),
		gaps: append([]gap(nil), t.gaps...),
	}
}

// keep drops all but the steps from first up to end.
func (t *track) keep(first, end int) {
	dropped, passed := t.before(first)
	kept, _ := t.before(end)
	from := t.length(dropped)
	t.text = slices.Delete(t.text[:t.length(kept)], 0, int(from))
	t.ends = slices.Delete(t.ends[:kept], 0, dropped)
	t.gaps = slices.DeleteFunc(slices.Delete(t.gaps, 0, passed), func(g gap) bool { return int(g.piece) >= kept })
	if first == 0 {
		return
	}
	for i := range t.ends {
		t.ends[i] -= from
	}
	for i, g := range t.gaps {
		t.gaps[i] = gap{g.step - int32(first), g.piece - int32(dropped)}
	}
}

func (t *track) bytes() int { return cap(t.text) + 4*cap(t.ends) + 8*cap(t.gaps) }

// appendSteps appends the texts of the steps from first up to end, each behind that step's text in a track that has no gaps.
func (t *track) appendSteps(dst []byte, times *track, first, end int) []byte {
	piece, gaps := t.before(first)
	last, _ := t.before(max(first, end))
	for ; piece < last; gaps++ {
		step, runFirst, runEnd := t.run(gaps)
		step += piece - runFirst
		own := t.length(piece)
		other := times.length(step)
		for ; piece < min(last, runEnd); piece, step = piece+1, step+1 {
			dst = append(dst, times.text[other:times.ends[step]]...)
			dst = append(dst, t.text[own:t.ends[piece]]...)
			own = t.ends[piece]
			other = times.ends[step]
		}
	}
	return dst
}
