package receive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math"
	"mime"
	"net/http"
	"strings"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/collector/inflate"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

var (
	remoteWrite1 = protocol{decode: decodeRemoteWrite1}
	remoteWrite2 = protocol{decode: decodeRemoteWrite2, report: reportWritten, countsExemplars: true}
)

// remoteWrite picks the version. Senders of 1.0 often leave the headers out.
func remoteWrite(header http.Header) (protocol, error) {
	if encoding := header.Get("Content-Encoding"); encoding != "" && encoding != "snappy" {
		return protocol{}, errorf(http.StatusUnsupportedMediaType, "remote write is compressed with snappy, not %q", encoding)
	}
	contentType := header.Get("Content-Type")
	if contentType == "" || contentType == protobufType {
		return remoteWrite1, nil
	}
	if media, params, err := mime.ParseMediaType(contentType); err == nil && media == protobufType {
		switch params["proto"] {
		case "", "prometheus.WriteRequest":
			return remoteWrite1, nil
		case "io.prometheus.write.v2.Request":
			return remoteWrite2, nil
		}
	}
	return protocol{}, errorf(http.StatusUnsupportedMediaType, "content type %q is not that of remote write 1.0 or 2.0", contentType)
}

// The fields of remote write 1.0. Samples and histograms are the same in 2.0.
const (
	request1Series   = 1<<3 | codec.Nested
	request1Metadata = 3<<3 | codec.Nested
	seriesSample     = 2<<3 | codec.Nested
	series1Exemplar  = 3<<3 | codec.Nested
	series1Histogram = 4<<3 | codec.Nested
	sampleValue      = 1<<3 | codec.Fixed64
	sampleTime       = 2<<3 | codec.Varint
)

// dialect1 has the labels as they came.
type dialect1 struct{}

func (dialect1) labelsOf(s *series) []byte         { return s.wire }
func (dialect1) scopeOf(*series) string            { return "" }
func (dialect1) metadataOf(*series) batch.Metadata { return batch.Metadata{} }

func decodeRemoteWrite1(p *push, body []byte) error {
	p.dialect = dialect1{}
	if err := p.inflate(inflate.Snappy, body); err != nil {
		return err
	}
	pause := p.skimPauses.of(p.origin)
	if *pause > 0 {
		*pause--
		return p.decodeRequest1(false)
	}
	err := p.decodeRequest1(true)
	if err == nil {
		err = p.checkGuesses()
	}
	if !errors.Is(err, errWrongGuess) {
		return err
	}
	*pause = pushesInPause
	p.reset(p.label, p.Settings)
	return p.decodeRequest1(false)
}

func (p *push) decodeRequest1(skim bool) error {
	m := codec.Message{Rest: p.inflated}
	for m.Next() {
		if skim && m.Tag == request1Series {
			skimmed, err := p.skimSeries(m.Bytes)
			if err != nil {
				return err
			} else if skimmed {
				continue
			}
		}
		m.Fail(p.endRun())
		switch m.Tag {
		case request1Series:
			m.Fail(p.decodeSeries1(m.Bytes))
		case request1Metadata:
			m.Fail(p.decodeMetadata1(m.Bytes))
		}
	}
	return cmp.Or(m.Err, p.endRun())
}

func (p *push) decodeSeries1(wire []byte) error {
	o, skipped := p.skipLabels(wire)
	labels := wire[:skipped] // It reaches to the end of the last label, which samples normally follow.
	from := len(p.samples.Times)
	var (
		exemplars []exemplar.Exemplar
		mixed     bool // there are other fields among the labels
	)
	m := codec.Message{Rest: wire[skipped:]}
	for start := skipped; m.Next(); start = len(wire) - len(m.Rest) {
		switch m.Tag {
		case seriesLabel:
			mixed = mixed || start > len(labels)
			labels = wire[:len(wire)-len(m.Rest)]
			m.Fail(p.readLabel(m.Bytes, &o))
		case seriesSample:
			m.Fail(p.decodeSample(m.Bytes))
		case series1Histogram:
			m.Fail(p.decodeHistogram(labels, m.Bytes))
		case series1Exemplar:
			if p.wantsExemplar(m.Bytes) {
				var e prompb.Exemplar
				m.Fail(e.Unmarshal(m.Bytes))
				exemplars = append(exemplars, e.ToExemplar(&p.parser.builder, nil))
			}
		}
	}
	if m.Err != nil {
		return m.Err
	}
	p.addExemplars(o.replica, labels, exemplars)
	if from == len(p.samples.Times) {
		return nil
	}
	hash := maphash.Bytes(seed, labels)
	if mixed { // Once it was known, skimming would overlook those.
		hash = fold(0, hash)
	}
	return p.addSeries(p.pieceOf(o.producer, o.replica), labels, hash, from, len(p.samples.Times), 0, isUp(labels))
}

