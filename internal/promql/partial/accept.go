package partial

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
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
		head := d.Uvarint64()
		left := len(r.views)/viewBytes - len(r.spans)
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

// An Expected is what a producer's series allow its partials of one view to say.
type Expected struct {
	View     *cells.View
	groups   []listedGroup // by hash
	notes    []cells.Annotation
	series   int32
	foreseen bool // it has all the groups
}

type listedGroup struct {
	hash   uint64
	number int32
}

// Expect returns that of each feed.
func Expect(feeds []program.Feed) []Expected {
	all := make([]Expected, len(feeds))
	total := 0
	for _, feed := range feeds {
		total += len(feed.Keys)
	}
	groups := make([]listedGroup, 0, total)
	for i, feed := range feeds {
		for _, key := range feed.Keys {
			groups = append(groups, listedGroup{hashKey(key), feed.View.Group(key)})
		}
		slices.SortFunc(groups, func(a, b listedGroup) int { return cmp.Compare(a.hash, b.hash) })
		all[i] = Expected{feed.View, groups, feed.Notes, int32(len(feed.Series)), feed.Foreseen}
		groups = groups[len(groups):]
	}
	return all
}

// listed returns the group whose key has a hash.
func (x *Expected) listed(hash uint64) (group int32, known bool) {
	at, known := slices.BinarySearchFunc(x.groups, hash, func(g listedGroup, hash uint64) int { return cmp.Compare(g.hash, hash) })
	if !known {
		return 0, false
	}
	return x.groups[at].number, true
}

// An Acceptor checks collectors' partials. The zero value is ready, and keeps its memory.
type Acceptor struct {
	groups  []claimedGroup
	states  []summary.State
	encoded []byte
}

// A claimedGroup has no number yet if it was spelled out. A partial that is refused must not add a group to its view.
type claimedGroup struct {
	number int32 // or -1
	key    string
}

// Accept adds a collector's partial to a patch that has its step. It reports false, and adds nothing, if the rows are
// malformed, have more members than the producer has series, or speak for a group that does not follow from those. Where only the engine
// could tell, it takes any group for which mine is true.
func (a *Acceptor) Accept(x *Expected, s Sent, mine func(labels.Labels) bool, into *cells.Patch) bool {
	if !a.decode(x, s, mine) {
		return false
	}
	step := (s.step - into.Grid.Start) / into.Grid.Step
	floats := false
	for i, g := range a.groups {
		if g.number < 0 {
			g.number = x.View.Group(g.key)
		}
		into.States(g.number)[step].Include(&a.states[i])
		floats = floats || a.states[i].Floats() > 0
	}
	for i := 0; floats && i < len(x.notes); i++ {
		into.Note(x.notes[i], engine.Grid{Start: s.step, End: s.step})
	}
	return true
}

func (a *Acceptor) decode(x *Expected, s Sent, mine func(labels.Labels) bool) bool {
	*a = Acceptor{a.groups[:0], a.states[:0], a.encoded[:0]}
	d := codec.NewDecoder(s.rows)
	hashes := codec.NewDecoder(s.hashes)
	var members uint64
	for d.Len() > 0 {
		head := d.Uvarint64()
		if head == skipGroups {
			hashes.Take(d.UpTo(uint64(hashes.Len()/hashBytes)) * hashBytes)
			head = d.Uvarint64()
		}
		group := claimedGroup{number: -1}
		known := false
		if head == nameGroup {
			group.key, known = x.named(d.Text(), mine)
			head = d.Uvarint64()
		} else if hashes.Len() > 0 {
			group.number, known = x.listed(hashes.Le64())
		}
		if !known || !a.read(&d, head, x.View.Def.Merge.Kind) {
			return false
		}
		members += a.states[len(a.groups)].Count()
		if members > uint64(x.series) { // It could outweigh a fleet in a mean or a quantile.
			return false
		}
		a.groups = append(a.groups, group)
	}
	return true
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
	return d.Err() == nil && state.SetBrief(kind, a.encoded) == nil && state.Count() <= math.MaxInt32
}

// named checks a key that a collector has spelled out.
func (x *Expected) named(key string, mine func(labels.Labels) bool) (_ string, known bool) {
	if x.foreseen {
		group, known := x.listed(hashKey(key))
		return key, known && x.View.Key(group) == key
	}
	l, ok := cells.LabelsOf(key)
	return cells.Key(l), ok && mine(l)
}
