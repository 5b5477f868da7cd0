package receive

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/wire/batch"
)

// The fields of remote write 2.0.
const (
	request2Symbol    = 4<<3 | nested
	request2Series    = 5<<3 | nested
	series2PackedRefs = 1<<3 | nested
	series2Ref        = 1<<3 | varint
	series2Histogram  = 3<<3 | nested
	series2Exemplar   = 4<<3 | nested
	series2Metadata   = 5<<3 | nested
)

// maxSymbols and maxRefs bound lists whose items take a byte or two on the wire.
const (
	maxSymbols      = 2_000_000
	maxRefs         = 20_000
	maxExemplarRefs = 32
)

var errBadSymbol = errors.New("a series refers to a symbol that is not in the table, or to half a label")

func reportWritten(header http.Header, saved counts) {
	header.Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(saved.floats))
	header.Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(saved.histograms))
	header.Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.Itoa(saved.exemplars))
}

type decoder2 struct {
	*push
	symbols []string
	refs    []uint64
}

func decodeRemoteWrite2(p *push, body []byte) error {
	if err := p.inflateSnappy(body); err != nil {
		return err
	}
	d := decoder2{push: p}
	for m := (message{rest: p.inflated}); m.next(); {
		if m.tag == request2Symbol {
			if d.symbols = append(d.symbols, string(m.bytes)); len(d.symbols) > maxSymbols {
				return errTooLarge
			}
		}
	}
	m := message{rest: p.inflated}
	for m.next() {
		if m.tag != request2Series {
			continue
		}
		if err := d.decodeSeries(m.bytes); errors.Is(err, errBadSymbol) {
			p.refusals.add("%v", err)
		} else {
			m.fail(err)
		}
	}
	return m.err
}

func (d *decoder2) decodeSeries(wire []byte) error {
	if err := d.decodeRefs(wire); err != nil {
		return err
	}
	start, from := len(d.arena), len(d.samples.Times)
	var producer, replica, metric string
	for i := 0; i < len(d.refs); i += 2 {
		name, value := d.symbols[d.refs[i]], d.symbols[d.refs[i+1]]
		// A few bytes of references can stand for any amount of text.
		if d.arena = appendLabel(d.arena, name, value); len(d.arena) > maxInflatedBytes {
			return errTooLarge
		}
		if name == d.label && value != "" {
			producer = value
		} else if d.ReplicaLabels.has(name) && value != "" {
			replica = value
		}
		if name == model.MetricNameLabel {
			metric = value
		}
	}
	labels := d.arena[start:]
	var meta writev2.Metadata
	var exemplars []exemplar.Exemplar
	m := message{rest: wire}
	for m.next() {
		switch m.tag {
		case seriesSample:
			m.fail(d.decodeSample(m.bytes))
		case series2Histogram:
			m.fail(d.decodeHistogram(labels, m.bytes))
		case series2Metadata:
			m.fail(meta.Unmarshal(m.bytes))
		case series2Exemplar:
			if e, ok := d.decodeExemplar(m.bytes); ok {
				exemplars = append(exemplars, e)
			}
		}
	}
	d.addExemplars([]byte(replica), labels, exemplars)
	if m.err != nil || len(d.samples.Times) == from {
		return m.err
	}
	if int(max(meta.HelpRef, meta.UnitRef)) >= len(d.symbols) {
		return errBadSymbol
	}
	if err := d.addSeries([]byte(producer), []byte(replica), labels, from); err != nil {
		return err
	}
	if meta.Type != 0 || meta.HelpRef != 0 || meta.UnitRef != 0 {
		kind := typeName(prompb.MetricMetadata_MetricType(meta.Type))
		d.describe(d.current, batch.Metadata{Metric: familyOf(metric, kind), Type: kind, Unit: d.symbols[meta.UnitRef], Help: d.symbols[meta.HelpRef]})
	}
	return nil
}

func (d *decoder2) decodeExemplar(wire []byte) (_ exemplar.Exemplar, ok bool) {
	var e writev2.Exemplar
	// A few bytes of references can stand for any amount of text.
	long := func(ref uint32) bool { return int(ref) >= len(d.symbols) || len(d.symbols[ref]) > maxExemplarBytes/2 }
	if !d.wantsExemplar(wire) || e.Unmarshal(wire) != nil || len(e.LabelsRefs) > maxExemplarRefs || slices.ContainsFunc(e.LabelsRefs, long) {
		return exemplar.Exemplar{}, false
	}
	decoded, err := e.ToExemplar(&d.parser.builder, d.symbols)
	return decoded, err == nil && decoded.Labels.ByteSize() <= maxExemplarBytes
}

// decodeRefs sets refs to a series' references: a name and a value for each label, all in the table.
func (d *decoder2) decodeRefs(wire []byte) error {
	d.refs = d.refs[:0]
	m := message{rest: wire}
	for m.next() && len(d.refs) <= maxRefs {
		switch m.tag {
		case series2Ref:
			d.refs = append(d.refs, m.scalar)
		case series2PackedRefs:
			for packed := m.bytes; len(packed) > 0 && len(d.refs) <= maxRefs; {
				ref, n := protowire.ConsumeVarint(packed)
				if n < 0 {
					return protowire.ParseError(n)
				}
				d.refs, packed = append(d.refs, ref), packed[n:]
			}
		}
	}
	switch {
	case m.err != nil:
		return m.err
	case len(d.refs) > maxRefs:
		return errTooLarge
	case len(d.refs)%2 != 0 || len(d.refs) > 0 && slices.Max(d.refs) >= uint64(len(d.symbols)):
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
