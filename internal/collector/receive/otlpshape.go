package receive

import (
	"bytes"
	"errors"
)

// OTLP's unmarshallers take any shape on trust: two bytes on the wire can become hundreds in memory,
// and values nest without end. So a push is measured first.
const (
	maxOTLPMessages = 600_000
	maxOTLPPoints   = 80_000 // and metrics; translating one costs far more than unmarshalling it
	maxOTLPDepth    = 100
	// maxOTLPAttributes is for a point or a resource, whose translation takes time by their square. No series has as many labels.
	maxOTLPAttributes = 512
)

// An otlpKind is a type of OTLP message.
type otlpKind uint8

const (
	otlpLeaf otlpKind = iota // has no messages in it
	otlpRequest
	otlpResourceMetrics
	otlpResource
	otlpScopeMetrics
	otlpScope
	otlpMetric
	otlpNumbers
	otlpNumberPoint
	otlpHistogram
	otlpHistogramPoint
	otlpExponential
	otlpExponentialPoint
	otlpSummary
	otlpSummaryPoint
	otlpExemplar
	otlpAttribute
	otlpValue
	otlpArray
	otlpMap
)

// otlpFields gives, by number, the fields of each kind that are messages.
var otlpFields = [...]map[uint64]otlpKind{
	otlpRequest:          {1: otlpResourceMetrics},
	otlpResourceMetrics:  {1: otlpResource, 2: otlpScopeMetrics, 1000: otlpScopeMetrics},
	otlpResource:         {1: otlpAttribute, 3: otlpLeaf},
	otlpScopeMetrics:     {1: otlpScope, 2: otlpMetric},
	otlpScope:            {3: otlpAttribute},
	otlpMetric:           {5: otlpNumbers, 7: otlpNumbers, 9: otlpHistogram, 10: otlpExponential, 11: otlpSummary, 12: otlpAttribute},
	otlpNumbers:          {1: otlpNumberPoint},
	otlpNumberPoint:      {5: otlpExemplar, 7: otlpAttribute},
	otlpHistogram:        {1: otlpHistogramPoint},
	otlpHistogramPoint:   {8: otlpExemplar, 9: otlpAttribute},
	otlpExponential:      {1: otlpExponentialPoint},
	otlpExponentialPoint: {1: otlpAttribute, 8: otlpLeaf, 9: otlpLeaf, 11: otlpExemplar},
	otlpSummary:          {1: otlpSummaryPoint},
	otlpSummaryPoint:     {6: otlpLeaf, 7: otlpAttribute},
	otlpExemplar:         {7: otlpAttribute},
	otlpAttribute:        {2: otlpValue},
	otlpValue:            {5: otlpArray, 6: otlpMap},
	otlpArray:            {1: otlpValue},
	otlpMap:              {1: otlpAttribute},
}

func measureProto(wire []byte) error {
	const attributesPerMessage = 4 // in the memory that they take
	weight := 0
	var walk func(wire []byte, kind otlpKind, depth int) error
	walk = func(wire []byte, kind otlpKind, depth int) error {
		if kind == otlpAttribute || kind == otlpValue {
			weight++
		} else {
			weight += attributesPerMessage
		}
		if weight > attributesPerMessage*maxOTLPMessages || depth > maxOTLPDepth {
			return errTooLarge
		}
		m := message{rest: wire}
		for m.next() {
			if inner, ok := otlpFields[kind][m.tag>>3]; ok && m.tag&7 == nested {
				m.fail(walk(m.bytes, inner, depth+1))
			}
		}
		return m.err
	}
	return walk(wire, otlpRequest, 0)
}

// measureJSON leaves the syntax to the unmarshaller. A null can stand for a message too.
func measureJSON(text []byte) error {
	messages, depth, quoted := 0, 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == 'n' && depth == 0:
			return checkEnd(text[min(i+len("null"), len(text)):])
		case c == 'n':
			messages++
		case c == '{' || c == '[':
			messages, depth = messages+1, depth+1
		case c == '}' || c == ']':
			depth = max(0, depth-1)
			if depth == 0 { // The unmarshaller stops here.
				return checkEnd(text[i+1:])
			}
		}
		if messages > maxOTLPMessages || depth > maxOTLPDepth {
			return errTooLarge
		}
	}
	return nil
}

func checkEnd(rest []byte) error {
	if len(bytes.TrimSpace(rest)) > 0 {
		return errors.New("there is text after the export; send each in a request of its own")
	}
	return nil
}
