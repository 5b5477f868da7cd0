package receive

import (
	"math/bits"
	"sync"

	"vouch/internal/wire/batch"
)

const (
	// A generation of series lists lasts listsLife, unless the table is full sooner. A list that has not come for a whole one is sent
	// in full again. That is mostly a piece that the end of a request has cut in two. Its shard soon forgets it, and would have to ask.
	listsLife = 150_000
	// A list that has come again lasts until the next of every sweepEvery generations. Its sender may be at another gateway, and come back.
	sweepEvery = 12
	// maxLists is 40,000 hosts' from a pair with 50 queues each. Each takes 30 to 48 bytes.
	maxLists = 4_000_000
	// A known list's metadata is sent again once in so many generations, which is well within the time for which a shard keeps it.
	describeEvery = 4
)

// seriesLists remembers which digest stands for which labels on the wire, by their fingerprint. A Prometheus has one list
// for each target in each of its queues. An entry only ever saves work: a shard that does not know the digest says so.
//
// It is far larger than a processor's cache, so it is a flat table, in which finding an entry mostly takes one read of memory.
type seriesLists struct {
	mu         sync.Mutex // guards the rest
	since      int64
	generation uint64
	slots      []knownList // each is at the first free place from that of its key, and some are always free
	taken      int
}

type knownList struct {
	key    uint64 // a fingerprint, whose lowest bits are the next three; 0 in a free slot
	digest batch.Digest
}

const (
	usedBit     = 1 << iota // the list has come in this generation
	takenBit                // always set
	recurredBit             // it has come again since it was remembered

	flagBits = usedBit | takenBit | recurredBit
)

func newSeriesLists() *seriesLists {
	l := &seriesLists{}
	l.resize()
	return l
}

// slot returns that of a fingerprint, or the free one where it would go.
func (l *seriesLists) slot(fingerprint uint64) *knownList {
	key := fingerprint | flagBits
	i, _ := bits.Mul64(key, uint64(len(l.slots)))
	for l.slots[i].key != 0 && l.slots[i].key|flagBits != key {
		i++
		if i == uint64(len(l.slots)) {
			i = 0
		}
	}
	return &l.slots[i]
}

// recognize gives their digests to the pieces whose lists are known.
func (l *seriesLists) recognize(pieces []piece) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range pieces {
		g := &pieces[i]
		if g.unlabelled > 0 {
			continue
		}
		known := l.slot(g.fingerprint)
		g.digest = known.digest
		if known.key != 0 {
			g.describeAgain = l.isDueToDescribe(known, g.fingerprint)
			known.key |= usedBit | recurredBit
		}
	}
}

func (l *seriesLists) isDueToDescribe(known *knownList, fingerprint uint64) bool {
	return known.key&usedBit == 0 && (fingerprint+l.generation)%describeEvery == 0
}

func (l *seriesLists) knows(fingerprint uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slot(fingerprint).key != 0
}

// withoutLabels is recognize for one list. It does nothing, and reports false, if the piece would need its labels or its metadata.
func (l *seriesLists) withoutLabels(fingerprint uint64) (batch.Digest, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	known := l.slot(fingerprint)
	if known.key == 0 || l.isDueToDescribe(known, fingerprint) {
		return batch.Digest{}, false
	}
	known.key |= usedBit | recurredBit
	return known.digest, true
}

// confirm notes of the pieces whose lists are known that they were guessed rightly.
func (l *seriesLists) confirm(pieces []piece) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range pieces {
		g := &pieces[i]
		g.guessed = g.guessed && l.slot(g.fingerprint).key == 0
	}
}

func (l *seriesLists) remember(fingerprint uint64, digest batch.Digest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.taken >= maxLists {
		l.forgetUnused(true)
	}
	if l.taken >= len(l.slots)/5*4 {
		l.resize()
	}
	slot := l.slot(fingerprint)
	if slot.key == 0 {
		l.taken++
	}
	*slot = knownList{fingerprint&^recurredBit | takenBit | usedBit, digest}
}

// age begins a new generation if it is time, and reports that.
func (l *seriesLists) age(now int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now <= l.since+listsLife {
		return false
	}
	l.since = now
	l.forgetUnused((l.generation+1)%sweepEvery == 0)
	return true
}

func (l *seriesLists) forgetUnused(sweep bool) {
	l.generation++
	for i, known := range l.slots {
		switch {
		case known.key&usedBit != 0:
			l.slots[i].key &^= usedBit
		case known.key&recurredBit != 0 && !sweep:
		case known.key != 0:
			l.slots[i] = knownList{}
			l.taken--
		}
	}
	l.resize()
}

// resize moves the entries to a table that they fill by half.
func (l *seriesLists) resize() {
	old := l.slots
	l.slots = make([]knownList, max(2*l.taken, 64))
	for _, known := range old {
		if known.key != 0 {
			*l.slot(known.key) = known
		}
	}
}
