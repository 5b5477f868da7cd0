package receive

import "google.golang.org/protobuf/encoding/protowire"

// A message walks the fields of a protobuf message without allocating.
type message struct {
	rest []byte
	err  error

	// The current field.
	tag    uint64
	bytes  []byte
	scalar uint64
}

// A tag is a field's number, shifted left by 3, with its wire type.
const (
	varint  = uint64(protowire.VarintType)
	fixed64 = uint64(protowire.Fixed64Type)
	nested  = uint64(protowire.BytesType) // also strings and packed lists
)

// next moves to the next field. It reports false at the end, or when it sets err.
func (m *message) next() bool {
	b := m.rest
	if len(b) == 0 {
		return false
	}
	// Nearly every field of a push is a label or a part of one: a one-byte tag and a one-byte length.
	if len(b) >= 2 && b[0]&0x87 == byte(nested) && b[1] < 0x80 && int(b[1])+2 <= len(b) {
		end := int(b[1]) + 2
		m.tag, m.bytes, m.rest = uint64(b[0]), b[2:end], b[end:]
		return true
	}
	if len(b) >= 3 && b[0]&0x87 == byte(nested) && b[1] >= 0x80 && b[2] < 0x80 { // Most of the rest are series, with a length of two bytes.
		if end := 3 + int(b[1]&0x7f) + int(b[2])<<7; end <= len(b) {
			m.tag, m.bytes, m.rest = uint64(b[0]), b[3:end], b[end:]
			return true
		}
	}
	number, kind, n := protowire.ConsumeTag(b)
	if n > 0 {
		m.tag, b = protowire.EncodeTag(number, kind), b[n:]
		switch kind {
		case protowire.BytesType:
			m.bytes, n = protowire.ConsumeBytes(b)
		case protowire.VarintType:
			m.scalar, n = protowire.ConsumeVarint(b)
		case protowire.Fixed64Type:
			m.scalar, n = protowire.ConsumeFixed64(b)
		default:
			n = protowire.ConsumeFieldValue(number, kind, b)
		}
	}
	if n < 0 {
		m.fail(protowire.ParseError(n))
		return false
	}
	m.rest = b[n:]
	return true
}

// fail ends the walk, unless err is nil.
func (m *message) fail(err error) {
	if err != nil {
		m.rest, m.err = nil, err
	}
}
