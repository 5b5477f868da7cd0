package roster

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// However few samples a batch has, it misses the cache some fifty times on its way through a lane and into the raw store. So the
// pieces of a scrape are gathered here, and go that way together. A piece is gathered only if nobody can tell:
//
//   - its time is beyond its producer's seal, so no answer covers it, and
//   - all of its series are known and have no sample there, so nothing of it can be refused.
//
// It is acknowledged as usual, since it is in the log, and in any checkpoint. Whatever else is about to happen to the producer,
// be it another batch, a timer or a leap of the clock, admits what has been gathered first. Its verdict is final by then.
// The exception is a rival's scrape. That would tear the owner's, which must then be hidden, read and copied.
//
// A piece of a backlog mostly fails the first condition. It is then gathered only until its record ends, which is before any verdict is given.

const (
	// longestGathering is a little more than the five seconds for which a Prometheus lets a request fill.
	longestGathering = 6000
	// oldestGathered is the age of the oldest piece that is gathered. Answers wait nearly as long for a sender after an outage.
	oldestGathered = 4 * 60_000
	// youngestOfBacklog is the age from which a piece that cannot wait beyond its record is gathered within that.
	youngestOfBacklog = 10_000
	// GatheredWithin is more than the age of any sample that is acknowledged, and not yet in the store.
	GatheredWithin = 2 * oldestGathered
	// spareBuffers bounds the memory, in samples, that is kept for the next scrapes.
	spareBuffers = 1 << 18
)

// A gathering is one sender's newest scrape of a producer.
type gathering struct {
	envelope
	t       int64       // or 0 if there is none
	seen    absence.Set // the series that have had their samples
	samples []gatheredSample
	need    int   // with so many, the seal may move
	known   int   // its lane has at least so many series. That spares each piece a look, and is in no checkpoint
	until   int64 // the log time by which they must be admitted
}

// An envelope is what the pieces of a scrape have in common.
type envelope struct {
	replica  batch.HAReplica
	origin   uint32
	program  uint16
	confined bool
}

type gatheredSample struct {
	column int32
	value  float64
}

// envelopeOf reports false for a batch that is anything but floats from remote write.
func envelopeOf(b *batch.Batch) (_ envelope, plain bool) {
	remoteWrite := b.Kind == batch.Push && !b.Imported && b.Stream == 0
	saysMore := b.Oversized || b.Machine != 0 || len(b.Turns)+len(b.Failing)+len(b.Lost) > 0
	return envelope{b.HAReplica, b.Origin, b.Program, b.Confined}, remoteWrite && !saysMore && b.Samples.Histograms == nil
}

// IsGathering reports whether some of the producer's acknowledged samples have yet to be admitted.
func (p *Producer) IsGathering() bool {
	return len(p.gatherings[0].samples)+len(p.gatherings[1].samples) > 0
}

// gatheringOf returns the one of which a batch is a piece, or nil. A piece of a newer scrape than its sender has had begins one.
func (r *Roster) gatheringOf(p *Producer, b *batch.Batch, at int64) *gathering {
	e, plain := envelopeOf(b)
	if !plain || at <= 0 || !r.isTimely(b, at, at) {
		return nil
	}
	g := &p.gatherings[0]
	if other := &p.gatherings[1]; g.replica != e.replica && (other.replica == e.replica && other.t != 0 || other.t < g.t) {
		g = other
	}
	if g.t == at && g.envelope == e {
		return g
	}
	r.admitGathering(p, g)
	from := p.senderOf(evidence.SenderOf(b))
	if from == nil || !from.IsLarge() || at <= max(from.Progress().Newest, from.unrecorded()) || p.splice == nil && at <= p.Through {
		return nil
	}
	*g = gathering{envelope: e, t: at, seen: g.seen[:0]}
	return g
}

