package receive

import (
	"hash/maphash"
	"slices"
	"sync"

	"vouch/internal/wire/batch"
)

const (
	// listsPerProducer is as many as a shard remembers.
	listsPerProducer = 4
	// maxRemembered bounds the producers. Forgetting them all costs each one a series list.
	maxRemembered = 500_000
)

// seriesLists remembers which digest stands for which labels on the wire. An entry only ever
// saves work: a shard that does not know the digest says so.
type seriesLists struct {
	mu         sync.Mutex
	byProducer map[uint64][listsPerProducer]seriesList // newest first
}

type seriesList struct {
	fingerprint uint64
	digest      batch.Digest
}

func newSeriesLists() *seriesLists {
	return &seriesLists{byProducer: map[uint64][listsPerProducer]seriesList{}}
}

func (l *seriesLists) find(producer string, fingerprint uint64) (batch.Digest, bool) {
	key := maphash.String(seed, producer)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, known := range l.byProducer[key] {
		if known.fingerprint == fingerprint {
			return known.digest, known != seriesList{}
		}
	}
	return batch.Digest{}, false
}

func (l *seriesLists) remember(producer string, fingerprint uint64, digest batch.Digest) {
	key, newest := maphash.String(seed, producer), seriesList{fingerprint, digest}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.byProducer) >= maxRemembered {
		clear(l.byProducer)
	}
	known := l.byProducer[key]
	replaced := slices.Index(known[:], newest)
	if replaced < 0 {
		replaced = len(known) - 1
	}
	copy(known[1:], known[:replaced])
	known[0] = newest
	l.byProducer[key] = known
}
