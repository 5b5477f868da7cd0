package plan

import (
	"hash/maphash"
	"iter"
	"maps"
)

const fanOut = 64

var mapSeed = maphash.MakeSeed()

// A sharedMap is a map that successive plans have in common, but for the few small parts in which they differ.
// The zero value is empty.
type sharedMap[K comparable, V any] struct {
	branches [fanOut]*branch[K, V]
	len      int
	owner    *owner
}

// An owner marks the parts that one copy of a map has made, and so may change.
type owner struct{ _ byte }

type branch[K comparable, V any] struct {
	leaves [fanOut]map[K]V
	owner  *owner
	own    [fanOut]bool
}

// copy returns a map that can be changed. The original must not be, any more.
func (m *sharedMap[K, V]) copy() sharedMap[K, V] {
	return sharedMap[K, V]{m.branches, m.len, new(owner)}
}

func placeOf[K comparable](key K) (branch, leaf uint64) {
	hash := maphash.Comparable(mapSeed, key)
	return hash % fanOut, hash / fanOut % fanOut
}

func (m *sharedMap[K, V]) find(key K) (v V, found bool) {
	if i, leaf := placeOf(key); m.branches[i] != nil {
		v, found = m.branches[i].leaves[leaf][key]
	}
	return v, found
}

func (m *sharedMap[K, V]) get(key K) V {
	v, _ := m.find(key)
	return v
}

// put sets a key's value if keep is true, and otherwise deletes the key.
func (m *sharedMap[K, V]) put(key K, v V, keep bool) {
	leaf := m.ownLeaf(placeOf(key))
	m.len -= len(leaf)
	if keep {
		leaf[key] = v
	} else {
		delete(leaf, key)
	}
	m.len += len(leaf)
}

func (m *sharedMap[K, V]) ownLeaf(i, leaf uint64) map[K]V {
	if shared := m.branches[i]; shared == nil {
		m.branches[i] = &branch[K, V]{owner: m.owner}
	} else if shared.owner != m.owner {
		m.branches[i] = &branch[K, V]{leaves: shared.leaves, owner: m.owner}
	}
	b := m.branches[i]
	if !b.own[leaf] {
		own := make(map[K]V, len(b.leaves[leaf]))
		maps.Copy(own, b.leaves[leaf])
		b.leaves[leaf] = own
		b.own[leaf] = true
	}
	return b.leaves[leaf]
}

// since yields the pairs whose keys an older map lacks. It passes over the parts that the two share.
func (m *sharedMap[K, V]) since(older *sharedMap[K, V]) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i, b := range m.branches {
			for leaf := 0; b != nil && b != older.branches[i] && leaf < fanOut; leaf++ {
				for key, v := range b.leaves[leaf] {
					if _, had := older.find(key); !had && !yield(key, v) {
						return
					}
				}
			}
		}
	}
}

// count changes how many users a key has, and drops one that has none.
func count[K comparable](m *sharedMap[K, int], key K, more int) {
	users := m.get(key) + more
	m.put(key, users, users > 0)
}
