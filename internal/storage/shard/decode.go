package shard

import (
	"iter"
	"slices"

	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// Decode yields each of a record's batches, or why it cannot be decoded. A batch lasts until the next.
func (s *Shard) Decode(batches [][]byte) iter.Seq2[*batch.Batch, error] {
	return func(yield func(*batch.Batch, error) bool) {
		for some := range slices.Chunk(batches, roster.LookAheadBatches) {
			for i, producer := range s.roster.LookAhead(some) {
				s.batch.Producer = producer // This spares decoding a copy.
				if !yield(&s.batch, s.batch.Decode(some[i])) {
					return
				}
			}
		}
	}
}
