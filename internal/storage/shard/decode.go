package shard

import (
	"iter"
	"slices"

	"vouch/internal/prefetch"
	"vouch/internal/roster"
	"vouch/internal/wire/batch"
)

// Decode yields each of a record's batches, or why it cannot be decoded. A batch lasts until the next.
func (s *Shard) Decode(batches [][]byte) iter.Seq2[*batch.Batch, error] {
	return func(yield func(*batch.Batch, error) bool) {
		for some := range slices.Chunk(batches, roster.LookAheadBatches) {
			for _, encoded := range some {
				prefetch.Slice(encoded)
			}
			decode := func(i int, producer string) bool {
				s.batch.Producer = producer // This spares decoding a copy.
				return yield(&s.batch, s.batch.Decode(some[i]))
			}
			if !s.roster.LookAhead(some, decode) {
				return
			}
		}
	}
}
