package roster

import (
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/alike"
	"vouch/internal/prefetch"
	"vouch/internal/wire/batch"
)

// A piece of a scrape takes little work, but each load on its way depends on the one before, and misses the cache: producer, list,
// columns. So a record's batches are looked at some dozens at a time, one load deep in each pass. Their misses then overlap.

// LookAheadBatches is as many as the cache keeps until they are admitted.
const LookAheadBatches = 64

// lookAheadScrapes is the same for whole scrapes of a backlog, each of which needs all of its lane.
const lookAheadScrapes = 8

// A lookAhead has only hints. No decision depends on it.
type lookAhead struct {
	byHash  []*Producer // two places for each hash of a name, for those that were looked for last
	batches [LookAheadBatches]glimpse
	deep    []*glimpse // those that will need their lanes
	likely  *Producer  // that of the next batch

	forEffects func(producer, depth int) // or nil
}

// A glimpse is what has been found out about a batch.
type glimpse struct {
	name     []byte
	digest   batch.Digest
	places   []*Producer // in byHash
	producer *Producer
	columns  []int32
}

// PrefetchEffects has LookAhead call a function for each producer that is about to have an effect, with depths from 0 on.
func (r *Roster) PrefetchEffects(by func(producer, depth int)) { r.ahead.forEffects = by }

// LookAhead asks for the memory that some encoded batches will need, and changes nothing. It yields the place of each, and the name
// of its producer if that is known.
func (r *Roster) LookAhead(encoded [][]byte, yield func(place int, producer string) bool) bool {
	a := &r.ahead
	some := a.batches[:len(encoded)]
	a.findProducers(r, some, encoded)
	a.findLists(some)
	for depth := range producerDepth {
		for _, g := range a.deep {
			g.producer.prefetch(r, g.columns, depth)
			if a.forEffects != nil {
				a.forEffects(g.producer.Index, depth)
			}
		}
	}
	for i := range some {
		name := ""
		a.likely = some[i].producer
		if a.likely != nil {
			name = a.likely.ID
		}
		if !yield(i, name) {
			return false
		}
	}
	clear(some)
	return true
}

// atScrapes asks for the memory that some producers' gatherings will need. By the end of a large record, that of their first pieces has gone.
func (a *lookAhead) atScrapes(r *Roster, some []*Producer) {
	for depth := range producerDepth {
		for _, p := range some {
			p.prefetch(r, nil, depth)
			p.prefetchWhole(depth)
			if a.forEffects != nil {
				a.forEffects(p.Index, depth)
			}
		}
	}
}

// prefetchWhole adds what a late scrape needs to what prefetch asks for.
func (p *Producer) prefetchWhole(depth int) {
	const fewBlocks = 16
	if depth < 2 || len(p.columns.bounds) > fewBlocks {
		return
	}
	p.late.pieces.prefetch(depth - 2)
	for i := 0; depth == 2 && i < len(p.columns.bounds); i++ {
		p.columns.bounds[i].Prefetch(math.MaxUint64)
	}
	for i := 0; depth == producerDepth-1 && i < len(p.Lanes); i++ {
		p.Lanes[i].PrefetchAll()
	}
}

func (a *lookAhead) findProducers(r *Roster, some []glimpse, encoded [][]byte) {
	if len(a.byHash) <= 4*len(r.producers) {
		a.byHash = make([]*Producer, 8<<bits.Len(uint(len(r.producers))))
	}
	for i := range some {
		g := &some[i]
		g.name, g.digest = batch.Peek(encoded[i])
		g.places = a.byHash[xxhash.Sum64(g.name)&uint64(len(a.byHash)-2):][:2]
		prefetch.Slice(g.places)
	}
	for i := range some {
		for _, p := range some[i].places {
			if p != nil {
				prefetch.Of(&p.ID)
				prefetch.Of(&p.pieceState)
			}
		}
	}
	for i := range some {
		for _, p := range some[i].places {
			if p != nil {
				p.prefetchPiece(some[i].digest)
			}
		}
	}
	for i := range some {
		some[i].identify(r)
	}
}

func (g *glimpse) identify(r *Roster) {
	for _, g.producer = range g.places {
		if g.producer != nil && g.producer.ID == string(g.name) {
			return
		}
	}
	g.producer = r.byID[string(g.name)]
	if g.producer != nil {
		g.places[1] = g.places[0]
		g.places[0] = g.producer
	}
}

