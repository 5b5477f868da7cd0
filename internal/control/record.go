package control

import (
	"encoding/json"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"vouch/internal/plan"
)

// A record is an entry of the control stream, as zstd-compressed JSON. It has at most one of Edit,
// Learn and Part. With none, it is a barrier, which only lets log time pass.
type record struct {
	Edit  *edit  `json:",omitempty"`
	Learn *learn `json:",omitempty"`
	Part  *part  `json:",omitempty"`
}

// An edit puts or deletes a set.
type edit struct {
	ID      uint64 // lets the writer recognize it
	Set     string
	Delete  bool
	Queries []plan.Query

	// Basis is the last position that the writer had applied. The edit is void if the set has been
	// written since, so a copy that turns up late cannot undo a later edit.
	Basis uint64
}

// A learn record adds learned queries or lengthens their range, and keeps others alive.
type learn struct {
	Add   map[keyID]plan.Query `json:",omitempty"`
	Renew []keyID              `json:",omitempty"`
}

// A part is a piece of an encoded state. The snapshot is whole once all its parts are in the log.
type part struct {
	Snapshot     uint64 // tells apart snapshots that different nodes took of one position
	Position     uint64 // of the last record that went into the state
	Index, Count int
	Data         []byte
}

// maxDecoded bounds what an entry or a snapshot may expand to.
const maxDecoded = 1 << 30

// Neither constructor can fail with these options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxDecoded))
)

// The compressor makes a channel at its first use, which must not be in a test's synctest bubble.
func init() { compressor.EncodeAll([]byte{0}, nil) }

func encode[T record | state](v *T) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // Both types hold only what JSON can express.
	}
	return compressor.EncodeAll(text, nil)
}

func decode[T record | state](data []byte, v *T) error {
	text, err := decompressor.DecodeAll(data, nil)
	if err != nil {
		return fmt.Errorf("cannot decompress: %w", err)
	}
	return json.Unmarshal(text, v)
}
