package partial

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A Reader finds each view's partial among those that a collector has sent for a step. It trusts none of the bytes.
type Reader struct {
	step          int64
	views, hashes []byte
	rows          []byte
	spans         []span // of the rows, by view
}

// A span that ends at 0 stands for no partial, as rows always follow their length.
type span struct{ from, to uint32 }

// A Sent is one view's partial at one step, as a collector has sent it.
type Sent struct {
	step         int64
	hashes, rows []byte
}

// Reset takes partials that have their view list. If they are malformed, it finds none of them.
func (r *Reader) Reset(p *batch.Partials) {
	*r = Reader{step: p.Step, rows: p.Rows, spans: r.spans[:0]}
	list := codec.NewDecoder(p.ViewList)
	var count [countBytes]byte
	list.Fill(count[:])
	r.views = list.Take(viewBytes * uint64(binary.LittleEndian.Uint32(count[:])))
	r.hashes = list.Rest()

	d := codec.NewDecoder(p.Rows)
	for d.Len() > 0 {
		head, left := d.Uvarint64(), len(r.views)/viewBytes-len(r.spans)
		switch n, form := head>>partialBits, head&(1<<partialBits-1); {
		case form == noPartial && n <= uint64(left):
			r.spans = append(r.spans, make([]span, n)...)
		case form == samePartial && left > 0 && n < uint64(len(r.spans)):
			r.spans = append(r.spans, r.spans[n])
		case d.Require(form == ownPartial && left > 0 && n <= maxRowBytes):
			from := len(p.Rows) - d.Len()
			r.spans = append(r.spans, span{uint32(from), uint32(from + len(d.Take(n)))})
		}
	}
	if d.Err() != nil {
		r.spans = r.spans[:0]
	}
}

// Find returns a view's partial, if there is one.
func (r *Reader) Find(id plan.ID) (_ Sent, found bool) {
	i, found := sort.Find(len(r.spans), func(i int) int { return bytes.Compare(id[:], r.views[i*viewBytes:][:idBytes]) })
	if !found || r.spans[i].to == 0 {
		return Sent{}, false
	}
	numbers := r.views[i*viewBytes+idBytes:]
	first, count := uint64(binary.LittleEndian.Uint32(numbers)), uint64(binary.LittleEndian.Uint32(numbers[countBytes:]))
	if (first+count)*hashBytes > uint64(len(r.hashes)) {
		return Sent{}, false
	}
	return Sent{r.step, r.hashes[first*hashBytes:][:count*hashBytes], r.rows[r.spans[i].from:r.spans[i].to]}, true
}

// An Acceptor checks collectors' partials. The zero value is ready, and keeps its memory.
type Acceptor struct {
	keys    []string
	states  []summary.State
	encoded []byte
}

// Accept adds a collector's partial to a sink. It reports false, and adds nothing, if the rows are
// malformed, have more members than the task has series, or speak for a group that does not follow from those. Where only the engine
// could tell, it takes any group for which mine is true. floats says whether any row has a float.
func (a *Acceptor) Accept(t *Task, s Sent, mine func(labels.Labels) bool, sink Sink) (floats, ok bool) {
	a.keys, a.states, a.encoded = a.keys[:0], a.states[:0], a.encoded[:0]
	d, hashes := codec.NewDecoder(s.rows), codec.NewDecoder(s.hashes)
	var members uint64
	for group := 0; d.Len() > 0; group++ {
		head := d.Uvarint64()
		if head == skipGroups {
			skipped := d.UpTo(uint64(hashes.Len() / hashBytes))
			hashes.Take(skipped * hashBytes)
			group, head = group+int(skipped), d.Uvarint64()
		}
		key, known := "", false
		if head == nameGroup {
			key, known = t.Groups.named(d.Text(), mine)
			head = d.Uvarint64()
		} else if hashes.Len() > 0 {
			key, known = t.Groups.listed(hashes.Le64(), &group)
		}
		if !known || !a.read(&d, head, t.View.Def.Merge.Kind) {
			return false, false
		}
		if members += a.states[len(a.keys)].Count(); members > uint64(len(t.Series)) { // It could outweigh a fleet in a mean or a quantile.
			return false, false
		}
		a.keys = append(a.keys, key)
	}
	for i, key := range a.keys {
		sink.States(key, s.step)[0].Include(&a.states[i])
		floats = floats || a.states[i].Floats() > 0
	}
	return floats, true
}

// read decodes one more state. Its count is bounded, so that no number of producers can overflow their sum.
func (a *Acceptor) read(d *codec.Decoder, head uint64, kind summary.Kind) bool {
	shared := int(head & mostShared)
	if shared > len(a.encoded) {
		return false
	}
	a.encoded = append(a.encoded[:shared], d.Take(head>>sharedBits)...)
	a.states = slices.Grow(a.states, 1)[:len(a.states)+1]
	state := &a.states[len(a.states)-1]
	return d.Err() == nil && state.SetBrief(kind, a.encoded) == nil && state.Count() <= maxSamples
}

// listed returns the key that has a hash. at is where to look first, and is moved to where it is found.
func (g *Groups) listed(hash uint64, at *int) (key string, known bool) {
	if g == nil {
		return "", false
	}
	if *at >= len(g.hashes) || g.hashes[*at] != hash {
		*at = slices.Index(g.hashes, hash)
	}
	if *at < 0 {
		return "", false
	}
	return g.keys[*at], true
}

// named checks a key that a collector has spelled out.
func (g *Groups) named(key string, mine func(labels.Labels) bool) (_ string, known bool) {
	if g != nil {
		return key, slices.Contains(g.keys, key)
	}
	l, ok := LabelsOf(key)
	return Key(l), ok && mine(l)
}
