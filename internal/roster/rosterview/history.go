package rosterview

import (
	"encoding/binary"
	"math/bits"
)

// A history is a producer's earlier progress, which cuts need for a CutLife. It gains an entry with every batch,
// so an entry holds only what leads back from the progress after it, in about ten bytes:
//
//	distance in positions | a bit for each field that differs | those differences | the entry's length
type history struct {
	entries []byte
	first   uint64 // the position of the oldest
}

func (g *Progress) fields() [8]int64 {
	flags := byte(g.State)<<3 | bit(g.Waited)<<2 | bit(g.Untimed)<<1 | bit(g.Repaired)
	return [...]int64{g.Seal, g.Through, g.Forgotten, int64(uint32(g.Interval)) | int64(g.Excuse.Until)<<32,
		int64(uint32(g.LateLag)) | int64(g.Excuse.Held.From)<<32,
		int64(g.Delay) | int64(bit(g.Excuse.Fresh))<<16, int64(g.LateDelay) | int64(g.Excuse.Held.Until)<<16, int64(flags)}
}

func progressOf(position uint64, f [8]int64) Progress {
	return Progress{Position: position, Seal: f[0], Through: f[1], Forgotten: f[2], Interval: int32(f[3]), LateLag: int32(f[4]),
		Excuse: Excuse{Until: uint32(f[3] >> 32), Fresh: f[5]>>16 != 0, Held: Hold{uint32(f[4] >> 32), uint32(f[6] >> 16)}},
		Delay:  Centis(f[5]), LateDelay: Centis(f[6]), State: State(f[7] >> 3), Waited: f[7]&4 != 0, Untimed: f[7]&2 != 0, Repaired: f[7]&1 != 0}
}

// add keeps the progress that another replaces.
func (h *history) add(was, now *Progress) {
	start := len(h.entries)
	if start == 0 {
		h.first = was.Position
	}
	h.entries = append(binary.AppendUvarint(h.entries, now.Position-was.Position), 0)
	differ, old := len(h.entries)-1, was.fields()
	for i, field := range now.fields() {
		if field != old[i] {
			h.entries[differ] |= 1 << i
			h.entries = binary.AppendVarint(h.entries, field-old[i])
		}
	}
	h.entries = append(h.entries, byte(len(h.entries)+1-start))
}

// readEntry reads the one at the start of b.
func readEntry(b []byte) (distance uint64, length int) {
	distance, length = binary.Uvarint(b)
	differ := b[length]
	length++
	for range bits.OnesCount8(differ) {
		_, n := binary.Varint(b[length:])
		length += n
	}
	return distance, length + 1
}

// expire drops the progress that had been replaced by a position.
func (h *history) expire(oldest uint64) {
	for len(h.entries) > 0 {
		if distance, _ := binary.Uvarint(h.entries); h.first+distance > oldest {
			return
		}
		distance, length := readEntry(h.entries)
		h.first += distance
		h.entries = h.entries[length:]
	}
	h.entries = nil
}

// A walk goes back through a history. Under a backlog that is by dozens of entries, so it touches only the fields that each has.
type walk struct {
	position uint64
	fields   [8]int64
	rest     []byte
}

func (p *Row) walkBack() walk { return walk{p.Position, p.fields(), p.Producer.history.entries} }

// step reports false at the oldest.
func (w *walk) step() bool {
	if len(w.rest) == 0 {
		return false
	}
	start := len(w.rest) - int(w.rest[len(w.rest)-1])
	distance, n := binary.Uvarint(w.rest[start:])
	for differ, entry := w.rest[start+n], w.rest[start+n+1:]; differ != 0; differ &= differ - 1 {
		difference, n := binary.Varint(entry)
		w.fields[bits.TrailingZeros8(differ)] -= difference
		entry = entry[n:]
	}
	w.position, w.rest = w.position-distance, w.rest[:start]
	return true
}

// before returns the progress at a position before the newest, and the position that replaced it. That is 0 if the producer had not been heard of.
func (p *Row) before(position uint64) (_ Progress, replaced uint64) {
	back := p.walkBack()
	for replaced = back.position; back.step(); replaced = back.position {
		if back.position <= position {
			return progressOf(back.position, back.fields), replaced
		}
	}
	return Progress{}, 0
}

// earlier yields what the producer's progress was before, newest first. The caller holds the roster's lock.
func (p *Row) earlier(yield func(Progress) bool) {
	for back := p.walkBack(); back.step(); {
		if !yield(progressOf(back.position, back.fields)) {
			return
		}
	}
}
