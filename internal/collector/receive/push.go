package receive

import (
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/inflate"
	"vouch/internal/collector/otlpwire"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

// Limits on one push. An empty series or histogram takes two bytes on the wire and far more in
// memory, so the limit on bytes is not enough.
const (
	maxSeries         = 500_000
	maxProducers      = 100_000
	maxSamples        = 2_000_000 // more than fit in maxInflatedBytes, with real times and values
	maxHistograms     = 200_000
	maxExemplars      = 50_000    // beyond it they are left out
	maxExemplarBytes  = 1 << 10   // of one, on the wire
	maxBuckets        = 4_000_000 // and spans, of all histograms
	maxHistogramBytes = 1 << 20   // of one, on the wire

	maxPushExemplarBytes = 32 << 20 // for all producers together; beyond it they are left out

	// maxStreams is as many of one producer's resources as a shard tells apart. The rest share a batch that is no
	// whole export, since each batch costs the shard a pass over the producer's series.
	maxStreams = 64
)

// A push is one request, decoded and divided into pieces. Its memory is reused for the next.
type push struct {
	label string
	Settings
	wanted   nameFilter // the producer label and the replica labels
	origin   origin
	team     string // the selector of the token's, if it has one
	lists    *seriesLists
	shapes   *knownShapes // nil if every series must have its labels
	recount  *recount     // nil unless the push is decoded only to count its points
	dialect  dialect
	inflated []byte // the request, which series may alias
	arena    []byte // the labels of protocols other than remote write 1.0
	refusals refusals
	room     *translationRoom
	taken    int // of that

	samples batch.Samples // the columns only
	amounts
	pointCounter pointCounter
	pieces       []piece
	byProducer   map[pieceKey]int // index in pieces
	producers    strings.Builder  // has all their names, which outlive the push
	current      *piece           // of the latest series; the next is usually the same producer's
	stream       batch.Stream     // of the series that are being added
	sender       string           // of the latest series, kept so that the next need not copy or hash it
	replica      batch.HAReplica  // of that sender
	ups          []upSeries
	// incomplete has the resources of which something was refused. Their batches must not pass for whole exports,
	// or the series that they lack would end.
	incomplete map[batch.Stream]bool
	streams    map[string]int // that each producer has asked for

	// The rest is room to work in.
	run        run
	skimPauses skimPauses
	version2   decoder2
	otlp       otlpDialect
	skimmer    otlpwire.Skimmer
	histogram  prompb.Histogram
	parser     labelParser
	describer  describer
	firsts     map[uint64]int32
	seriesList batch.SeriesList
	hashes     []uint64
	scratch    batch.Batch
	copied     batch.Samples
	encoded    []byte
}

// amounts are how much a push has of the things that have limits.
type amounts struct{ histograms, buckets, series, points, labelBytes, exemplars, exemplarBytes, unmarshalled int }

func newPush() *push { return &push{} }

func (p *push) reset(label string, settings Settings) {
	p.label = label
	p.Settings = settings
	p.wanted = nameFilter{}
	p.wanted.add(label)
	p.wanted.add(settings.ReplicaLabels...)
	p.parser.drop = settings.ReplicaLabels
	p.arena = p.arena[:0]
	p.refusals = refusals{}
	p.samples.Reset()
	p.amounts = amounts{}
	p.pointCounter = pointCounter{}
	p.pieces = p.pieces[:0]
	p.byProducer = emptied(p.byProducer)
	namesBefore := p.producers.Len()
	p.producers.Reset()
	p.producers.Grow(min(namesBefore*5/4, pushOverhead/2))
	p.current = nil
	p.histogram = prompb.Histogram{}
	p.run.series = p.run.room
	p.stream = 0
	p.ups = p.ups[:0]
	p.incomplete = emptied(p.incomplete)
	p.streams = emptied(p.streams)
	p.describer.pushBytes = 0
	p.describer.beginPiece()
}

// worthKeeping keeps one huge push from pinning its memory for good.
func (p *push) worthKeeping() bool {
	return cap(p.inflated)+cap(p.arena)+cap(p.skimmer.Shape) <= 4<<20 && p.taken <= translationBytes/maxDecoders
}

// inflate fills p.inflated.
func (p *push) inflate(by func(room, body []byte, limit int) ([]byte, error), body []byte) (err error) {
	p.inflated, err = by(p.inflated, body, maxInflatedBytes)
	if errors.Is(err, inflate.ErrTooLarge) {
		return errTooLarge
	}
	return err
}

func (p *push) addFloat(t int64, v float64) error {
	if len(p.samples.Times) == maxSamples {
		return errTooLarge
	}
	if n := len(p.samples.Times); n == cap(p.samples.Times) { // Left to append, they would leave five times their size in garbage.
		more := min(n, maxSamples-n)
		p.samples.Times = append(make([]int64, 0, n+more), p.samples.Times...)
		p.samples.Floats = append(make([]float64, 0, n+more), p.samples.Floats...)
	}
	p.samples.Append(t, v, nil)
	return nil
}

// addHistogram takes either kind of histogram, or refuses it if it is invalid. owner is the wire of its series.
func (p *push) addHistogram(owner []byte, t int64, h *histogram.Histogram, fh *histogram.FloatHistogram) error {
	if h != nil {
		p.buckets += len(h.PositiveSpans) + len(h.NegativeSpans) + len(h.PositiveBuckets) + len(h.NegativeBuckets) + len(h.CustomValues)
	} else {
		p.buckets += len(fh.PositiveSpans) + len(fh.NegativeSpans) + len(fh.PositiveBuckets) + len(fh.NegativeBuckets) + len(fh.CustomValues)
	}
	p.histograms++
	if p.histograms > maxHistograms || p.buckets > maxBuckets || len(p.samples.Times) == maxSamples {
		return errTooLarge
	}
	fh, err := batch.Storable(h, fh)
	if err != nil {
		p.refusals.add("the histogram of %s at %d: %v", seriesName{p.dialect, owner}, t, err)
		return nil
	}
	p.samples.Append(t, 0, fh)
	return nil
}

// addSeries gives a series the samples between two indexes. It takes the fields one by one, since copying a new series stalls the processor.
func (p *push) addSeries(g *piece, wire []byte, hash uint64, from, to int, about int32, isUp bool) error {
	if err := p.countSeries(1); err != nil {
		return err
	}
	g.series = append(g.ownSeries(), series{})
	s := &g.series[len(g.series)-1]
	s.wire = wire
	s.hash = hash
	s.from = int32(from)
	s.to = int32(to)
	s.about = about
	p.noteSeries(g, s, isUp)
	return nil
}

func (p *push) countSeries(n int) error {
	p.series += n
	if p.series > maxSeries || len(p.pieces) > maxProducers {
		return errTooLarge
	}
	return nil
}

// noteSeries is told of each of a piece's in turn.
func (p *push) noteSeries(g *piece, s *series, isUp bool) {
	g.fingerprint = fold(g.fingerprint, s.hash)
	if isUp {
		p.ups = append(p.ups, upSeries{*s, g.replica})
	}
}

// wantsExemplar counts one that is still encoded, and reports whether it is within the limits.
func (p *push) wantsExemplar(wire []byte) bool {
	p.exemplars++
	return p.exemplars <= maxExemplars && len(wire) <= maxExemplarBytes
}

// addExemplars takes those of a series that can be stored, as far as there is room. See protocol.countsExemplars for the others.
func (p *push) addExemplars(replica, wire []byte, all []exemplar.Exemplar) {
	if len(all) == 0 || p.exemplarBytes >= maxPushExemplarBytes {
		return
	}
	series, err := p.parser.parse(wire)
	if err != nil {
		return
	}
	g := p.pieceOf([]byte(series.Get(p.label)), replica)
	for _, e := range all {
		if kept, ok := batch.NewExemplar(series, e); ok && g.exemplarBytes+kept.Bytes() <= batch.MaxExemplarBytes {
			g.exemplars, g.exemplarBytes = append(g.exemplars, kept), g.exemplarBytes+kept.Bytes()
			p.exemplarBytes += kept.Bytes()
		}
	}
}

func (p *push) pieceOf(producer, sender []byte) *piece {
	if p.sender != string(sender) {
		p.sender = string(sender)
		p.replica = batch.HAReplicaOf(sender)
	}
	replica := p.replica
	if p.current != nil && p.current.producer == string(producer) && p.current.replica == replica && p.current.stream == p.stream {
		return p.current
	}
	stream := p.stream
	i, ok := p.byProducer[pieceKey{string(producer), replica, stream}]
	if !ok && stream != 0 {
		p.streams[string(producer)]++
		if p.streams[string(producer)] > maxStreams {
			stream = 0
			i, ok = p.byProducer[pieceKey{string(producer), replica, stream}]
		}
	}
	if !ok {
		i = len(p.pieces)
		p.pieces = slices.Grow(p.pieces, 1)[:i+1]
		p.producers.Grow(len(producer)) // It doubles, so that few outgrown arrays are kept alive.
		p.producers.Write(producer)
		key := pieceKey{p.producers.String()[p.producers.Len()-len(producer):], replica, stream}
		p.pieces[i] = piece{pieceKey: key, sender: p.sender, series: p.pieces[i].room()}
		p.byProducer[key] = i
	}
	p.current = &p.pieces[i]
	return p.current
}

// confine drops the producers that the sender may not write. Nothing may be added afterwards.
func (p *push) confine(sender access.Grant) {
	if sender.Has(access.Write) {
		return
	}
	kept := 0
	for i := range p.pieces {
		g := &p.pieces[i]
		if len(g.series)+len(g.exemplars) == 0 {
			g.producer = sender.Producer // Remote write 1.0 sends metadata for no producer in particular.
		}
		if err := sender.MayWrite(g.producer); err != nil {
			p.refusals.add("%d series: %v", len(g.series), err)
			p.refusals.forbidden = true
			continue
		}
		p.pieces[kept], p.pieces[i] = p.pieces[i], p.pieces[kept] // Each keeps memory of its own, to be reused.
		kept++
	}
	p.pieces = p.pieces[:kept]
}
