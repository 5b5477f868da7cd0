package importer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// A Source is a Prometheus data folder or snapshot. It is a storage.Queryable.
type Source struct {
	// First and Last bound the times of its samples.
	First, Last int64

	blocks   []tsdb.BlockReader
	head     storage.Querier // what is not in a block yet; nil for a snapshot
	headFrom int64
	dbs      []*tsdb.DBReadOnly
}

// Open changes no file of the folder, but needs to make a temporary folder in it. The caller must call Close.
func Open(dir string) (*Source, error) {
	s := &Source{First: math.MaxInt64, Last: math.MinInt64}
	if err := s.open(dir); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot read %s as a Prometheus data folder or snapshot: %w", dir, err), s.Close())
	}
	return s, nil
}

// open uses two handles, since each call on one closes what the last has returned.
func (s *Source) open(dir string) (err error) {
	for range 2 {
		db, err := tsdb.OpenDBReadOnly(dir, "", slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		s.dbs = append(s.dbs, db)
	}
	if s.blocks, err = s.dbs[0].Blocks(); err != nil {
		return err
	}
	for _, b := range s.blocks {
		s.First, s.Last = min(s.First, b.Meta().MinTime), max(s.Last, b.Meta().MaxTime-1)
	}
	if _, err := os.Stat(filepath.Join(dir, "wal")); err == nil {
		if err := s.openHead(); err != nil {
			return err
		}
	}
	if s.First > s.Last {
		return errors.New("it has no samples")
	}
	return nil
}

// openHead also finds the head's times, which the library does not tell.
func (s *Source) openHead() (err error) {
	s.headFrom = s.Last + 1
	if s.head, err = s.dbs[1].Querier(s.headFrom, math.MaxInt64); err != nil {
		return err
	}
	var it chunkenc.Iterator
	set := s.head.Select(context.Background(), false, nil, everySeries)
	for set.Next() {
		for it = set.At().Iterator(it); it.Next() != chunkenc.ValNone; {
			s.First, s.Last = min(s.First, it.AtT()), max(s.Last, it.AtT())
		}
	}
	return set.Err()
}

// Querier reads only the blocks that overlap the times.
func (s *Source) Querier(from, to int64) (storage.Querier, error) {
	var all []storage.Querier
	for _, b := range s.blocks {
		if b.Meta().MinTime > to || b.Meta().MaxTime <= from {
			continue
		}
		q, err := tsdb.NewBlockQuerier(b, from, to)
		if err != nil {
			return nil, errors.Join(err, storage.NewMergeQuerier(all, nil, storage.ChainedSeriesMerge).Close())
		}
		all = append(all, q)
	}
	if s.head != nil && to >= s.headFrom {
		all = append(all, borrowed{s.head})
	}
	return storage.NewMergeQuerier(all, nil, storage.ChainedSeriesMerge), nil
}

type borrowed struct{ storage.Querier }

func (borrowed) Close() error { return nil }

// Close removes the temporary folder.
func (s *Source) Close() (err error) {
	if s.head != nil {
		err = s.head.Close()
	}
	for _, db := range s.dbs {
		err = errors.Join(err, db.Close())
	}
	return err
}
