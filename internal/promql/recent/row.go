package recent

import (
	"encoding/binary"
	"math"
)

// A row is one scrape of a band:
//
//	row     milliseconds since the row before<<1|1                  stale markers
//	        milliseconds<<1, scrapes since the last floats, values  floats
//
//	value   0 to 207                 it has risen by so much
//	        208 to 239, a byte       by 208 and those 13 bits
//	        240+k, a varint          it has changed by so many units of 1/scales[k]
//	        255, 8 bytes             it has these bits
//
// Most values are whole numbers or short decimals. A form is used only if it gives back the very same bits.
const (
	twoBytes    = 208
	scaled      = 240
	verbatim    = 255
	largestRise = twoBytes + (scaled-twoBytes)<<8 - 1
)

var scales = [...]float64{1, 10, 100, 1e3, 1e6, 1e9}

// A cursor rests on a row.
type cursor struct {
	t       int64 // of that row
	floatsT int64 // of the last row of floats up to there
	count   int32 // the scrapes up to there that had floats
	next    int32 // where the next row begins in the queue
	values  int32 // where those floats are, among its band's
}

func (c *cursor) onMarkers() bool { return c.t != c.floatsT }

// nextTime is that of the next row, or math.MaxInt64 if there is none.
func (c *cursor) nextTime(queue []byte) int64 {
	if int(c.next) == len(queue) {
		return math.MaxInt64
	}
	head, _ := binary.Uvarint(queue[c.next:])
	return c.t + int64(head>>1)
}

// step moves to the next row. values are those of the cursor.
func (c *cursor) step(queue []byte, values []float64) {
	if c.passHead(queue) {
		c.next = int32(decodeValues(values, queue, int(c.next)))
	}
}

// skip is step for a cursor that has no values, in rows of a width.
func (c *cursor) skip(queue []byte, width int) {
	if c.passHead(queue) {
		for range width {
			c.next = int32(endOfValue(queue, int(c.next)))
		}
	}
}

func (c *cursor) passHead(queue []byte) (hasValues bool) {
	since, scrapes, values := decodeHead(queue, int(c.next))
	c.t += since
	c.next = int32(values)
	if scrapes > 0 {
		c.floatsT = c.t
		c.count += scrapes
	}
	return scrapes > 0
}

// decodeHead reads what a row has before its values. A row of stale markers has no scrapes.
func decodeHead(queue []byte, at int) (since int64, scrapes int32, end int) {
	head, size := binary.Uvarint(queue[at:])
	at += size
	if head&1 != 0 {
		return int64(head >> 1), 0, at
	}
	count, size := binary.Uvarint(queue[at:])
	return int64(head >> 1), int32(count), at + size
}

func endOfValue(queue []byte, at int) int {
	switch form := queue[at]; {
	case form < twoBytes:
		return at + 1
	case form < scaled:
		return at + 2
	case form == verbatim:
		return at + 1 + 8
	}
	_, size := binary.Varint(queue[at+1:])
	return at + 1 + size
}

func decodeValues(values []float64, queue []byte, at int) (end int) {
	for i := range values {
		form := int(queue[at])
		at++
		switch {
		case form < twoBytes:
			values[i] += float64(form)
		case form < scaled:
			values[i] += float64(twoBytes + (form-twoBytes)<<8 + int(queue[at]))
			at++
		case form == verbatim:
			values[i] = math.Float64frombits(binary.LittleEndian.Uint64(queue[at:]))
			at += 8
		default:
			units, size := binary.Varint(queue[at:])
			values[i] = plusUnits(values[i], units, scales[form-scaled])
			at += size
		}
	}
	return at
}

func plusUnits(f float64, units int64, scale float64) float64 {
	return (math.RoundToEven(f*scale) + float64(units)) / scale
}

// appendMarkers appends a row of stale markers. The cursor is on the last row of the queue.
func (c *cursor) appendMarkers(dst []byte, t int64) []byte {
	dst = binary.AppendUvarint(dst, uint64(t-c.t)<<1|1)
	c.t = t
	return dst
}

// appendFloats likewise appends the row that another cursor is on. before and values are those of the two.
func (c *cursor) appendFloats(dst []byte, row *cursor, before, values []float64) []byte {
	dst = binary.AppendUvarint(dst, uint64(row.t-c.t)<<1)
	dst = binary.AppendUvarint(dst, uint64(row.count-c.count))
	c.t = row.t
	c.floatsT = row.t
	c.count = row.count
	for i, f := range values {
		rise := int(f - before[i])
		switch {
		case rise < 0 || rise > largestRise || !sameBits(before[i]+float64(rise), f):
			dst = appendChange(dst, before[i], f)
		case rise < twoBytes:
			dst = append(dst, byte(rise))
		default:
			dst = append(dst, byte(twoBytes+(rise-twoBytes)>>8), byte(rise-twoBytes))
		}
		before[i] = f
	}
	return dst
}

func appendChange(dst []byte, before, f float64) []byte {
	const mostUnits = 1 << 48 // More would take as many bytes as the float.
	for k, scale := range scales {
		units := math.RoundToEven(f*scale) - math.RoundToEven(before*scale)
		if !(math.Abs(units) < mostUnits) {
			break
		}
		if sameBits(plusUnits(before, int64(units), scale), f) {
			return binary.AppendVarint(append(dst, byte(scaled+k)), int64(units))
		}
	}
	return binary.LittleEndian.AppendUint64(append(dst, verbatim), math.Float64bits(f))
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
