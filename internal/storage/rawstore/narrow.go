package rawstore

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/catalog"
)

// Narrow drops the labels and the samples of all producers but some, and writes the segments anew without them.
// It is for a DB that has just been opened, and that nobody else uses. The next checkpoint makes it last.
func (db *DB) Narrow(ctx context.Context, stays func(producer string) bool) error {
	leaving := tombstone{LastHead: math.MaxInt, Span: bundle.Always, Series: map[bundle.ID]bundle.Slots{}}
	narrow := func(c *catalog.Catalog) *catalog.Catalog {
		others, _ := c.Snapshot(math.MinInt64, func(producer string, _ int64) bool { return !stays(producer) })
		for _, id := range others.Catalog().Bundles() {
			leaving.Series[id] = ^bundle.Slots(0)
		}
		own, _ := c.Snapshot(math.MinInt64, func(producer string, _ int64) bool { return stays(producer) })
		return own.Catalog()
	}
	before := db.names.Load()
	after := &names{live: narrow(before.live), dropped: before.dropped, earlier: new(sync.Map)}
	for _, index := range before.coldIndexes {
		cold, err := index.load()
		if err != nil {
			return err
		}
		if own := narrow(cold); own.Len() > 0 {
			after.coldIndexes = append(after.coldIndexes, newColdIndex(db.cfg.Dir, own))
		}
		release([]*stored{index.stored})
	}
	db.names.Store(after)

	deleted := append(slices.Clip(db.tombstones), leaving)
	for _, s := range slices.Clone(db.segments) {
		if err := db.merge(ctx, []*stored{s}, deleted); err != nil {
			return fmt.Errorf("cannot divide the samples: %w", err)
		}
	}
	db.tombstones = nil
	return nil
}
