package batch

import (
	"encoding/binary"
	"errors"
	"math"

	"vouch/internal/wire/codec"

	"github.com/klauspost/compress/zstd"
)

var errCorrupt = errors.New("it is cut short or corrupt")

func appendCount(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }

func appendBytes[T ~string | ~[]byte](dst []byte, b T) []byte {
	return append(appendCount(dst, len(b)), b...)
}

func zigzag(v int64) uint64   { return uint64(v<<1) ^ uint64(v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// A number is one varint. Its low three bits give a count of decimal places, and the rest
// the digits, as a difference from the digits of the number before it in the same series.
// A float that no short decimal reproduces bit for bit has verbatim there, and its 8 bytes follow.
const verbatim = 7

var powersOfTen = [verbatim]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}

func appendNumber(dst []byte, v float64, previous *int64) []byte {
	for places, power := range &powersOfTen {
		scaled := math.RoundToEven(v * power)
		if !(math.Abs(scaled) < 1<<53) {
			break
		}
		digits := int64(scaled)
		if math.Float64bits(float64(digits)/power) == math.Float64bits(v) {
			dst = binary.AppendUvarint(dst, zigzag(digits-*previous)<<3|uint64(places))
			*previous = digits
			return dst
		}
	}
	return binary.LittleEndian.AppendUint64(append(dst, verbatim), math.Float64bits(v))
}

func readNumber(r *codec.Decoder, previous *int64) float64 {
	u := r.Uvarint64()
	places := u & 7
	if places == verbatim {
		var b [8]byte
		r.Fill(b[:])
		return math.Float64frombits(binary.LittleEndian.Uint64(b[:]))
	}
	*previous += unzigzag(u >> 3)
	return float64(*previous) / powersOfTen[places]
}

// A block is its inflated length, or 0 if it is stored as it is, and then its bytes.
const (
	minCompressed = 128
	// maxInflated bounds what a block can make a reader allocate. A longer one is left
	// uncompressed, so that its batch exceeds MaxBytes and the sender splits it.
	maxInflated = 2 * MaxBytes
	// maxRatio keeps the work of decoding in proportion to the bytes that queues and the log count.
	// Every replica decodes a batch, again on each replay. A block that shrinks more is left uncompressed.
	maxRatio = 256
)

var (
	compressor   = newCompressor()
	decompressor = must(zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxInflated)))
)

// newCompressor has a small window and low concurrency, to keep a host's collector small.
func newCompressor() *zstd.Encoder {
	e := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(2)))
	e.EncodeAll([]byte{0}, nil) // Its first use makes a channel, which must not belong to a test's synctest bubble.
	return e
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func appendBlock(dst, block []byte) []byte {
	if len(block) >= minCompressed && len(block) <= maxInflated {
		if compressed := compressor.EncodeAll(block, nil); len(block) <= maxRatio*len(compressed) {
			return appendBytes(appendCount(dst, len(block)), compressed)
		}
	}
	return appendBytes(append(dst, 0), block)
}

func readBlock(r *codec.Decoder) []byte {
	size, stored := r.Uvarint64(), r.Bytes()
	if size == 0 {
		return stored
	}
	if size <= uint64(min(maxInflated, maxRatio*len(stored))) {
		block, err := decompressor.DecodeAll(stored, make([]byte, 0, size))
		if err == nil && len(block) == int(size) {
			return block
		}
	}
	r.Fail(errCorrupt)
	return nil
}
