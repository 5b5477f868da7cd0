package receive

import (
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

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
	maxMetadataBytes  = 1 << 20   // for each producer; metadata beyond it is left out

	maxPushMetadataBytes, maxPushExemplarBytes = 8 << 20, 32 << 20 // likewise, for all producers together

	// maxStreams is as many of one producer's resources as a shard tells apart. The rest share a batch that is no
	// whole export, since each batch costs the shard a pass over the producer's series.
	maxStreams = 64
)

// A push is one request, decoded and grouped by producer. Its memory is reused for the next.
//
// Whatever the protocol, labels stay in the wire form of remote write 1.0, unchecked.
// They are parsed only if the producer's list of them has not been seen before.
type push struct {
	label string
	Settings
	replicaLengths uint64
	origin         origin
	inflated       []byte // the request, which series may alias
	arena          []byte // the labels of protocols other than remote write 1.0
	refusals       refusals

	samples                      batch.Samples // the columns only
	histograms                   int
	buckets                      int
	series                       int
	exemplars                    int
	metadataBytes, exemplarBytes int
	groups                       []group
	byProducer                   map[groupKey]int // index in groups
	stream                       batch.Stream     // of the series that are being added
	sender                       string           // of the latest group, kept so that the next need not copy it
	current                      *group           // of the latest series; the next is usually the same producer's
	// incomplete has the resources of which something was refused. Their batches must not pass for whole exports,
	// or the series that they lack would end.
	incomplete map[batch.Stream]bool
	streams    map[string]int // that each producer has asked for

	parser  labelParser
	relabel labels.Builder
	scratch batch.Batch // for encoding
	encoded []byte
}

type groupKey struct {
	producer string
	replica  batch.HAReplica
	stream   batch.Stream
}

// A group is one producer's part of a push, from one replica and stream.
type group struct {
	groupKey
	sender      string // the value of its replica label
	series      []series
	scopes      []string // of each of those, if they are from OTLP; see batch.ScopeLabel
	fingerprint uint64   // of the series' labels, in order

	metadata      []batch.Metadata
	described     map[string]bool
	metadataBytes int

	exemplars     []batch.Exemplar
	exemplarBytes int
}

type series struct {
	labels   []byte
	from, to int // in the push's columns
}

// seed keeps senders from choosing labels whose fingerprints collide.
var seed = maphash.MakeSeed()

func newPush() *push {
	return &push{byProducer: map[groupKey]int{}, incomplete: map[batch.Stream]bool{}, streams: map[string]int{}}
}

func (p *push) reset(label string, settings Settings) {
	p.Settings = settings
	p.replicaLengths = settings.ReplicaLabels.lengths()
	p.parser.drop = settings.ReplicaLabels
	p.label, p.arena, p.refusals, p.stream = label, p.arena[:0], refusals{}, 0
	p.samples.Reset()
	p.histograms, p.buckets, p.series, p.exemplars, p.groups, p.current = 0, 0, 0, 0, p.groups[:0], nil
	p.metadataBytes, p.exemplarBytes = 0, 0
	clear(p.byProducer)
	clear(p.incomplete)
	clear(p.streams)
}

// worthKeeping keeps one huge push from pinning its memory for good.
func (p *push) worthKeeping() bool { return cap(p.inflated)+cap(p.arena) <= 4<<20 }

func (p *push) addFloat(t int64, v float64) error {
	if len(p.samples.Times) == maxSamples {
		return errTooLarge
	}
	if n := len(p.samples.Times); n == cap(p.samples.Times) { // Left to append, they would leave five times their size in garbage.
		more := min(n, maxSamples-n)
		p.samples.Times, p.samples.Floats = append(make([]int64, 0, n+more), p.samples.Times...), append(make([]float64, 0, n+more), p.samples.Floats...)
	}
	p.samples.Append(t, v, nil)
	return nil
}

// addHistogram takes either kind of histogram, or refuses it if it is invalid.
func (p *push) addHistogram(labels []byte, t int64, h *histogram.Histogram, fh *histogram.FloatHistogram) error {
	if h != nil {
		p.buckets += len(h.PositiveSpans) + len(h.NegativeSpans) + len(h.PositiveBuckets) + len(h.NegativeBuckets) + len(h.CustomValues)
	} else {
		p.buckets += len(fh.PositiveSpans) + len(fh.NegativeSpans) + len(fh.PositiveBuckets) + len(fh.NegativeBuckets) + len(fh.CustomValues)
	}
	if p.histograms++; p.histograms > maxHistograms || p.buckets > maxBuckets || len(p.samples.Times) == maxSamples {
		return errTooLarge
	}
	fh, err := batch.Storable(h, fh)
	if err != nil {
		p.refusals.add("the histogram of %s at %d: %v", describe(labels), t, err)
		return nil
	}
	p.samples.Append(t, 0, fh)
	return nil
}

