package dated

import (
	"math"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Encode writes a count. Equal ones give equal bytes.
func (c *Count) Encode(e *encoding.Encbuf) {
	e.PutUvarint32(uint32(c.interval))
	e.PutByte(c.unsure)
	if !c.Begun() {
		return
	}
	for _, n := range [...]int64{c.first, c.turn, c.gap.From, c.gap.To, int64(c.delay), int64(c.lagging)<<16 | int64(c.behind)} {
		e.PutVarint64(n)
	}
	e.B = append(e.B, c.stuck, c.trust, c.strays)
}

// DecodeCount leaves any error in d.
func DecodeCount(d *codec.Decoder) Count {
	c := Count{interval: int32(d.UpTo(math.MaxInt32)), unsure: d.Byte()}
	if !c.Begun() {
		return c
	}
	c.first = d.Varint64()
	c.turn = d.Varint64()
	c.gap.From = d.Varint64()
	c.gap.To = d.Varint64()
	c.delay = int32(d.Varint64())
	packed := d.Varint64()
	c.lagging, c.behind = uint8(packed>>16), uint16(packed)
	c.stuck = d.Byte()
	c.trust = d.Byte()
	c.strays = d.Byte()
	return c
}

// DecodeOldCount reads one of format 5, whose times count back from its producer's newest sample. A gap that it has named stays named.
func DecodeOldCount(d *codec.Decoder, through int64) Count {
	c := Count{interval: int32(d.UpTo(math.MaxInt32))}
	if !c.Begun() {
		c.unsure = d.Byte()
		return c
	}
	c.turn = through - d.Varint64()
	d.Varint64() // where its gap began
	d.Uvarint()  // its lag
	c.delay = int32(d.UpTo(math.MaxUint16)) * 10
	d.Uvarint() // how far behind it was
	c.trust = d.Byte()
	c.strays = d.Byte()
	c.unsure = d.Byte()
	d.Byte() // whether it had come beside a repeat
	return c
}

// Format 6 has only the first.
const seldomFlag, aheadFlag = 1, 2

// Encode writes habits.
func (b *Habits) Encode(e *encoding.Encbuf) {
	putBool(e, b.irregular)
	var flags byte
	if b.seldom {
		flags |= seldomFlag
	}
	if b.ahead {
		flags |= aheadFlag
	}
	e.PutByte(flags)
	e.PutVarint64(b.repeatedAt)
	e.PutVarint64(b.skippedAt)
	e.B = append(e.B, b.loneRepeats, b.skips)
}

// DecodeHabits leaves any error in d.
func DecodeHabits(d *codec.Decoder) Habits {
	irregular, flags := d.Byte() != 0, d.Byte()
	return Habits{irregular: irregular, seldom: flags&seldomFlag != 0, ahead: flags&aheadFlag != 0,
		repeatedAt: d.Varint64(), skippedAt: d.Varint64(), loneRepeats: d.Byte(), skips: d.Byte()}
}

// Encode writes losses.
func (all *Losses) Encode(e *encoding.Encbuf) {
	e.PutUvarint(len(*all))
	for _, l := range *all {
		e.PutVarint64(l.Reach.From)
		e.PutVarint64(l.Reach.To)
		putBool(e, l.Doubts)
	}
}

// DecodeLosses leaves any error in d.
func DecodeLosses(d *codec.Decoder) (all Losses) {
	for range d.UpTo(mostLosses) {
		reach := batch.Span{From: d.Varint64(), To: d.Varint64()}
		all = append(all, Loss{Reach: reach, Doubts: d.Byte() != 0})
	}
	return all
}

func putBool(e *encoding.Encbuf, b bool) {
	if b {
		e.PutByte(1)
	} else {
		e.PutByte(0)
	}
}
