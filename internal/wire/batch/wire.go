package batch

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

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
	digits := int64(v)
	places := 0
	if isSmallInteger := uint64(digits) < 1<<53 && math.Float64bits(float64(digits)) == math.Float64bits(v); !isSmallInteger {
		digits, places = decimalOf(v)
	}
	if places == verbatim {
		return binary.LittleEndian.AppendUint64(append(dst, verbatim), math.Float64bits(v))
	}
	u := zigzag(digits-*previous)<<3 | uint64(places)
	*previous = digits
	if u >= 1<<56 || cap(dst)-len(dst) < 8 {
		return binary.AppendUvarint(dst, u)
	}
	// The same without a loop, whose length a processor would guess wrong for most values. It spreads each 7 bits to a byte.
	last := uint(bits.Len64(u|1)-1) / 7
	u = u&0x0000_0000_0fff_ffff | u&0x00ff_ffff_f000_0000<<4
	u = u&0x0000_3fff_0000_3fff | u&0x0fff_c000_0fff_c000<<2
	u = u&0x007f_007f_007f_007f | u&0x3f80_3f80_3f80_3f80<<1
	binary.LittleEndian.PutUint64(dst[len(dst):len(dst)+8], u|0x8080_8080_8080_8080&(1<<(8*last&63)-1))
	return dst[:len(dst)+int(last)+1]
}

// decimalOf returns the fewest decimal places that reproduce a value, or verbatim.
func decimalOf(v float64) (digits int64, places int) {
	for places, power := range &powersOfTen {
		product := v * power
		scaled := math.RoundToEven(product)
		size := math.Abs(scaled)
		if !(size < 1<<53) {
			break
		}
		if math.Abs(product-scaled) > size*0x1p-50 { // That is more than two roundings explain, and spares a division.
			continue
		}
		if digits := int64(scaled); math.Float64bits(float64(digits)/power) == math.Float64bits(v) {
			return digits, places
		}
	}
	return 0, verbatim
}

func readNumber(r *codec.Decoder, previous *int64) float64 {
	u := r.Uvarint64()
	places := u & 7
	if places == verbatim {
		var b [8]byte
		r.Fill(b[:])
		return math.Float64frombits(binary.LittleEndian.Uint64(b[:]))
	}
	return nextDecimal(u, previous)
}

func nextDecimal(u uint64, previous *int64) float64 {
	*previous += unzigzag(u >> 3)
	return float64(*previous) / powersOfTen[u&7]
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
	size := r.Uvarint64()
	stored := r.Bytes()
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