// addSeries gives the samples added since index from to a series.
func (p *push) addSeries(producer, replica, labels []byte, from int) error {
	to := len(p.samples.Times)
	if to == from {
		return nil
	}
	if p.series++; p.series > maxSeries || len(p.groups) > maxProducers {
		return errTooLarge
	}
	g := p.groupOf(producer, replica)
	g.series = append(g.series, series{labels, from, to})
	g.fingerprint = maphash.Comparable(seed, [2]uint64{g.fingerprint, maphash.Bytes(seed, labels)})
	return nil
}

// wantsExemplar counts one that is still encoded, and reports whether it is within the limits.
func (p *push) wantsExemplar(wire []byte) bool {
	p.exemplars++
	return p.exemplars <= maxExemplars && len(wire) <= maxExemplarBytes
}

// addExemplars takes those of a series that can be stored, as far as there is room. The others are no error,
// as in Prometheus: the sender would take that to mean that its samples were refused.
func (p *push) addExemplars(replica, wire []byte, all []exemplar.Exemplar) {
	if len(all) == 0 || p.exemplarBytes >= maxPushExemplarBytes {
		return
	}
	series, err := p.parser.parse(wire)
	if err != nil {
		return
	}
	g := p.groupOf([]byte(series.Get(p.label)), replica)
	for _, e := range all {
		if kept, ok := batch.NewExemplar(series, e); ok && g.exemplarBytes+kept.Bytes() <= batch.MaxExemplarBytes {
			g.exemplars, g.exemplarBytes = append(g.exemplars, kept), g.exemplarBytes+kept.Bytes()
			p.exemplarBytes += kept.Bytes()
		}
	}
}

func (p *push) groupOf(producer, sender []byte) *group {
	replica := batch.HAReplicaOf(sender)
	if p.current != nil && p.current.producer == string(producer) && p.current.replica == replica && p.current.stream == p.stream {
		return p.current
	}
	stream := p.stream
	i, ok := p.byProducer[groupKey{string(producer), replica, stream}]
	if !ok && stream != 0 {
		if p.streams[string(producer)]++; p.streams[string(producer)] > maxStreams {
			stream = 0
			i, ok = p.byProducer[groupKey{string(producer), replica, stream}]
		}
	}
	if !ok {
		i = len(p.groups)
		p.groups = slices.Grow(p.groups, 1)[:i+1]
		p.groups[i] = group{groupKey: groupKey{string(producer), replica, stream}, series: p.groups[i].series[:0]}
		p.byProducer[p.groups[i].groupKey] = i
		if p.sender != string(sender) {
			p.sender = string(sender)
		}
		p.groups[i].sender = p.sender
	}
	p.current = &p.groups[i]
	return p.current
}

// confine drops the producers that the sender may not write. Nothing may be added afterwards.
func (p *push) confine(sender access.Grant) {
	if sender.Has(access.Write) {
		return
	}
	kept := 0
	for i := range p.groups {
		g := &p.groups[i]
		if len(g.series)+len(g.exemplars) == 0 {
			g.producer = sender.Producer // Remote write 1.0 sends metadata for no producer in particular.
		}
		if err := sender.MayWrite(g.producer); err != nil {
			p.refusals.addMany(len(g.series), "%d series: %v", len(g.series), err)
			p.refusals.forbidden = true
			continue
		}
		p.groups[kept], p.groups[i] = p.groups[i], p.groups[kept] // Each keeps memory of its own, to be reused.
		kept++
	}
	p.groups = p.groups[:kept]
}

// describe records a group's first description of each metric family. Each group's batch gets a copy of a text
// that the push may hold only once, so the push as a whole has a bound too.
func (p *push) describe(g *group, m batch.Metadata) {
	if m.Metric == "" || p.metadataBytes >= maxPushMetadataBytes || g.metadataBytes >= maxMetadataBytes || g.described[m.Metric] {
		return
	}
	m, ok := m.Shortened()
	if !ok {
		return
	}
	if g.described == nil {
		g.described = map[string]bool{}
	}
	g.metadata, g.described[m.Metric] = append(g.metadata, m), true
	g.metadataBytes, p.metadataBytes = g.metadataBytes+m.Bytes(), p.metadataBytes+m.Bytes()
}
