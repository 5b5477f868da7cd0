package roster

import (
	"math"
	"math/bits"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/alike"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A column is a published series: the one that queries read, whichever senders it is from.
type column struct {
	ref storage.SeriesRef // what the raw store last gave for it, or zero
	bounds
	added uint64 // the position at which it first came
}

type bounds struct {
	first int64 // a series' oldest sample, or batch.Forever
	last  int64 // its newest, or batch.Never
}

var noSamples = bounds{batch.Forever, batch.Never}

func (b bounds) with(first, last int64) bounds { return bounds{min(b.first, first), max(b.last, last)} }

// A columnTable has a producer's columns.
type columnTable struct {
	size   int
	refs   references
	bounds alike.List[bounds]
	added  rosterview.Births
}

func (t *columnTable) at(i int32) column { return column{t.refs.at(i), t.bounds.At(i), t.added.Of(i)} }

func (t *columnTable) first(i int32) int64 { return t.bounds.At(i).first }

func (t *columnTable) last(i int32) int64 { return t.bounds.At(i).last }

func (t *columnTable) add(c column) {
	i := int32(t.size)
	t.size++
	t.refs.set(i, c.ref)
	t.bounds.Set(i, c.bounds)
	t.added = t.added.Add(i, c.added)
}

func (t *columnTable) all(yield func(int, column) bool) {
	for i := 0; i < t.size && yield(i, t.at(int32(i))); i++ {
	}
}

// references are those of the raw store, by column. The store numbers series as they come, and so does the roster. So what
// is kept is each one's distance from its column, which neighbours share.
type references alike.List[storage.SeriesRef]

// noReference is no distance, since no reference is so large.
const noReference = math.MaxInt64

func (r references) at(column int32) storage.SeriesRef {
	if int(column/alike.Size) >= len(r) {
		return 0
	}
	distance := alike.List[storage.SeriesRef](r).At(column)
	if distance == noReference {
		return 0
	}
	return distance + storage.SeriesRef(column)
}

func (r *references) set(column int32, ref storage.SeriesRef) {
	for int(column/alike.Size) >= len(*r) {
		var unknown alike.Block[storage.SeriesRef]
		unknown.Set(math.MaxUint64, noReference)
		*r = append(*r, unknown)
	}
	distance := ref - storage.SeriesRef(column)
	if ref == 0 {
		distance = noReference
	}
	(*r)[column/alike.Size].Set(1<<(column%alike.Size), distance)
}

// lacksBlockOf reports whether neither a column nor any of its neighbours has one.
func (r references) lacksBlockOf(column int32) bool {
	block := int(column / alike.Size)
	return r.at(column) == 0 && (block >= len(r) || r[block].Leading(math.MaxUint64) == math.MaxUint64)
}

// inStep returns the first of a group's columns, and as many of the group's first places as have references that are as far apart as they are.
func (r references) inStep(g alike.Group) (first int32, places uint64) {
	place := bits.TrailingZeros64(g.Places)
	first = int32(g.Block*alike.Size + place)
	if g.Block >= len(r) {
		return first, g.Places
	}
	return first, r[g.Block].Leading(g.Places)
}

func (r references) compact() { alike.List[storage.SeriesRef](r).Compact() }

// FindReferences gives a restored roster those of its published series, a producer at a time. Each series' first sample would
// otherwise have to spell its labels out. find fills in the references that the store has.
func (r *Roster) FindReferences(find func([]storage.SeriesRef, shape.List)) {
	var refs []storage.SeriesRef
	for _, p := range r.producers {
		refs = resized(refs, p.columns.size)
		clear(refs)
		find(refs, p.Labels.List)
		for column, ref := range refs {
			p.columns.refs.set(int32(column), ref)
		}
		p.columns.refs.compact()
	}
}

// encode gives a column a 0 if it is like the one before.
func (t *columnTable) encode(e *encoding.Encbuf) {
	var before column
	for i := range int32(t.size) {
		c := column{bounds: t.bounds.At(i), added: t.added.Of(i)}
		e.PutByte(bit(c != before))
		if c != before {
			e.PutVarint64(c.first - before.first)
			e.PutVarint64(c.last - before.last)
			e.PutVarint64(int64(c.added - before.added))
		}
		before = c
	}
}

func decodeColumn(d *codec.Decoder, c column) column {
	if d.Byte() != 0 {
		c.first += d.Varint64()
		c.last += d.Varint64()
		c.added += uint64(d.Varint64())
	}
	return c
}