// gather reports whether it has taken a piece.
func (r *Roster) gather(p *Producer, g *gathering, b *batch.Batch, columns []int32) bool {
	for _, column := range columns {
		if column < 0 || g.seen.Has(column) {
			return false
		}
	}
	if r.quotas.HasDrops() && r.dropsAny(p, b, columns) {
		return false
	}
	if r.quotas.Has(quota.Team) && slices.ContainsFunc(columns, p.Ended) { // Its team may have no room for it.
		return false
	}
	if len(g.samples) == 0 && !r.beginGathering(p, g, b) && !r.beginGatheringInRecord(p, g, b) {
		return false
	}
	if p.splice != nil && p.Shared && g.known < p.columns.size {
		from := p.senderOf(evidence.SenderOf(b))
		g.known = from.Len()
		if !from.HasAll(columns) {
			return false
		}
	}
	if g.samples == nil {
		g.samples = r.gatherer.takeBuffer()
	}
	return g.add(columns, b.Samples.Floats)
}

// dropsAny reports whether sift would drop some of a piece.
func (r *Roster) dropsAny(p *Producer, b *batch.Batch, columns []int32) bool {
	in := intake{roster: r, producer: p, batch: b, resolved: resolved{columns: columns}}
	for place, t := range b.Samples.Times {
		if in.isDropped(place, t) {
			return true
		}
	}
	return false
}

// add reports false, and keeps no sample, if a column is there twice.
func (g *gathering) add(columns []int32, floats []float64) bool {
	had := len(g.samples)
	if had+len(columns) > cap(g.samples) {
		g.samples = slices.Grow(g.samples, len(columns))
	}
	samples := g.samples[had : had+len(columns)]
	for i, column := range columns {
		if g.seen.Has(column) {
			return false
		}
		g.seen.Add(column)
		samples[i] = gatheredSample{column, floats[i]}
	}
	g.samples = g.samples[:had+len(columns)]
	return true
}

// finishGathered does for a gathered piece what cannot wait, and admits its scrape if that may be whole.
func (r *Roster) finishGathered(p *Producer, g *gathering, b *batch.Batch, columns []int32, list *seriesList) {
	if list == nil {
		p.lists.remember(seriesList{digest: b.Samples.Digest, columns: columns, used: r.position}, p.columns.size)
		r.adoptScopes(p, columns)
		list = p.lists.find(b.Samples.Digest, r.position)
	}
	if list != nil {
		list.saved[bit(g != &p.gatherings[0])] = fingerprintOf(b)
	}
	r.descriptions.describe(b, r.clock)
	if len(r.noted) > 0 {
		r.admitGathered(p)
	} else if len(g.samples) >= g.need {
		r.admitGathering(p, g)
	}
}

// beginGathering reports whether a batch is worth keeping back, and no answer will lack it.
func (r *Roster) beginGathering(p *Producer, g *gathering, b *batch.Batch) bool {
	from := p.senderOf(evidence.SenderOf(b))
	if recent := r.clock-oldestGathered < g.t && g.t <= r.clock+longestGathering; from == nil || !recent {
		return false
	}
	g.need = from.Awaited()
	g.until = r.clock + longestGathering
	return r.keepBack(p, g) && len(b.Samples.Floats) < g.need
}

// keepBack reports whether no answer lacks a gathering, and has it admitted before any timer can change that.
func (r *Roster) keepBack(p *Producer, g *gathering) bool {
	from := p.senderOf(evidence.SenderOf(&batch.Batch{HAReplica: g.replica}))
	if from == nil || from.State() != lane.Live || g.t <= max(p.seal, from.Progress().Complete) {
		return false
	}
	// A certificate that names a producer gives its newest sample. That is never of a scrape which waits to be whole.
	raisesThrough := p.mayBeNamed() && g.t > p.Through && (p.splice == nil || !p.splice.IsContestedEverywhere(from.number))
	if p.slow() || p.lateDelay > 0 || p.postponed != nil || raisesThrough {
		return false
	}
	for _, l := range p.Lanes {
		g.until = min(g.until, l.CalmUntil())
	}
	r.restsUntil[p.Index] = min(r.restsUntil[p.Index], g.until)
	return r.clock < g.until
}

