package share

import (
	"math/bits"
	"time"
)

// A usage is what a meter knows of one producer.
type usage struct {
	key           Key     // 0 in a free slot
	recent, usual float64 // in bytes
	at            time.Duration
}

// usages is a flat table, since a gateway looks up a producer for every few samples. A Go map takes several reads of memory
// for that, each of which waits for the last.
type usages struct {
	slots  []usage // each is at the first free place from its key's, and some are always free
	len    int
	warmed Key // keeps the compiler from leaving out the reads of warm
}

func (t *usages) home(key Key) int {
	place, _ := bits.Mul64(uint64(key), uint64(len(t.slots)))
	return int(place)
}

// slot returns that of a key, or the free one where it would go.
func (t *usages) slot(key Key) *usage {
	i := t.home(key)
	for t.slots[i].key != key && t.slots[i].key != 0 {
		i++
		if i == len(t.slots) {
			i = 0
		}
	}
	return &t.slots[i]
}

func (t *usages) find(key Key) *usage {
	if t.len == 0 {
		return nil
	}
	if u := t.slot(key); u.key == key {
		return u
	}
	return nil
}

func (t *usages) warm(keys []Key) {
	if t.len == 0 {
		return
	}
	for _, key := range keys {
		t.warmed += t.slots[t.home(key)].key
	}
}

func (t *usages) add(u usage) *usage {
	if 4*t.len >= 3*len(t.slots) {
		t.resize()
	}
	t.len++
	slot := t.slot(u.key)
	*slot = u
	return slot
}

func (t *usages) forgetBefore(at time.Duration) {
	for i, u := range t.slots {
		if u.key != 0 && u.at < at {
			t.slots[i] = usage{}
			t.len--
		}
	}
	t.resize()
}

// resize moves the entries to a table that they fill by half.
func (t *usages) resize() {
	old := t.slots
	t.slots = make([]usage, max(2*t.len, 8))
	for _, u := range old {
		if u.key != 0 {
			*t.slot(u.key) = u
		}
	}
}
