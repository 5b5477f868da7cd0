package codec

import "encoding/binary"

// AppendField appends what Decoder.Bytes and Decoder.Text read: a uvarint length, and that many bytes.
func AppendField[T ~string | ~[]byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}