// beginGatheringInRecord reports whether a batch of a backlog is worth keeping back until its record ends.
func (r *Roster) beginGatheringInRecord(p *Producer, g *gathering, b *batch.Batch) bool {
	from := p.senderOf(evidence.SenderOf(b))
	isLate := g.t <= r.clock-youngestOfBacklog || p.mayBeNamed()
	if from == nil || !isLate || 2*len(b.Samples.Floats) > from.Progress().Open {
		return false
	}
	g.need = math.MaxInt32
	g.until = r.clock
	r.inRecord = append(r.inRecord, p)
	r.holdAcks(p) // It may turn out to be a revision.
	return true
}

// EndRecord admits what was gathered only for the current record. Its verdicts must not be given before that is published.
func (r *Roster) EndRecord() {
	for some := range slices.Chunk(r.inRecord, lookAheadScrapes) {
		r.ahead.atScrapes(r, some)
		for _, p := range some {
			r.admitGathered(p)
		}
	}
	clear(r.inRecord)
	r.inRecord = r.inRecord[:0]
}

// noteAdmitted follows a batch that was not gathered. g is its gathering, or nil.
func (p *Producer) noteAdmitted(g *gathering, columns []int32) {
	if g == nil {
		p.endGatherings()
		return
	}
	for _, column := range columns {
		if column >= 0 {
			g.seen.Add(column)
		}
	}
}

// endGatherings follows whatever may have given series samples that the gatherings have not seen.
func (p *Producer) endGatherings() {
	for i := range p.gatherings {
		if g := &p.gatherings[i]; len(g.samples) == 0 {
			*g = gathering{seen: g.seen[:0]}
		}
	}
}

// keepsGathering reports whether none of a producer's timers can have run out, and otherwise admits what it has gathered.
func (r *Roster) keepsGathering(p *Producer) bool {
	if !p.IsGathering() {
		return false
	}
	for i := range p.gatherings {
		if g := &p.gatherings[i]; r.clock >= g.until || p.splice != nil && p.splice.Due() <= r.clock {
			r.admitGathering(p, g)
		}
	}
	return p.IsGathering()
}

// AdmitGathered puts every acknowledged sample in the store.
func (r *Roster) AdmitGathered() {
	for _, p := range r.producers {
		r.admitGathered(p)
	}
}

func (r *Roster) admitGathered(p *Producer) {
	for i := range p.gatherings {
		r.admitGathering(p, &p.gatherings[i])
	}
}

// admitGathering leaves the other sender's scrape to become whole, if that can still wait.
func (r *Roster) admitGathering(p *Producer, g *gathering) {
	if len(g.samples) > 0 {
		b := r.gatherer.assemble(p, g)
		r.takeResolved(p, b, resolved{columns: r.gatheredList.columns, list: &r.gatheredList, acknowledged: true})
		r.admitExposed(p)
	}
}

// admitExposed follows a batch, and admits what another sender has gathered if an answer could now lack that.
func (r *Roster) admitExposed(p *Producer) {
	for i := range p.gatherings {
		if g := &p.gatherings[i]; len(g.samples) > 0 && !r.keepBack(p, g) {
			r.admitGathering(p, g)
		}
	}
}

// admitBefore comes before a batch that is not gathered. Only a known rival's piece has no bearing on a sender's gathering.
func (r *Roster) admitBefore(p *Producer, b *batch.Batch) {
	_, plain := envelopeOf(b)
	isKnown := plain && p.splice != nil && p.senderOf(evidence.SenderOf(b)) != nil
	for i := range p.gatherings {
		if g := &p.gatherings[i]; !isKnown || g.replica == b.HAReplica {
			r.admitGathering(p, g)
		}
	}
}

