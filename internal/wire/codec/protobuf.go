package codec

import "google.golang.org/protobuf/encoding/protowire"

// A Message walks the fields of a protobuf message without allocating.
type Message struct {
	Rest []byte
	Err  error

	// The current field.
	Tag    uint64
	Bytes  []byte
	Scalar uint64
}

// A tag is a field's number, shifted left by 3, with its wire type.
const (
	Varint  = uint64(protowire.VarintType)
	Fixed64 = uint64(protowire.Fixed64Type)
	Nested  = uint64(protowire.BytesType) // also strings and packed lists
)

// Next moves to the next field. It reports false at the end, or when it sets err.
func (m *Message) Next() bool {
	b := m.Rest
	if len(b) == 0 {
		return false
	}
	// Nearly every field of a push is a label or a part of one: a one-byte tag and a one-byte length.
	if len(b) >= 2 && b[0]&0x87 == byte(Nested) && b[1] < 0x80 && int(b[1])+2 <= len(b) {
		end := int(b[1]) + 2
		m.Tag = uint64(b[0])
		m.Bytes = b[2:end]
		m.Rest = b[end:]
		return true
	}
	if len(b) >= 3 && b[0]&0x87 == byte(Nested) && b[1] >= 0x80 && b[2] < 0x80 { // Most of the rest are series, with a length of two bytes.
		if end := 3 + int(b[1]&0x7f) + int(b[2])<<7; end <= len(b) {
			m.Tag = uint64(b[0])
			m.Bytes = b[3:end]
			m.Rest = b[end:]
			return true
		}
	}
	number, kind, n := protowire.ConsumeTag(b)
	if n > 0 {
		m.Tag = protowire.EncodeTag(number, kind)
		b = b[n:]
		switch kind {
		case protowire.BytesType:
			m.Bytes, n = protowire.ConsumeBytes(b)
		case protowire.VarintType:
			m.Scalar, n = protowire.ConsumeVarint(b)
		case protowire.Fixed64Type:
			m.Scalar, n = protowire.ConsumeFixed64(b)
		default:
			n = protowire.ConsumeFieldValue(number, kind, b)
		}
	}
	if n < 0 {
		m.Fail(protowire.ParseError(n))
		return false
	}
	m.Rest = b[n:]
	return true
}

// Fail ends the walk, unless err is nil.
func (m *Message) Fail(err error) {
	if err != nil {
		m.Rest = nil
		m.Err = err
	}
}
