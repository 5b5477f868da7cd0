package receive

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/common/model"

	"vouch/internal/collector/sublist"
	"vouch/internal/wire/batch"
)

// outgoing is the batches that a push has become. It shares no memory with the push.
type outgoing struct {
	intervals *jobIntervals
	refusals
	shipment
	decoded decoded
	bytes   int
	oldest  int64  // the time of its oldest sample,
	newest  int64  // and of its newest
	room    []byte // has the latest of encoded

	inLine atomic.Bool // it is part of a backlog, and waits for its turn
}

// decoded is what a reply needs to know of a push, as it was before any of its series were checked.
type decoded struct {
	exemplars    int // fit to be saved or not
	untranslated int // OTLP points that gave no sample
	refusals     int

	refusedFor *pushingTeam // if some series are not its own
	foreign    int64        // their samples
}

func (o *outgoing) hasSeveralHosts() bool {
	return slices.ContainsFunc(o.batches, func(b pending) bool {
		return b.producer != "" && batch.HostOf(b.producer) != batch.HostOf(o.batches[0].producer)
	})
}

// A shipment is batches that are sent together.
type shipment struct {
	encoded [][]byte
	batches []pending
}

func (s *shipment) add(encoded []byte, note pending) {
	s.encoded = append(s.encoded, encoded)
	s.batches = append(s.batches, note)
}

// mostReused is the size of the batches of a usual push of 2,000 samples in small pieces, with room to spare.
const mostReused = 64 << 10

var outgoings = sync.Pool{New: func() any { return new(outgoing) }}

// release lets another push have the memory, unless that is more than a usual one needs.
func (o *outgoing) release() {
	if o.bytes <= mostReused {
		clear(o.encoded)
		clear(o.batches)
		*o = outgoing{shipment: shipment{o.encoded[:0], o.batches[:0]}, room: o.room[:0]}
		outgoings.Put(o)
	}
}

// pending is what the verdict on a batch has to be matched with.
type pending struct {
	pieceKey
	first int // the place of its first sample among its piece's
	counts
	byDigest  bool
	offered   bool       // by a digest that this gateway has never sent
	sublisted *sublisted // or nil

	// Once the batch is saved, teaches may stand for labels with this fingerprint, unless it is zero.
	teaches     batch.Digest
	fingerprint uint64
	list        *sublist.List // and this for sublists, unless it is nil
}

// addByDigest adds a piece whose labels are known to be fit for a batch as they are, if one batch holds it.
func (o *outgoing) addByDigest(p *push, g *piece) bool {
	if g.describeAgain {
		p.describeOnce(g)
	}
	b := p.newBatch(g)
	b.Samples.Digest = g.digest
	return o.add(p, b, pending{byDigest: true})
}

// addWithSeriesList checks a piece's labels, and adds its valid series in as many batches as they need.
// With offers, it leaves out the list of a piece that is all valid; see strangers.
func (o *outgoing) addWithSeriesList(p *push, g *piece, offers bool) {
	var (
		seriesList       = p.seriesList[:0]
		interval         uint32
		refused, chained bool
	)
	p.firsts = emptied(p.firsts)
	for i := range g.series {
		s := &g.series[i]
		if s.skipped {
			continue
		}
		labels := p.dialect.labelsOf(s)
		set, err := p.parser.check(labels, p.dialect.scopeOf(s))
		if err != nil {
			o.refusals.add("%s: %v", seriesName{p.dialect, s.wire}, err)
			s.skipped = true
			refused = true
			continue
		}
		if len(seriesList) == 0 && g.stream == 0 { // Only a batch that has labels can be a new target's.
			interval = o.intervalOf(labels)
		}
		start := len(seriesList)
		seriesList = seriesList.AppendLabels(set)
		if g.chainIfRepeat(int32(i), maphash.Bytes(seed, seriesList[start:]), p.firsts) { // It was only written in another way.
			seriesList = seriesList[:start]
			chained = true
		}
	}
	p.seriesList = seriesList
	if len(seriesList) == 0 && len(g.series) > 0 {
		return
	}
	p.describeOnce(g)
	b := p.newBatch(g)
	if p.recount != nil {
		p.recount.take(b)
		return
	}
	b.Partial = b.Partial || refused // It is no whole export without that series.
	b.Interval = interval
	b.Samples.SeriesList = seriesList
	b.Samples.Digest = seriesList.Digest()
	var note pending
	if !refused && !chained {
		note = p.lessonOf(g, b.Samples.Digest)
	}
	if offers && !refused && len(seriesList) > 0 {
		offer, byDigest := note, *b
		offer.byDigest, offer.offered = true, true
		byDigest.Samples.SeriesList = nil
		byDigest.Interval = 0
		if o.add(p, &byDigest, offer) {
			return
		}
	}
	if !o.add(p, b, note) {
		o.addInHalves(p, b, 0)
	}
}

