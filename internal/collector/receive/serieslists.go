package receive

import (
	"sync"

	"vouch/internal/wire/batch"
)

const (
	// A generation of series lists lasts listsLife, unless it is full sooner. A list that has not come for two is sent whole again.
	// That is mostly a piece that the end of a request has cut in two. Its shard soon forgets it, and would have to ask.
	listsLife = 150_000
	// maxLists is 40,000 hosts' from a pair with 25 queues each, and takes about 100 MiB.
	maxLists = 2_000_000
)

// seriesLists remembers which digest stands for which labels on the wire, by their fingerprint. A Prometheus has one list
// for each target in each of its queues. An entry only ever saves work: a shard that does not know the digest says so.
type seriesLists struct {
	mu         sync.Mutex // guards the rest
	since      int64
	young, old map[uint64]batch.Digest
}

func newSeriesLists() *seriesLists { return &seriesLists{young: map[uint64]batch.Digest{}} }

// age begins a new generation if it is time.
func (l *seriesLists) age(now int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now > l.since+listsLife || len(l.young) >= maxLists {
		l.since = now
		l.old = l.young
		l.young = map[uint64]batch.Digest{}
	}
}

func (l *seriesLists) find(fingerprint uint64) (batch.Digest, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if digest, known := l.young[fingerprint]; known {
		return digest, true
	}
	digest, known := l.old[fingerprint]
	if known {
		l.young[fingerprint] = digest
	}
	return digest, known
}

func (l *seriesLists) remember(fingerprint uint64, digest batch.Digest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.young[fingerprint] = digest
}
