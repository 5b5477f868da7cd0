package otlpwire

import (
	"bytes"
	"errors"

	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/internal/wire/codec"
)

// OTLP's unmarshallers take any shape on trust: two bytes on the wire can become hundreds in memory,
// and values nest without end. So a push is measured first.
const (
	MaxMessages = 600_000
	MaxPoints   = 80_000    // and metrics; translating one costs far more than unmarshalling it
	MaxBuckets  = 4_000_000 // of exponential histograms, each of which may be one byte on the wire
	maxDepth    = 100
	// AlwaysLight is a size up to which an export in protobuf cannot have too many messages.
	AlwaysLight = MaxMessages
)

// ErrTooLarge means that an export has too many messages or buckets, or nests them too deeply.
var ErrTooLarge = errors.New("the export is too large to unmarshal")

// What a message and a bucket take once they are unmarshalled, about.
const messageBytes, bucketBytes = 160, 10

// UnmarshalProto measures an export first, and tells charge how many bytes it will take.
func UnmarshalProto(wire []byte, charge func(bytes int)) (pmetric.Metrics, error) {
	size, err := MeasureProto(wire)
	if err != nil {
		return pmetric.Metrics{}, err
	}
	charge(size)
	return (&pmetric.ProtoUnmarshaler{}).UnmarshalMetrics(wire)
}

// UnmarshalJSON is UnmarshalProto for JSON.
func UnmarshalJSON(text []byte, charge func(bytes int)) (pmetric.Metrics, error) {
	size, err := measureJSON(text)
	if err != nil {
		return pmetric.Metrics{}, err
	}
	charge(size)
	return (&pmetric.JSONUnmarshaler{}).UnmarshalMetrics(withReadableValues(text))
}

// A messageKind is a type of OTLP message.
type messageKind uint8

const (
	noMessage messageKind = iota
	leafKind              // has no messages in it
	requestKind
	resourceMetricsKind
	resourceKind
	scopeMetricsKind
	scopeKind
	metricKind
	numbersKind
	numberPointKind
	histogramKind
	histogramPointKind
	exponentialKind
	exponentialPointKind
	bucketsKind
	summaryKind
	summaryPointKind
	exemplarKind
	attributeKind
	valueKind
	arrayKind
	mapKind
)

// fieldsOf gives, by number, the fields of each kind that are messages.
var fieldsOf = [...][]messageKind{
	requestKind:          {1: resourceMetricsKind},
	resourceMetricsKind:  {1: resourceKind, 2: scopeMetricsKind, 1000: scopeMetricsKind},
	resourceKind:         {1: attributeKind, 3: leafKind},
	scopeMetricsKind:     {1: scopeKind, 2: metricKind},
	scopeKind:            {3: attributeKind},
	metricKind:           {5: numbersKind, 7: numbersKind, 9: histogramKind, 10: exponentialKind, 11: summaryKind, 12: attributeKind},
	numbersKind:          {1: numberPointKind},
	numberPointKind:      {5: exemplarKind, 7: attributeKind},
	histogramKind:        {1: histogramPointKind},
	histogramPointKind:   {8: exemplarKind, 9: attributeKind},
	exponentialKind:      {1: exponentialPointKind},
	exponentialPointKind: {1: attributeKind, 8: bucketsKind, 9: bucketsKind, 11: exemplarKind},
	summaryKind:          {1: summaryPointKind},
	summaryPointKind:     {6: leafKind, 7: attributeKind},
	exemplarKind:         {7: attributeKind},
	attributeKind:        {2: valueKind},
	valueKind:            {5: arrayKind, 6: mapKind},
	arrayKind:            {1: valueKind},
	mapKind:              {1: attributeKind},
}

// MeasureProto returns the bytes that an export takes unmarshalled. It fails for one that is too large, or is not protobuf.
func MeasureProto(wire []byte) (size int, _ error) {
	const attributesPerMessage = 4 // in the memory that they take
	weight, buckets := 0, 0
	var walk func(wire []byte, kind messageKind, depth int) error
	walk = func(wire []byte, kind messageKind, depth int) error {
		if kind == attributeKind || kind == valueKind {
			weight++
		} else {
			weight += attributesPerMessage
		}
		if weight > attributesPerMessage*MaxMessages || depth > maxDepth {
			return ErrTooLarge
		}
		m := codec.Message{Rest: wire}
		for m.Next() {
			fields := fieldsOf[kind]
			number := m.Tag >> 3
			if kind == bucketsKind && number == 2 {
				if buckets += countVarints(&m); buckets > MaxBuckets {
					return ErrTooLarge
				}
			} else if m.Tag&7 == codec.Nested && number < uint64(len(fields)) && fields[number] != noMessage {
				m.Fail(walk(m.Bytes, fields[number], depth+1))
			}
		}
		return m.Err
	}
	err := walk(wire, requestKind, 0)
	return len(wire) + weight*messageBytes/attributesPerMessage + buckets*bucketBytes, err
}

// countVarints counts those in the current field, which may be packed.
func countVarints(m *codec.Message) (n int) {
	if m.Tag&7 != codec.Nested {
		return 1
	}
	for _, b := range m.Bytes {
		if b < 0x80 {
			n++
		}
	}
	return n
}

// measureJSON leaves the syntax to the unmarshaller. A null can stand for a message too, and any comma for a bucket.
func measureJSON(text []byte) (int, error) {
	messages, buckets := 0, 0
	size := func() int { return len(text) + messages*messageBytes + buckets*bucketBytes }
	depth := 0
	quoted := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == 'n' && depth == 0:
			return 0, checkEnd(text[min(i+len("null"), len(text)):])
		case c == ',':
			buckets++
		case c == 'n':
			messages++
		case c == '{' || c == '[':
			messages++
			depth++
		case c == '}' || c == ']':
			depth = max(0, depth-1)
			if depth == 0 { // The unmarshaller stops here.
				return size(), checkEnd(text[i+1:])
			}
		}
		if messages > MaxMessages || buckets > MaxBuckets || depth > maxDepth {
			return 0, ErrTooLarge
		}
	}
	return size(), nil
}

func checkEnd(rest []byte) error {
	if len(bytes.TrimSpace(rest)) > 0 {
		return errors.New("there is text after the export; send each in a request of its own")
	}
	return nil
}
