// Package partial evaluates definitions over one producer's samples. Collectors and repair both
// run this code, which is why one can stand in for the other.
//
// A partial is a list of rows, one for each group:
//
//	| hash of the group's labels, 8 bytes | length, uvarint | summary.State |
//
// Concatenating two lists merges them, since a group may appear any number of times.
package partial

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/summary"
)

// Rows is an encoded list of rows.
type Rows []byte

var errRows = errors.New("a row is cut short")

// GroupKey stands for a group's labels in rows. The hash is cryptographic, so that no sender can
// choose labels that pass for another producer's, as it could with Labels.Hash.
func GroupKey(group labels.Labels) uint64 {
	sum := sha256.Sum256(group.Bytes(make([]byte, 0, 256)))
	return binary.LittleEndian.Uint64(sum[:])
}

// cut splits off the first row.
func (r Rows) cut() (group uint64, state []byte, rest Rows, err error) {
	if len(r) < 9 {
		return 0, nil, nil, errRows
	}
	size, n := binary.Uvarint(r[8:])
	if n <= 0 || size > uint64(len(r)-8-n) {
		return 0, nil, nil, errRows
	}
	end := 8 + n + int(size)
	return binary.LittleEndian.Uint64(r), r[8+n : end], r[end:], nil
}

// Groups calls visit for each row's group.
func (r Rows) Groups(visit func(group uint64)) {
	for group, _, rest, err := r.cut(); err == nil; group, _, rest, err = rest.cut() {
		visit(group)
	}
}

// Check decodes each row into scratch, and reports whether any has a float.
func (r Rows) Check(kind summary.Kind, scratch *summary.State) (floats bool, err error) {
	for len(r) > 0 && err == nil {
		var state []byte
		if _, state, r, err = r.cut(); err == nil {
			scratch.Reset(kind)
			err = scratch.Merge(state)
			floats = floats || scratch.Floats() > 0
		}
	}
	return floats, err
}

func (r Rows) append(group uint64, s *summary.State) Rows {
	r = append(binary.LittleEndian.AppendUint64(r, group), 0)
	start := len(r)
	r = s.AppendTo(r)
	size := uint64(len(r) - start)
	if size < 0x80 {
		r[start-1] = byte(size)
		return r
	}
	return slices.Replace(r, start-1, start, binary.AppendUvarint(nil, size)...)
}

// A Merger merges rows by group. The zero value is ready for Reset.
type Merger struct {
	kind      summary.Kind
	positions map[uint64]int
	groups    []uint64
	states    []summary.State
	last      int // rows mostly come in the order of groups, which saves the map lookup
}

// Reset empties the merger and keeps its memory.
func (m *Merger) Reset(kind summary.Kind) {
	if m.positions == nil || len(m.positions) > 256 { // Clearing a map costs its largest size ever.
		m.positions = map[uint64]int{}
	}
	clear(m.positions)
	m.kind, m.groups, m.last = kind, m.groups[:0], -1
}

// Clear empties every group but keeps their positions, for the next step of the same series.
func (m *Merger) Clear() {
	for i := range m.groups {
		m.states[i].Reset(m.kind)
	}
}

// Len is the number of groups seen since Reset.
func (m *Merger) Len() int { return len(m.groups) }

// At returns the i-th group. Its state may be empty.
func (m *Merger) At(i int) (group uint64, state *summary.State) { return m.groups[i], &m.states[i] }

func (m *Merger) state(group uint64) *summary.State {
	if m.last++; m.last < len(m.groups) && m.groups[m.last] == group {
		return &m.states[m.last]
	}
	i, ok := m.positions[group]
	if !ok {
		i = len(m.groups)
		m.positions[group], m.groups = i, append(m.groups, group)
		if i == len(m.states) {
			m.states = append(m.states, summary.State{})
		}
		m.states[i].Reset(m.kind)
	}
	m.last = i
	return &m.states[i]
}

// Add merges rows in.
func (m *Merger) Add(rows Rows) error {
	for m.last = -1; len(rows) > 0; {
		group, state, rest, err := rows.cut()
		if err == nil {
			err = m.state(group).Merge(state)
		}
		if err != nil {
			return err
		}
		rows = rest
	}
	return nil
}

// AddAs merges each row into the group that regroup gives for its own, or leaves it out.
func (m *Merger) AddAs(rows Rows, regroup func(group uint64) (uint64, bool)) error {
	for len(rows) > 0 {
		group, state, rest, err := rows.cut()
		if err != nil {
			return err
		}
		if group, ok := regroup(group); ok {
			if err := m.state(group).Merge(state); err != nil {
				return err
			}
		}
		rows = rest
	}
	return nil
}

// Thin thins each group's ranks, and reports whether any has lost something.
func (m *Merger) Thin() (lost bool) {
	for i := range m.groups {
		lost = m.states[i].Thin() || lost
	}
	return lost
}

// Retract takes back rows that were added. If it reports false, the merger's content is spoiled.
func (m *Merger) Retract(rows Rows) bool {
	for m.last = -1; len(rows) > 0; {
		group, state, rest, err := rows.cut()
		if err != nil || !m.state(group).Retract(state) {
			return false
		}
		rows = rest
	}
	return true
}

// AppendTo appends one row for each group that is not empty.
func (m *Merger) AppendTo(dst Rows) Rows {
	for i, group := range m.groups {
		if !m.states[i].Empty() {
			dst = dst.append(group, &m.states[i])
		}
	}
	return dst
}
