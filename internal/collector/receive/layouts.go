package receive

import (
	"hash/maphash"
	"slices"
	"sync"

	"vouch/internal/wire/batch"
)

const (
	// layoutsPerProducer is as many as a shard remembers.
	layoutsPerProducer = 4
	// maxRemembered bounds the producers. Forgetting them all costs each one a layout.
	maxRemembered = 500_000
)

// layouts remembers which digest stands for which labels on the wire. An entry only ever
// saves work: a shard that does not know the digest says so.
type layouts struct {
	mu         sync.Mutex
	byProducer map[uint64][layoutsPerProducer]layout // newest first
}

type layout struct {
	fingerprint uint64
	digest      batch.Digest
}

func newLayouts() *layouts {
	return &layouts{byProducer: map[uint64][layoutsPerProducer]layout{}}
}

func (l *layouts) find(producer string, fingerprint uint64) (batch.Digest, bool) {
	key := maphash.String(seed, producer)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, known := range l.byProducer[key] {
		if known.fingerprint == fingerprint {
			return known.digest, known != layout{}
		}
	}
	return batch.Digest{}, false
}

func (l *layouts) remember(producer string, fingerprint uint64, digest batch.Digest) {
	key, newest := maphash.String(seed, producer), layout{fingerprint, digest}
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
