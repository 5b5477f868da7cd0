package results

import (
	"slices"
	"sync"
)

// A track has a piece of text for each step, which may be empty.
type track struct {
	text []byte
	ends []uint32 // of each step's text; it stops short where no text follows
}

// spareTracks have room for a whole range.
var spareTracks = sync.Pool{New: func() any { return new(track) }}

// end returns the length of the first steps.
func (t *track) end(steps int) uint32 {
	steps = min(steps, len(t.ends))
	if steps == 0 {
		return 0
	}
	return t.ends[steps-1]
}

// add appends a step's text.
func (t *track) add(step int, text []byte) {
	for len(t.ends) < step {
		t.ends = append(t.ends, uint32(len(t.text)))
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
	}
}

// keep drops all but the steps from first up to end.
func (t *track) keep(first, end int) {
	from := t.end(first)
	t.text = t.text[:t.end(end)]
	t.ends = t.ends[:min(end, len(t.ends))]
	if first == 0 {
		return
	}
	t.text = slices.Delete(t.text, 0, int(from))
	t.ends = slices.Delete(t.ends, 0, min(first, len(t.ends)))
	for i := range t.ends {
		t.ends[i] -= from
	}
}

func (t *track) bytes() int { return cap(t.text) + 4*cap(t.ends) }

// appendSteps appends the texts of the steps from first up to end, each behind that step's text in another track.
func (t *track) appendSteps(dst []byte, before *track, first, end int) []byte {
	own := t.end(first)
	other := before.end(first)
	for step := first; step < min(end, len(t.ends)); step++ {
		if t.ends[step] > own {
			dst = append(dst, before.text[other:before.ends[step]]...)
			dst = append(dst, t.text[own:t.ends[step]]...)
		}
		own = t.ends[step]
		other = before.ends[step]
	}
	return dst
}
