package catalog

import "iter"

// A hashTable finds the numbers of things that are kept elsewhere, in about eight bytes each. A map would need a copy of each key.
// The zero value is empty.
type hashTable struct {
	slots []uint32 // a number plus one, or 0
	size  int
}

// probe yields at least the numbers that have a hash.
func (t *hashTable) probe(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := hash; t.size > 0 && *t.slot(i) != 0 && yield(*t.slot(i)-1); i++ {
		}
	}
}

func (t *hashTable) slot(i uint32) *uint32 { return &t.slots[i&uint32(len(t.slots)-1)] }

// add takes a number that it does not have yet.
func (t *hashTable) add(number uint32, hashOf func(number uint32) uint32) {
	t.size++
	if old := t.slots; 4*t.size > 3*len(old) {
		t.slots = make([]uint32, max(8, 2*len(old)))
		for _, slot := range old {
			if slot != 0 {
				t.place(slot-1, hashOf(slot-1))
			}
		}
	}
	t.place(number, hashOf(number))
}

func (t *hashTable) place(number, hash uint32) {
	for *t.slot(hash) != 0 {
		hash++
	}
	*t.slot(hash) = number + 1
}
