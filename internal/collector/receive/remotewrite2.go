package receive

import (
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/collector/inflate"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// The fields of remote write 2.0.
const (
	request2Symbol    = 4<<3 | codec.Nested
	request2Series    = 5<<3 | codec.Nested
	series2PackedRefs = 1<<3 | codec.Nested
	series2Ref        = 1<<3 | codec.Varint
	series2Histogram  = 3<<3 | codec.Nested
	series2Exemplar   = 4<<3 | codec.Nested
	series2Metadata   = 5<<3 | codec.Nested
)

// maxSymbols and maxRefs bound lists whose items take a byte or two on the wire.
const (
	maxSymbols      = 2_000_000
	maxRefs         = 20_000
	maxExemplarRefs = 32
)

// leastLabelBytes is what a label takes in remote write 1.0 besides its name and value.
const leastLabelBytes = 6

var errBadSymbol = errors.New("a series refers to a symbol that is not in the table, or to half a label")

func reportWritten(header http.Header, saved counts) {
	header.Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(saved.floats))
	header.Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(saved.histograms))
	header.Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.Itoa(saved.exemplars))
}

// A decoder2 hashes each symbol once, and a series by its symbols' hashes. As a dialect, it takes a series' wire to be its packed references.
type decoder2 struct {
	p          *push
	symbols    []string
	traits     []symbolTraits // of each of those
	metadata   []metadataRefs // by series.about
	refs       []uint32       // of one series
	labelBytes int            // that all series' labels would take, if they were written out
}

type symbolTraits struct {
	hash uint64
	role labelRole // as the name of a label
}

type labelRole uint8

const (
	namesProducer labelRole = 1 << iota
	namesReplica
	namesMetric
)

func (d *decoder2) roleOf(name []byte) (role labelRole) {
	if string(name) == d.p.label {
		role = namesProducer
	} else if d.p.ReplicaLabels.has(name) {
		role = namesReplica
	}
	if string(name) == model.MetricNameLabel {
		role |= namesMetric
	}
	return role
}

// readSymbols copies them into one string, since metadata may keep some.
func (d *decoder2) readSymbols() error {
	var all strings.Builder
	m := codec.Message{Rest: d.p.inflated}
	for m.Next() {
		if m.Tag != request2Symbol {
			continue
		}
		if len(d.symbols) == maxSymbols {
			return errTooLarge
		}
		all.Grow(len(m.Bytes))
		all.Write(m.Bytes)
		d.symbols = append(doubled(d.symbols), all.String()[all.Len()-len(m.Bytes):])
		d.traits = append(doubled(d.traits), symbolTraits{maphash.Bytes(seed, m.Bytes), d.roleOf(m.Bytes)})
	}
	return m.Err
}

// doubled makes room for one more. Left to append, a long list would leave five times its size in garbage.
func doubled[T any](list []T) []T {
	if len(list) < cap(list) {
		return list
	}
	return append(make([]T, 0, max(2*len(list), 64)), list...)
}

func decodeRemoteWrite2(p *push, body []byte) error {
	if err := p.inflate(inflate.Snappy, body); err != nil {
		return err
	}
	d := &p.version2
	*d = decoder2{p: p, symbols: d.symbols[:0], traits: d.traits[:0], metadata: d.metadata[:0], refs: d.refs}
	p.dialect = d
	if err := d.readSymbols(); err != nil {
		return err
	}
	m := codec.Message{Rest: p.inflated}
	for m.Next() {
		if m.Tag != request2Series {
			continue
		}
		if err := d.decodeSeries(m.Bytes); errors.Is(err, errBadSymbol) {
			p.refusals.add("%v", err)
		} else {
			m.Fail(err)
		}
	}
	return m.Err
}

func (d *decoder2) decodeSeries(wire []byte) error {
	p := d.p
	packed, err := d.packedRefs(wire)
	if err != nil {
		return err
	}
	if err := d.unpack(packed); err != nil {
		return err
	}
	from := len(p.samples.Times)
	var hash uint64
	var producer, replica, metric string
	for i := 0; i < len(d.refs); i += 2 {
		name := d.refs[i]
		value := d.refs[i+1]
		hash = fold(hash, fold(d.traits[name].hash, d.traits[value].hash))
		d.labelBytes += leastLabelBytes + len(d.symbols[name]) + len(d.symbols[value])
		role := d.traits[name].role
		text := d.symbols[value]
		if role == 0 || text == "" {
			continue
		}
		if role&namesProducer != 0 {
			producer = text
		}
		if role&namesReplica != 0 {
			replica = batch.JoinReplicas(replica, text)
		}
		if role&namesMetric != 0 {
			metric = text
		}
	}
	if d.labelBytes > maxInflatedBytes { // A few bytes of references can stand for any amount of text.
		return errTooLarge
	}
	var meta writev2.Metadata
	var exemplars []exemplar.Exemplar
	m := codec.Message{Rest: wire}
	for m.Next() {
		switch m.Tag {
		case seriesSample:
			m.Fail(p.decodeSample(m.Bytes))
		case series2Histogram:
			m.Fail(p.decodeHistogram(packed, m.Bytes))
		case series2Metadata:
			m.Fail(meta.Unmarshal(m.Bytes))
		case series2Exemplar:
			if e, ok := d.decodeExemplar(m.Bytes); ok {
				exemplars = append(exemplars, e)
			}
		}
	}
	if len(exemplars) > 0 {
		p.addExemplars([]byte(replica), d.writeOut(packed), exemplars)
	}
	if m.Err != nil || len(p.samples.Times) == from {
		return m.Err
	}
	if int(max(meta.HelpRef, meta.UnitRef)) >= len(d.symbols) {
		return errBadSymbol
	}
	about := d.number(metadataRefs{meta.Type, meta.HelpRef, meta.UnitRef})
	hash = fold(fold(hash+uint64(meta.Type), d.traits[meta.HelpRef].hash), d.traits[meta.UnitRef].hash)
	return p.addSeries(p.pieceOf([]byte(producer), []byte(replica)), packed, hash, from, len(p.samples.Times), about, metric == "up")
}

