package receive

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"

	"vouch/internal/wire/batch"
)

// outgoing is the batches that a push has become. It shares no memory with the push.
type outgoing struct {
	intervals *jobIntervals
	refusals
	encoded [][]byte
	batches []pending
	bytes   int
	newest  int64 // the time of its newest sample
}

// pending is what the verdict on a batch has to be matched with.
type pending struct {
	producer string
	counts
	byDigest bool

	// Once the batch is saved, teaches may stand for labels with this fingerprint, unless it is zero.
	teaches     batch.Digest
	fingerprint uint64
}

// addByDigest adds a group whose labels are known to be fit for a batch as they are, if one batch holds it.
func (o *outgoing) addByDigest(p *push, g *group, digest batch.Digest) bool {
	b := p.newBatch(g)
	b.Samples.Digest = digest
	for i := range g.series {
		p.copySeries(&b.Samples, g.series[i:i+1])
	}
	return o.add(p, b, pending{byDigest: true})
}

// addWithSeriesList checks a group's labels, and adds its valid series in as many batches as they need.
func (o *outgoing) addWithSeriesList(p *push, g *group) {
	b := p.newBatch(g)
	var (
		seriesList batch.SeriesList
		distinct   [][]series // Prometheus repeats a series for each of its samples
		index      = make(map[string]int, len(g.series))
	)
	for i, s := range g.series {
		set, err := p.parser.parse(s.labels)
		if err != nil {
			o.refusals.add("%s: %v", describe(s.labels), err)
			b.Partial = true // It is no whole export without that series.
			continue
		}
		if len(seriesList) == 0 && g.stream == 0 { // Only a batch that has labels can be a new target's.
			b.Interval = uint32(min(o.intervals.of(set.Get(model.JobLabel)), math.MaxUint32))
		}
		if g.scopes != nil {
			p.relabel.Reset(set)
			set = p.relabel.Set(batch.ScopeLabel, g.scopes[i]).Labels()
		}
		start := len(seriesList)
		seriesList = seriesList.Append(set)
		if j, ok := index[string(seriesList[start:])]; ok {
			seriesList, distinct[j] = seriesList[:start], append(distinct[j], s)
			continue
		}
		index[string(seriesList[start:])] = len(distinct)
		distinct = append(distinct, g.series[i:i+1:i+1])
	}
	if len(distinct) == 0 && len(g.series) > 0 {
		return
	}
	for _, parts := range distinct {
		p.copySeries(&b.Samples, parts)
	}
	b.Samples.SeriesList, b.Samples.Digest = seriesList, seriesList.Digest()
	var note pending
	if len(distinct) == len(g.series) {
		note = pending{teaches: b.Samples.Digest, fingerprint: g.fingerprint}
	}
	if !o.add(p, b, note) {
		o.addInHalves(p, b)
	}
}

func (o *outgoing) addInHalves(p *push, b *batch.Batch) {
	if len(b.Samples.Times) < 2 {
		o.refusals.add("a sample of producer %.200q: it is larger than %d bytes", b.Producer, batch.MaxBytes)
		return
	}
	b.Partial = true // Neither half is a whole export.
	first, second := *b, *b
	first.Samples, second.Samples = b.Samples.Halves()
	second.Metadata, second.Exemplars = nil, nil
	for _, half := range []*batch.Batch{&first, &second} {
		if !o.add(p, half, pending{}) {
			o.addInHalves(p, half)
		}
	}
}

// add reports false, and adds nothing, if the batch is too large.
func (o *outgoing) add(p *push, b *batch.Batch, note pending) bool {
	if p.encoded = b.AppendTo(p.encoded[:0]); len(p.encoded) > batch.MaxBytes {
		return false
	}
	for _, h := range b.Samples.Histograms {
		if h != nil {
			note.histograms++
		}
	}
	note.producer, note.floats, note.exemplars = b.Producer, len(b.Samples.Times)-note.histograms, len(b.Exemplars)
	o.encoded, o.batches = append(o.encoded, slices.Clone(p.encoded)), append(o.batches, note)
	o.bytes += len(p.encoded)
	return true
}

func (p *push) newBatch(g *group) *batch.Batch {
	b := &p.scratch
	b.Producer, b.Kind, b.HAReplica, b.Stream, b.Metadata, b.Exemplars = g.producer, batch.Push, g.replica, g.stream, g.metadata, g.exemplars
	b.Sender = g.sender
	b.Origin = p.origin.hash
	b.Machine = 0
	if batch.IsLoopback(g.producer) {
		b.Machine = p.origin.machine
	}
	b.Interval = 0
	b.Partial = p.incomplete[g.stream]
	b.Samples.Reset()
	return b
}

// copySeries adds the samples of parts to dst as one series.
func (p *push) copySeries(dst *batch.Samples, parts []series) {
	for _, s := range parts {
		for i := s.from; i < s.to; i++ {
			var h *histogram.FloatHistogram
			if p.samples.Histograms != nil {
				h = p.samples.Histograms[i]
			}
			dst.Append(p.samples.Times[i], p.samples.Floats[i], h)
		}
	}
	dst.Ends = append(dst.Ends, uint32(len(dst.Times)))
}
