package statelog

import (
	"encoding/json"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"vouch/internal/wire/format"
)

// maxDecoded bounds what a record may expand to, and a snapshot that is written now.
const maxDecoded = 1 << 30

// No constructor can fail with these options.
var (
	thorough, _     = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	quick, _        = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithEncoderLevel(zstd.SpeedFastest))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(maxDecoded))
	// Version 0.2 wrote snapshots of any size, and trimmed the log behind them.
	snapshots, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// A compressor makes a channel at its first use, which must not be in a test's synctest bubble.
func init() { thorough.EncodeAll([]byte{0}, nil) }

// Encode returns a record or a state as it is kept. v must hold only what JSON can express.
func Encode(v any) []byte { return encode(thorough, v) }

// EncodeQuickly is Encode for what is written many times a second.
func EncodeQuickly(v any) []byte { return encode(quick, v) }

// Compress is EncodeQuickly for bytes.
func Compress(data []byte) []byte { return quick.EncodeAll(data, nil) }

// Decompress undoes that.
func Decompress(data []byte) ([]byte, error) { return decompressor.DecodeAll(data, nil) }

func encode(compressor *zstd.Encoder, v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return compressor.EncodeAll(text, nil)
}

// ErrTooLarge is the error for a snapshot that is too large to be written.
var ErrTooLarge = fmt.Errorf("the state takes over %d MiB, so not every server could load it", maxDecoded>>20)

// tooLarge reads the size from the header, which has one unless the text is tiny.
func tooLarge(data []byte) bool {
	var h zstd.Header
	return h.Decode(data) == nil && h.FrameContentSize > maxDecoded
}

// Decode reads either encoding into v, as far as v has the fields.
func Decode(data []byte, v any) error { return decode(decompressor, data, v, json.Unmarshal) }

// DecodeSnapshot is Decode for a state, which is all that is left of its records, and so is read whatever its size.
func DecodeSnapshot(data []byte, v any) error { return decode(snapshots, data, v, json.Unmarshal) }

// ReadRecord is Decode for a record that is to be applied, so v must have all of it. Every error is a format.ErrNewer.
func ReadRecord(data []byte, v any) error {
	return unknown(decode(decompressor, data, v, unmarshalWhole))
}

// ReadSnapshot is the same for a state that is to be followed on from.
func ReadSnapshot(data []byte, v any) error {
	return unknown(decode(snapshots, data, v, unmarshalWhole))
}

func unknown(err error) error {
	if err == nil {
		return nil
	}
	return format.Unknown(err)
}

// unmarshalWhole excuses an unknown field only before format 8, where it is one that has been given up since.
func unmarshalWhole(text []byte, v any) error {
	const firstStrict = 8
	err := format.DecodeJSON(text, v)
	var stamped struct{ Format int }
	if err != nil && json.Unmarshal(text, &stamped) == nil && stamped.Format < firstStrict {
		return json.Unmarshal(text, v)
	}
	return err
}

func decode(decompressor *zstd.Decoder, data []byte, v any, unmarshal func([]byte, any) error) error {
	text, err := decompressor.DecodeAll(data, nil)
	if err != nil {
		return fmt.Errorf("cannot decompress: %w", err)
	}
	return unmarshal(text, v)
}