func (a *lookAhead) findLists(some []glimpse) {
	a.deep = a.deep[:0]
	for i := range some {
		p := some[i].producer
		if p == nil {
			continue
		}
		isMiddlePiece := false
		if place, known := p.lists.search(some[i].digest); known {
			columns := p.lists.all[place].columns
			prefetch.Slice(columns)
			some[i].columns = columns
			isMiddlePiece = p.gatherings[0].outlasts(len(columns)) || p.gatherings[1].outlasts(len(columns))
		}
		if !isMiddlePiece {
			a.deep = append(a.deep, &some[i])
		}
	}
}

// outlasts reports whether a gathering has begun, and so many more samples will not end it.
func (g *gathering) outlasts(samples int) bool {
	return len(g.samples) > 0 && len(g.samples)+samples < g.need
}

// find is the roster's byID.
func (a *lookAhead) find(r *Roster, name string) *Producer {
	if a.likely != nil && a.likely.ID == name {
		return a.likely
	}
	return r.byID[name]
}

// drop comes before another producer takes over one's index.
func (a *lookAhead) drop(p *Producer) {
	forget := func(place **Producer) {
		if *place == p {
			*place = nil
		}
	}
	forget(&a.likely)
	for i := range a.batches {
		forget(&a.batches[i].producer)
	}
	if a.byHash != nil {
		first := xxhash.Sum64String(p.ID) & uint64(len(a.byHash)-2)
		forget(&a.byHash[first])
		forget(&a.byHash[first+1])
	}
}

func (p *Producer) prefetchPiece(digest batch.Digest) {
	const usualPiece, nearLists = 16, 2
	prefetch.String(p.ID)
	near := p.lists.guess(digest)
	prefetch.Slice(p.lists.all[max(near-nearLists, 0):min(near+nearLists+1, len(p.lists.all))])
	for i := range p.gatherings {
		prefetch.Slice(p.gatherings[i].seen[:min(len(p.gatherings[i].seen), usualPiece)])
		prefetch.Tail(p.gatherings[i].samples, usualPiece)
	}
}

// producerDepth is the longest chain of loads from a producer to what a scrape needs.
const producerDepth = 6

func (p *Producer) prefetch(r *Roster, columns []int32, depth int) {
	switch depth {
	case 0:
		prefetch.Of(p)
		prefetch.Slice(p.gatherings[0].samples)
		prefetch.Of(&r.restsUntil[p.Index])
		r.view.Prefetch(p.Index)
	case 1:
		prefetch.Slice(p.senders)
		prefetch.Slice(p.Lanes)
		prefetch.Slice(p.origins.all)
		prefetch.Slice(p.columns.refs)
		prefetch.Slice(p.columns.bounds)
		p.trail.Prefetch()
		prefetch.Tail(p.late.pieces.runs, 0)
	default:
		p.prefetchStored(r, columns, depth-2)
		if depth == 2 && len(p.origins.all) > 0 {
			prefetch.Slice(p.origins.all[0].series)
		}
		for _, s := range p.senders[:min(len(p.senders), len(p.gatherings))] {
			s.prefetch(columns, depth-2)
		}
	}
}

// prefetchStored asks for what the storing of a scrape, or of a late piece, needs.
func (p *Producer) prefetchStored(r *Roster, columns []int32, depth int) {
	const fewBlocks = 16
	if depth < 2 && r.rows != nil && p.columns.size <= fewBlocks*alike.Size {
		for column := 0; column < p.columns.size; column += alike.Size {
			r.rows.Prefetch(p.columns.refs.at(int32(column)), depth == 1)
		}
	}
	if p.IsGathering() {
		return
	}
	p.late.pieces.prefetch(depth)
	if depth == 0 && len(columns) <= alike.Size {
		for _, column := range columns {
			p.columns.bounds[column/alike.Size].Prefetch(1 << (column % alike.Size))
		}
	}
}

func (s *sender) prefetch(columns []int32, depth int) {
	switch {
	case s == nil:
	case depth == 0:
		prefetch.Of(s)
	case depth == 1:
		prefetch.Of(s.Lane)
		prefetch.Slice(s.witnesses)
	case depth == 2:
		s.Lane.Prefetch(columns, false)
		s.witnesses.Prefetch()
	default:
		s.Lane.Prefetch(columns, true)
	}
}