type metadataRefs struct {
	kind       writev2.Metadata_MetricType
	help, unit uint32
}

func (d *decoder2) number(m metadataRefs) int32 {
	if len(d.metadata) == 0 || d.metadata[len(d.metadata)-1] != m {
		d.metadata = append(d.metadata, m)
	}
	return int32(len(d.metadata) - 1)
}

func (d *decoder2) labelsOf(s *series) []byte { return d.writeOut(s.wire) }

func (d *decoder2) writeOut(packed []byte) []byte {
	_ = d.unpack(packed) // It has succeeded before.
	labels := d.p.arena[:0]
	for i := 0; i < len(d.refs); i += 2 {
		labels = appendLabel(labels, d.symbols[d.refs[i]], d.symbols[d.refs[i+1]])
	}
	d.p.arena = labels
	return labels
}

func (*decoder2) scopeOf(*series) string { return "" }

func (d *decoder2) metadataOf(s *series) batch.Metadata {
	m := d.metadata[s.about]
	if m == (metadataRefs{}) {
		return batch.Metadata{}
	}
	_ = d.unpack(s.wire) // It has succeeded before.
	var metric string
	for i := 0; i < len(d.refs); i += 2 {
		if d.traits[d.refs[i]].role&namesMetric != 0 {
			metric = d.symbols[d.refs[i+1]]
		}
	}
	kind := typeName(prompb.MetricMetadata_MetricType(m.kind))
	return batch.Metadata{Metric: familyOf(metric, kind), Type: kind, Unit: d.symbols[m.unit], Help: d.symbols[m.help]}
}

func (d *decoder2) decodeExemplar(wire []byte) (_ exemplar.Exemplar, ok bool) {
	var e writev2.Exemplar
	// A few bytes of references can stand for any amount of text.
	long := func(ref uint32) bool { return int(ref) >= len(d.symbols) || len(d.symbols[ref]) > maxExemplarBytes/2 }
	if !d.p.wantsExemplar(wire) || e.Unmarshal(wire) != nil || len(e.LabelsRefs) > maxExemplarRefs || slices.ContainsFunc(e.LabelsRefs, long) {
		return exemplar.Exemplar{}, false
	}
	decoded, err := e.ToExemplar(&d.p.parser.builder, d.symbols)
	return decoded, err == nil && decoded.Labels.ByteSize() <= maxExemplarBytes
}

// packedRefs returns a series' references as one list of varints. They nearly always come so, but may be in any number of fields.
func (d *decoder2) packedRefs(wire []byte) (packed []byte, _ error) {
	m := codec.Message{Rest: wire}
	for m.Next() {
		switch {
		case len(packed) > maxRefs*binary.MaxVarintLen64:
			return nil, errTooLarge
		case m.Tag == series2PackedRefs && packed == nil:
			packed = slices.Clip(m.Bytes)
		case m.Tag == series2PackedRefs:
			packed = append(packed, m.Bytes...)
		case m.Tag == series2Ref:
			packed = protowire.AppendVarint(packed, m.Scalar)
		}
		if len(packed) > 0 && packed[len(packed)-1] >= 0x80 {
			return nil, io.ErrUnexpectedEOF
		}
	}
	return packed, m.Err
}

// unpack sets refs to a series' references: a name and a value for each label, all in the table.
func (d *decoder2) unpack(packed []byte) error {
	refs := d.refs[:0]
	var highest uint64
	for len(packed) > 0 {
		ref := uint64(packed[0])
		n := 1
		if ref >= 0x80 {
			ref, n = protowire.ConsumeVarint(packed)
			if n < 0 {
				return protowire.ParseError(n)
			}
		}
		if len(refs) == maxRefs {
			return errTooLarge
		}
		refs = append(refs, uint32(ref))
		highest = max(highest, ref)
		packed = packed[n:]
	}
	d.refs = refs
	if len(refs)%2 != 0 || len(refs) > 0 && highest >= uint64(len(d.symbols)) {
		return errBadSymbol
	}
	return nil
}

// familyOf names the metric family that a series of the given type belongs to.
func familyOf(metric, kind string) string {
	switch model.MetricType(kind) {
	case model.MetricTypeHistogram, model.MetricTypeGaugeHistogram, model.MetricTypeSummary:
		for _, suffix := range []string{"_bucket", "_count", "_sum"} {
			if family, ok := strings.CutSuffix(metric, suffix); ok {
				return family
			}
		}
	}
	return metric
}