// intervalOf returns that of a series' job, or 0.
func (o *outgoing) intervalOf(labels []byte) uint32 {
	return uint32(min(o.intervals.of(string(labelOf(labels, model.JobLabel))), math.MaxUint32))
}

// addInHalves takes a batch that is too large, and the place of its first sample among its piece's.
func (o *outgoing) addInHalves(p *push, b *batch.Batch, place int) {
	if len(b.Samples.Times) < 2 {
		o.noteUnsaved(pending{pieceKey: keyOf(b), first: place, counts: counts{floats: 1}}, "")
		o.refusals.add("a sample of producer %.200q: it is larger than %d bytes", b.Producer, batch.MaxBytes)
		return
	}
	b.Partial = true // Neither half is a whole export.
	first, second := *b, *b
	first.Samples, second.Samples = b.Samples.Halves()
	second.Metadata = nil
	second.Exemplars = nil
	for _, half := range []*batch.Batch{&first, &second} {
		if !o.add(p, half, pending{first: place}) {
			o.addInHalves(p, half, place)
		}
		place += len(half.Samples.Times)
	}
}

// add reports false, and adds nothing, if the batch is too large.
func (o *outgoing) add(p *push, b *batch.Batch, note pending) bool {
	p.encoded = b.AppendTo(p.encoded[:0])
	if len(p.encoded) > batch.MaxBytes {
		return false
	}
	for _, h := range b.Samples.Histograms {
		if h != nil {
			note.histograms++
		}
	}
	note.pieceKey = keyOf(b)
	note.floats = len(b.Samples.Times) - note.histograms
	note.exemplars = len(b.Exemplars)
	if cap(o.room)-len(o.room) < len(p.encoded) {
		o.room = make([]byte, 0, max(len(p.encoded), min(2*cap(o.room), mostReused)))
	}
	o.room = append(o.room, p.encoded...)
	o.shipment.add(slices.Clip(o.room[len(o.room)-len(p.encoded):]), note)
	o.bytes += len(p.encoded)
	return true
}

// newBatch returns all of a piece's batch but its series list. It is valid until the next call.
func (p *push) newBatch(g *piece) *batch.Batch {
	b := &p.scratch
	b.Producer = g.producer
	b.Kind = batch.Push
	b.HAReplica = g.replica
	b.Stream = g.stream
	b.MarksStarts = p.isOTLP()
	b.Metadata, b.Team = g.metadata, p.team
	b.Exemplars = g.exemplars
	b.Sender = g.sender
	b.Origin = p.origin.hash
	b.Program = p.origin.program
	b.Machine = 0
	if batch.IsLoopback(g.producer) {
		b.Machine = p.origin.machine
	}
	b.Interval = 0
	b.Partial = p.incomplete[g.stream]
	if !p.aliasSamples(&b.Samples, g) {
		p.copySamples(&p.copied, g)
		b.Samples = p.copied
	}
	return b
}

// aliasSamples is copySamples without the copy, if a piece's samples are in a row in the push's columns.
func (p *push) aliasSamples(dst *batch.Samples, g *piece) bool {
	if len(g.series) == 0 {
		return false
	}
	ends := p.copied.Ends[:0]
	from := g.series[0].from
	to := from
	for i := range g.series {
		s := &g.series[i]
		if s.from != to || s.skipped {
			return false
		}
		to = s.to
		ends = append(ends, uint32(to-from))
	}
	p.copied.Ends = ends
	*dst = batch.Samples{Ends: ends, Times: p.samples.Times[from:to:to], Floats: p.samples.Floats[from:to:to]}
	if p.samples.Starts != nil {
		dst.Starts = p.samples.AppendStarts(nil, int(from), int(to), 0)
	}
	if p.samples.Histograms != nil {
		dst.Histograms = p.samples.Histograms[from:to:to]
	}
	return true
}

// copySamples replaces dst with a piece's samples, of which each chain's are one series.
func (p *push) copySamples(dst *batch.Samples, g *piece) {
	ends := dst.Ends[:0]
	times := dst.Times[:0]
	floats := dst.Floats[:0]
	histograms := dst.Histograms[:0]
	var starts []uint32
	all := &p.samples
	for i := range g.series {
		if g.series[i].skipped {
			continue
		}
		for s := &g.series[i]; s != nil; s = g.nextInChain(s) {
			if all.Starts != nil {
				starts = all.AppendStarts(starts, int(s.from), int(s.to), len(times))
			}
			for n := s.from; n < s.to; n++ {
				times = append(times, all.Times[n])
				floats = append(floats, all.Floats[n])
			}
			if all.Histograms != nil {
				histograms = append(histograms, all.Histograms[s.from:s.to]...)
			}
		}
		ends = append(ends, uint32(len(times)))
	}
	*dst = batch.Samples{Ends: ends, Times: times, Floats: floats, Starts: starts}
	if len(histograms) > 0 {
		dst.Histograms = histograms
	}
}
