package shard

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// Each submitted batch is weighed by its producer's series. Looking a producer up takes the roster's lock and four reads of
// memory, so that is done only for one that may have more than largeFrom. Any other is taken to have half as many.
const largeFrom = 512

// largeProducers has a bit set, by the hash of its name, for each that has been large.
type largeProducers [256]atomic.Uint64

func (l *largeProducers) bitOf(producer string) (word *atomic.Uint64, bit uint64) {
	hash := xxhash.Sum64String(producer) >> 32 // Its lowest bits choose the shard.
	return &l[hash/64%uint64(len(l))], 1 << (hash % 64)
}

func (l *largeProducers) note(producer string, series int) {
	if series > largeFrom {
		word, bit := l.bitOf(producer)
		word.Or(bit)
	}
}

// SeriesOf is about how many series a producer has. Any goroutine may ask.
func (s *Shard) SeriesOf(producer string) int {
	if word, bit := s.large.bitOf(producer); word.Load()&bit != 0 {
		if c := s.Roster().Catalog(producer); c != nil {
			return c.Names().Len()
		}
	}
	return largeFrom / 2
}
