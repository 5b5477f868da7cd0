package partial

import (
	"encoding/binary"
	"slices"
)

// Packed is the rows of several steps in one allocation, with each group's hash written once:
//
//	| groups, uvarint | their hashes | for each step: rows, uvarint | for each: its group's position, uvarint | length | state |
//
// It never leaves the process that made it.
type Packed []byte

// Pack takes rows that are well formed.
func Pack(steps []Rows) Packed {
	size := 0
	for _, rows := range steps {
		size += len(rows) + 2
	}
	hashes, body := make([]byte, 0, 256), make([]byte, 0, size)
	positions := map[uint64]uint64{}
	for _, rows := range steps {
		n := 0
		rows.Groups(func(uint64) { n++ })
		body = binary.AppendUvarint(body, uint64(n))
		for group, state, rest, err := rows.cut(); err == nil; group, state, rest, err = rest.cut() {
			at, ok := positions[group]
			if !ok {
				at = uint64(len(positions))
				positions[group], hashes = at, binary.LittleEndian.AppendUint64(hashes, group)
			}
			body = append(binary.AppendUvarint(binary.AppendUvarint(body, at), uint64(len(state))), state...)
		}
	}
	return slices.Concat(binary.AppendUvarint(nil, uint64(len(positions))), hashes, body)
}

func (p Packed) split() (hashes, body []byte) {
	groups, n := binary.Uvarint(p)
	return p[n:][:8*groups], p[n:][8*groups:]
}

// Groups calls visit once for each group.
func (p Packed) Groups(visit func(group uint64)) {
	for hashes, _ := p.split(); len(hashes) > 0; hashes = hashes[8:] {
		visit(binary.LittleEndian.Uint64(hashes))
	}
}

// Unpack appends each step's rows to dst.
func (p Packed) Unpack(dst []Rows) []Rows {
	hashes, body := p.split()
	next := func() uint64 {
		v, n := binary.Uvarint(body)
		body = body[n:]
		return v
	}
	all := make(Rows, 0, 2*len(body))
	for len(body) > 0 {
		start := len(all)
		for range next() {
			all = append(all, hashes[8*next():][:8]...)
			size := next()
			all, body = append(binary.AppendUvarint(all, size), body[:size]...), body[size:]
		}
		dst = append(dst, slices.Clip(all[start:]))
	}
	return dst
}
