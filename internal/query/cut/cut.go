// Package cut has the token by which a certificate names the state of the logs that its answer is for.
package cut

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"vouch/internal/wire/codec"
)

const format = 4

// A Cut fixes one position for every producer.
type Cut struct {
	History   uint64   // a digest of the name of the one that the positions are in
	Positions []uint64 // by shard
	// Served is nil, or has for each shard 0 or an earlier position. Producers that were absent there are named as catching up.
	Served []uint64
	Rules  uint64 // a position in the alerts' log, which has the rules, the alerts and the heartbeats
	Taken  int64
	// Ceiling is the watermark of the answer that the cut came with. Summaries may hold it back to
	// their grid, and the same request must mean the same time when it is put to exact data.
	Ceiling int64
	// Held means that the answer came from held views. Any server then repeats it from those, and so with the same sketches.
	Held bool
}

// heldBit is in the byte of the format.
const heldBit = 0x80

func (c Cut) String() string {
	b := make([]byte, 0, 128)
	b = binary.AppendVarint(binary.BigEndian.AppendUint64(append(b, format), c.History), c.Taken)
	if c.Held {
		b[0] |= heldBit
	}
	b = binary.AppendVarint(b, c.Taken-c.Ceiling)
	b = binary.AppendUvarint(b, c.Rules)
	b = binary.AppendUvarint(b, uint64(len(c.Served)))
	for _, p := range slices.Concat(c.Served, c.Positions) {
		b = binary.AppendUvarint(b, p)
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ServedOf returns one shard's.
func (c Cut) ServedOf(shard int) uint64 {
	if c.Served == nil {
		return 0
	}
	return c.Served[shard]
}

var errForeign = errors.New("the cut is not one of this cluster's; copy it whole from a certificate")

var ErrOlder = errors.New("that cut is from before the cluster was upgraded; ask again without cut")

// ParseAny reads a cut of any cluster. Whoever answers at it must check its history and its shards.
func ParseAny(text string) (c Cut, err error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) < 5 || b[0]&^heldBit > format || crc32.ChecksumIEEE(b[:len(b)-4]) != binary.LittleEndian.Uint32(b[len(b)-4:]) {
		return c, errForeign
	}
	if b[0]&^heldBit < format {
		return c, ErrOlder
	}
	d := codec.NewDecoder(b[1 : len(b)-4])
	c.Held = b[0]&heldBit != 0
	c.History = d.Be64()
	var times [2]int64
	for i := range times {
		times[i] = d.Varint64()
		d.Require(-1<<50 <= times[i] && times[i] <= 1<<50)
	}
	c.Taken, c.Ceiling = times[0], times[0]-times[1]
	c.Rules = d.Uvarint64()
	for range d.Count() {
		c.Served = append(c.Served, d.Uvarint64())
	}
	for d.Len() > 0 && d.Err() == nil {
		c.Positions = append(c.Positions, d.Uvarint64())
	}
	d.Require(c.Served == nil || slices.EqualFunc(c.Served, c.Positions, func(served, position uint64) bool { return served <= position }))
	if d.End() != nil {
		return c, errForeign
	}
	return c, nil
}

// Present returns the time that is "now" to a request. With a cut that is when the cut was taken, so that it gives the same answer later.
func Present(token string, now int64) int64 {
	if token != "" {
		c, _ := ParseAny(token) // Its time comes before its positions. Whoever answers checks the whole.
		if c.Taken != 0 {
			return c.Taken
		}
	}
	return now
}