// assemble empties a gathering into a batch and its list, which last until the next call.
func (m *gatherer) assemble(p *Producer, g *gathering) *batch.Batch {
	b := &m.gathered
	n := len(g.samples)
	b.Producer = p.ID
	b.HAReplica = g.replica
	b.Origin = g.origin
	b.Program = g.program
	b.Confined = g.confined
	times := resized(b.Samples.Times, n)
	ends := resized(b.Samples.Ends, n)
	columns := resized(m.gatheredList.columns, n)
	floats := resized(b.Samples.Floats, n)
	for i := range n {
		times[i] = g.t
		ends[i] = uint32(i + 1)
	}
	if worthSorting := p.columns.size <= 4*n; worthSorting {
		m.sort(columns, floats, g.samples, p.columns.size)
	} else {
		for i, s := range g.samples {
			columns[i] = s.column
			floats[i] = s.value
		}
	}
	b.Samples = batch.Samples{Times: times, Ends: ends, Floats: floats}
	m.gatheredList = seriesList{columns: columns}
	m.returnBuffer(g.samples)
	g.samples = nil
	return b
}

func resized[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// sort puts samples of so many series in the order of their columns.
func (m *gatherer) sort(columns []int32, floats []float64, samples []gatheredSample, series int) {
	byColumn := resized(m.byColumn, series)
	present := resized(m.present, (series+63)/64)
	clear(present)
	for _, s := range samples {
		column := uint32(s.column)
		byColumn[column] = s.value
		present[column/64] |= 1 << (column % 64)
	}
	next := 0
	for column := range absence.Set(present).All {
		columns[next] = column
		floats[next] = byColumn[column]
		next++
	}
	m.byColumn = byColumn
	m.present = present
}

func (m *gatherer) takeBuffer() (buffer []gatheredSample) {
	if n := len(m.buffers); n > 0 {
		buffer = m.buffers[n-1]
		m.buffers = m.buffers[:n-1]
		m.buffered -= cap(buffer)
	}
	return buffer
}

func (m *gatherer) returnBuffer(buffer []gatheredSample) {
	if m.buffered+cap(buffer) <= spareBuffers {
		m.buffers = append(m.buffers, buffer[:0])
		m.buffered += cap(buffer)
	}
}

// gatherer is a roster's memory for all this.
type gatherer struct {
	inRecord     []*Producer // see EndRecord
	gathered     batch.Batch
	gatheredList seriesList
	sublisted    seriesList // see resolveSublists
	byColumn     []float64
	present      []uint64
	buffers      [][]gatheredSample
	buffered     int // their room, in samples
}

func (g *gathering) encode(e *encoding.Encbuf) {
	e.PutVarint64(g.t)
	if g.t == 0 {
		return
	}
	e.PutUvarint32(uint32(g.replica))
	e.PutUvarint64(batch.PackOrigin(g.origin, g.program))
	e.PutByte(bit(g.confined))
	e.PutUvarint(len(g.seen))
	for _, word := range g.seen {
		e.PutBE64(word)
	}
	e.PutUvarint(g.need)
	e.PutVarint64(g.until)
	e.PutUvarint(len(g.samples))
	for _, s := range g.samples {
		e.PutUvarint32(uint32(s.column))
		e.PutBE64(math.Float64bits(s.value))
	}
}

func (g *gathering) decode(d *codec.Decoder, series int) {
	g.t = d.Varint64()
	if g.t == 0 {
		return
	}
	g.replica = batch.HAReplica(d.Uvarint32())
	g.origin, g.program = batch.ReadOrigin(d)
	g.confined = d.Byte() != 0
	for range d.Count() {
		g.seen = append(g.seen, d.Be64())
	}
	g.need = d.Uvarint()
	g.until = d.Varint64()
	for range d.Count() {
		column := d.Uvarint64()
		d.Require(column < uint64(series))
		g.samples = append(g.samples, gatheredSample{int32(column), math.Float64frombits(d.Be64())})
	}
}