func (p *push) readLabel(wire []byte, o *owner) error {
	name, value, err := splitLabel(wire)
	if string(name) == p.label && len(value) > 0 {
		o.producer = value
	} else if p.ReplicaLabels.has(name) && len(value) > 0 {
		o.replica = batch.JoinReplicas(o.replica, value)
	}
	return err
}

// skipLabels passes over the labels at the start of a series that have a short name and then a short value.
// Nearly all do.
func (p *push) skipLabels(wire []byte) (o owner, length int) {
	for {
		nameEnd, end, ok := shortLabelAt(wire, length)
		if !ok {
			break
		}
		if p.wanted.mayHave(wire[length+4], nameEnd-length-4) {
			if name := wire[length+4 : nameEnd]; string(name) == p.label {
				o.producer = wire[nameEnd+2 : end]
			} else if p.ReplicaLabels.has(name) {
				o.replica = batch.JoinReplicas(o.replica, wire[nameEnd+2:end])
			}
		}
		length = end
	}
	return o, length
}

// A nameFilter passes over nearly every label that is not wanted, by its first byte and its length.
type nameFilter [32]uint64

func (f *nameFilter) add(names ...string) {
	for _, name := range names {
		if name != "" {
			f[name[0]%32] |= 1 << (len(name) & 63)
		}
	}
}

func (f *nameFilter) mayHave(first byte, length int) bool { return f[first%32]>>(length&63)&1 != 0 }

func (p *push) decodeSample(wire []byte) error {
	if len(wire) > 10 && wire[0] == byte(sampleValue) && wire[9] == byte(sampleTime) { // Nearly always.
		if t, n := protowire.ConsumeVarint(wire[10:]); 10+n == len(wire) {
			return p.addFloat(int64(t), math.Float64frombits(binary.LittleEndian.Uint64(wire[1:])))
		}
	}
	var t, bits uint64
	m := codec.Message{Rest: wire}
	for m.Next() {
		switch m.Tag {
		case sampleValue:
			bits = m.Scalar
		case sampleTime:
			t = m.Scalar
		}
	}
	if m.Err != nil {
		return m.Err
	}
	return p.addFloat(int64(t), math.Float64frombits(bits))
}

func (p *push) decodeHistogram(owner, wire []byte) error {
	if len(wire) > maxHistogramBytes {
		return errTooLarge
	}
	h := &p.histogram // Converting it copies its deltas, and so they need leave no garbage.
	*h = prompb.Histogram{PositiveDeltas: h.PositiveDeltas[:0], NegativeDeltas: h.NegativeDeltas[:0]}
	if err := h.Unmarshal(wire); err != nil {
		return err
	}
	if h.IsFloatHistogram() {
		return p.addHistogram(owner, h.Timestamp, nil, h.ToFloatHistogram())
	}
	return p.addHistogram(owner, h.Timestamp, h.ToIntHistogram(), nil)
}

// decodeMetadata1 files metadata under the producer "", since 1.0 sends it apart from any series.
func (p *push) decodeMetadata1(wire []byte) error {
	var m prompb.MetricMetadata
	if err := m.Unmarshal(wire); err != nil {
		return err
	}
	p.describer.add(p.pieceOf(nil, nil), batch.Metadata{Metric: m.MetricFamilyName, Type: typeName(m.Type), Unit: m.Unit, Help: m.Help})
	return nil
}

// typeName serves both versions, which number the types alike.
func typeName(t prompb.MetricMetadata_MetricType) string {
	if name, ok := prompb.MetricMetadata_MetricType_name[int32(t)]; ok {
		return strings.ToLower(name)
	}
	return "unknown"
}
