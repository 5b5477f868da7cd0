package store

import (
	"context"

	"vouch/internal/batch"
)

// Places is the cluster's record of which shard each producer was given.
type Places interface {
	Place(producer string) (shard int, ok bool)
	Claim(ctx context.Context, shards map[string]int) error
}

// PlaceBy puts each new producer in the shard of its value of a label. It must come before any batch.
//
// A producer stays where it was first put, even if its label changes: a part is evaluated over all
// of one producer's series, so one that lay in two shards would be counted as two.
func (s *Store) PlaceBy(label string, places Places) { s.placeBy, s.places = label, places }

// shardOf reports false for a producer that has yet to be placed, as far as this server knows.
func (s *Store) shardOf(producer string) (shard int, ok bool) {
	if s.placeBy == "" {
		return batch.ShardOf(producer, len(s.seats)), true
	}
	return s.places.Place(producer)
}

// place claims a shard for each of the batches' producers that has none.
func (s *Store) place(ctx context.Context, encodedBatches [][]byte) error {
	if s.placeBy == "" {
		return nil
	}
	claims := map[string]int{}
	for _, encoded := range encodedBatches {
		producer, err := producerOf(encoded)
		if err != nil {
			continue
		}
		if _, placed := s.shardOf(producer); !placed {
			claims[producer] = batch.ShardOf(s.placeKey(producer, encoded), len(s.seats))
		}
	}
	if len(claims) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, verdictWait)
	defer cancel()
	return s.places.Claim(ctx, claims)
}

// placeKey is the label's first value in a batch, or else the producer's own name.
func (s *Store) placeKey(producer string, encoded []byte) string {
	var b batch.Batch
	if b.Decode(encoded) != nil {
		return producer
	}
	series, _ := b.Samples.Layout.Decode() // The shard refuses a bad layout.
	for _, l := range series {
		if value := l.Get(s.placeBy); value != "" {
			return value
		}
	}
	return producer
}
