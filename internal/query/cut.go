package query

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"vouch/internal/wire/codec"
)

const cutFormat = 3

// A cut fixes one position for every producer.
type cut struct {
	history   uint64   // a digest of the name of the one that the positions are in
	positions []uint64 // by shard
	rules     uint64   // a position in the alerts' log, which has the recording rules
	taken     int64
	// ceiling is the watermark of the answer that the cut came with. Summaries may hold it back to
	// their grid, and the same request must mean the same time when it is put to exact data.
	ceiling int64
}

func (c cut) String() string {
	b := make([]byte, 0, 128)
	b = binary.AppendVarint(binary.BigEndian.AppendUint64(append(b, cutFormat), c.history), c.taken)
	b = binary.AppendVarint(b, c.taken-c.ceiling)
	b = binary.AppendUvarint(b, c.rules)
	for _, p := range c.positions {
		b = binary.AppendUvarint(b, p)
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

var errCut = errors.New("the cut is not one of this cluster's; copy it whole from a certificate")

var errOlderCut = errors.New("that cut is from before the cluster was upgraded; ask again without cut")

func parseCut(text string, shards int) (cut, error) {
	c, err := parseAnyCut(text)
	if err == nil && len(c.positions) != shards {
		err = errCut
	}
	return c, err
}

// rulesOfCut returns the position of the rules in the request's cut, or 0 if it has none that is of use.
func (a *attempt) rulesOfCut() uint64 {
	if a.req.Cut == "" {
		return 0
	}
	c, err := parseAnyCut(a.req.Cut)
	if err != nil || c.history != a.history {
		return 0
	}
	return c.rules
}

func parseAnyCut(text string) (c cut, err error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) < 5 || b[0] > cutFormat || crc32.ChecksumIEEE(b[:len(b)-4]) != binary.LittleEndian.Uint32(b[len(b)-4:]) {
		return c, errCut
	}
	if b[0] < cutFormat {
		return c, errOlderCut
	}
	d := codec.NewDecoder(b[1 : len(b)-4])
	c.history = d.Be64()
	var times [2]int64
	for i := range times {
		times[i] = d.Varint64()
		d.Require(-1<<50 <= times[i] && times[i] <= 1<<50)
	}
	c.taken, c.ceiling = times[0], times[0]-times[1]
	c.rules = d.Uvarint64()
	for d.Len() > 0 && d.Err() == nil {
		c.positions = append(c.positions, d.Uvarint64())
	}
	if d.End() != nil {
		return c, errCut
	}
	return c, nil
}
