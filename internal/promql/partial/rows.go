// Package partial evaluates definitions over one producer's samples. Collectors and servers both
// run this code, which is why one can stand in for the other.
package partial

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/summary"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A collector sends a partial as a list of rows, one for each group that has a value:
//
//	| hash of the group's key, 8 bytes | length, uvarint | summary.State |
//
// The hash only chooses among that one producer's own groups, which the server works out from its series.

func hashKey(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return binary.LittleEndian.Uint64(sum[:])
}

// AppendRow appends a group's state to a partial's rows.
func AppendRow(rows []byte, key string, s *summary.State) []byte {
	state := s.AppendTo(make([]byte, 0, 64))
	rows = binary.LittleEndian.AppendUint64(rows, hashKey(key))
	return append(binary.AppendUvarint(rows, uint64(len(state))), state...)
}

// Accept adds a collector's partial to a sink. It reports false, and adds nothing, if the rows are
// malformed or speak for a group that does not follow from the task's series. Where only the engine
// could tell, it takes any group for which mine is true. floats says whether any row has a float.
func (f *Frame) Accept(t *Task, p *batch.Partial, mine func(labels.Labels) bool, sink Sink) (floats, ok bool) {
	groups := t.Groups
	if groups == nil {
		groups = new(Groups)
		for _, l := range p.Groups {
			if mine(l) {
				groups.keys, groups.hashes = append(groups.keys, Key(l)), append(groups.hashes, hashKey(Key(l)))
			}
		}
	}
	check := func(_ string, state []byte) bool {
		f.state.Reset(t.View.Def.Merge.Kind)
		err := f.state.Merge(state)
		floats = floats || f.state.Floats() > 0
		return err == nil
	}
	add := func(key string, state []byte) bool { return sink.States(key, p.Step)[0].Merge(state) == nil }
	ok = groups.eachRow(p.Rows, check) && groups.eachRow(p.Rows, add)
	return floats, ok
}

func (g *Groups) eachRow(rows []byte, visit func(key string, state []byte) bool) bool {
	d := codec.NewDecoder(rows)
	for group := 0; d.Len() > 0; group++ {
		hash, state := d.Le64(), d.Bytes()
		if group >= len(g.hashes) || g.hashes[group] != hash {
			group = slices.Index(g.hashes, hash)
		}
		if !d.Require(group >= 0) || !visit(g.keys[group], state) {
			return false
		}
	}
	return true
}
