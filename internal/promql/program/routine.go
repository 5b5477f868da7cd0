package program

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
)

// A routine is a definition, compiled for a list of series. It never changes, and has nothing of any one producer or view.
type routine struct {
	code    []instruction // nil if only the engine can evaluate the definition
	members []int32       // the outputs, group by group
	ends    []int32       // of each group's members
	inputs  int32         // the series
	values  int32         // what it makes at each step, at most
	kind    summary.Kind

	calls  []call
	notes  []cells.Annotation // those that follow from the labels alone, once a rate has a value
	items  []uint64           // for each output, in a distinct count
	groups []group
	rank   uint64 // a hash of all the above
}

// A group has the labels of a key, and some of those that all of its producer's series have.
type group struct {
	key    string
	common uint64 // a bit for each
}

const mostCommon = 64

// groupOf takes the common labels out of those of a result.
func groupOf(result labels.Labels, common []labels.Label) (g group) {
	var had []labels.Label
	for i, l := range common {
		if result.Has(l.Name) {
			had = append(had, l)
			g.common |= 1 << i
		}
	}
	if had != nil {
		var rest labels.ScratchBuilder
		shape.Split(&rest, result, had)
		result = rest.Labels()
	}
	g.key = cells.Key(result)
	return g
}

// keyIn returns the whole key that the group has for a producer.
func (g group) keyIn(names shape.List) string {
	if g.common == 0 {
		return g.key
	}
	var had []labels.Label
	for i, l := range names.CommonLabels() {
		if g.common>>i&1 != 0 {
			had = append(had, l)
		}
	}
	rest, _ := cells.LabelsOf(g.key)
	return cells.Key(shape.Join(new(labels.ScratchBuilder), rest, had))
}

// routines lets the producers of a process share them. It finds one by what it was compiled from, or else by what came of that.
var routines struct{ byInput, byContent library }

type digest [2]uint64

// seeds keep senders from choosing labels whose digests collide.
var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// routineFor compiles a definition, unless that has lately been done for series that are alike. Those differ only in the values of labels
// that all of a producer's series have. Such values cannot change how series pair up or fall into groups.
func (b *binder) routineFor(def *plan.Definition, names shape.List, series []int32) *routine {
	common := names.CommonLabels()
	isBound := func(l labels.Label) bool { return l.Name == labels.BucketLabel }
	valuesMatter := def.Merge.Kind == summary.Distinct || slices.ContainsFunc(common, isBound)
	if valuesMatter || len(common) > mostCommon {
		return compile(def, names, series, nil)
	}
	input := b.digestOfInput(def, names, series)
	if known := routines.byInput.find(input); known != nil {
		return known
	}
	r := compile(def, names, series, common)
	content := r.digest()
	r.rank = content[0]
	return routines.byInput.keep(input, routines.byContent.keep(content, r))
}

func (b *binder) digestOfInput(def *plan.Definition, names shape.List, series []int32) (d digest) {
	b.input = append(b.input[:0], def.Shape[:]...)
	for _, matchers := range def.Selectors {
		passes := byte(0)
		if _, possible := names.Open(make([]*labels.Matcher, 0, 8), matchers); possible {
			passes = 1
		}
		b.input = append(b.input, passes)
	}
	b.input = binary.AppendUvarint(b.input, uint64(len(series)))
	for _, l := range names.CommonLabels() {
		b.input = append(binary.AppendUvarint(b.input, uint64(len(l.Name))), l.Name...)
	}
	head, shapes := len(b.input), names.Shapes()
	for n, seed := range seeds {
		b.input = b.input[:head]
		for _, i := range series {
			b.input = binary.LittleEndian.AppendUint64(b.input, maphash.Comparable(seed, shapes[i]))
		}
		d[n] = maphash.Bytes(seed, b.input)
	}
	return d
}

// digest is the same only for routines that do the same. Instructions have no pointers, so printing them shows all.
func (r *routine) digest() digest {
	h := sha256.New()
	fmt.Fprintln(h, r.inputs, r.kind, r.members, r.ends)
	for _, in := range r.code {
		fmt.Fprintf(h, "%T%v\n", in, in)
	}
	for _, c := range r.calls {
		fmt.Fprintln(h, c.signature.Value())
	}
	for _, g := range r.groups {
		fmt.Fprintln(h, g.common, len(g.key), g.key)
	}
	fmt.Fprintf(h, "%q", r.notes)
	sum := h.Sum(nil)
	return digest{binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(sum[8:])}
}

// A library remembers the routines that were asked for lately. So under churn the usual ones stay, and those of a single pod go.
type library struct {
	mu         sync.Mutex // guards the rest
	young, old map[digest]*routine
	bytes      int // of the young
}

func (l *library) find(d digest) *routine { return l.keep(d, nil) }

// keep returns the routine that it has under a digest, or else takes the given one, which may be nil.
func (l *library) keep(d digest, r *routine) *routine {
	const generationBytes, routineBytes, valueBytes, groupBytes = 8 << 20, 256, 8, 64
	l.mu.Lock()
	defer l.mu.Unlock()
	if known := l.young[d]; known != nil {
		return known
	}
	if known := l.old[d]; known != nil {
		r = known
	}
	if r == nil {
		return nil
	}
	if l.young == nil || l.bytes > generationBytes {
		l.old = l.young
		l.young = map[digest]*routine{}
		l.bytes = 0
	}
	l.young[d] = r
	l.bytes += routineBytes + valueBytes*int(r.values) + groupBytes*len(r.groups)
	return r
}
