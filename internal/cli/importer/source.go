package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
)

// A Source is a Prometheus data folder or snapshot. It is a storage.Queryable.
type Source struct {
	// First and Last bound the times of its samples.
	First, Last int64
	// Marked has the names of the blocks that are left out, since they are marked for deletion. Others have taken their place.
	Marked []string

	blocks   []block
	thanos   labels.Labels   // the external labels in its blocks
	head     storage.Querier // what is not in a block yet, and the block before it; nil for a snapshot
	headFrom int64
	dbs      []*tsdb.DBReadOnly
	links    string // the temporary folder through which the head is read
}

// A block has the times of its samples by its index. Those in its meta.json have no checksum.
type block struct {
	tsdb.BlockReader
	first, last int64
	thanos      labels.Labels
}

func measure(reader tsdb.BlockReader) (block, error) {
	b := block{BlockReader: reader, first: math.MaxInt64, last: math.MinInt64}
	ix, err := reader.Index()
	if err != nil {
		return b, err
	}
	defer ix.Close()
	name, value := index.AllPostingsKey()
	series, err := ix.Postings(context.Background(), name, value)
	if err != nil {
		return b, err
	}
	var builder labels.ScratchBuilder
	var metas []chunks.Meta
	for series.Next() {
		if err := ix.Series(series.At(), &builder, &metas); err != nil {
			return b, err
		}
		for _, chunk := range metas {
			b.first = min(b.first, chunk.MinTime)
			b.last = max(b.last, chunk.MaxTime)
		}
	}
	return b, series.Err()
}

// believed returns its meta.json, without an end beyond the first even hour after its last sample, which is where the head
// is cut. The library would pass over the head's samples up to there. An end that one of its parents had too is no damage:
// a block that is rewritten without its deleted samples keeps its end, and the head's log may still have those. That
// log would also bring back what the block's tombstones delete, if an end before its last sample were believed.
func (b block) believed() tsdb.BlockMeta {
	meta := b.Meta()
	cut := b.last - b.last%tsdb.DefaultBlockDuration + tsdb.DefaultBlockDuration
	if !b.inheritsEnd() && b.first <= b.last && (meta.MaxTime <= b.last || meta.MaxTime > cut) {
		meta.MaxTime = b.last + 1
	}
	return meta
}

// inheritsEnd holds for any undamaged block that Prometheus has made from others.
func (b block) inheritsEnd() bool {
	meta := b.Meta()
	return slices.ContainsFunc(meta.Compaction.Parents, func(p tsdb.BlockDesc) bool { return p.MaxTime == meta.MaxTime })
}

var blockName = regexp.MustCompile(`^[0-9A-Z]{26}$`)

// Open changes no file of the folder, but needs to make temporary folders in it. The caller must call Close.
func Open(dir string) (*Source, error) { return open(dir, true) }

// open takes blocks with different Thanos labels unless they must be of one server.
func open(dir string, ofOneServer bool) (*Source, error) {
	s := &Source{First: math.MaxInt64, Last: math.MinInt64}
	if err := s.open(dir, ofOneServer); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot read %s as a Prometheus data folder or snapshot: %w", dir, err), s.Close())
	}
	return s, nil
}

func (s *Source) openDB(dir string) (*tsdb.DBReadOnly, error) {
	db, err := tsdb.OpenDBReadOnly(dir, "", slog.New(slog.DiscardHandler))
	if err == nil {
		s.dbs = append(s.dbs, db)
	}
	return db, err
}

func (s *Source) open(dir string, ofOneServer bool) error {
	db, err := s.openDB(dir)
	if err != nil {
		return err
	}
	readers, err := db.Blocks()
	if err != nil {
		return err
	}
	marks, _ := fs.Glob(os.DirFS(dir), "*/"+deletionMark) // The pattern is valid.
	for _, mark := range marks {
		s.Marked = append(s.Marked, filepath.Dir(mark))
	}
	for _, reader := range readers {
		if slices.Contains(s.Marked, filepath.Base(block{BlockReader: reader}.dir())) {
			continue
		}
		b, err := measure(reader)
		if err != nil {
			return fmt.Errorf("the index of the block %s: %w", filepath.Base(b.dir()), err)
		}
		s.blocks = append(s.blocks, b)
		s.First = min(s.First, b.first)
		s.Last = max(s.Last, b.last)
	}
	if err := errors.Join(s.checkBlocks(dir), s.readThanosLabels(ofOneServer)); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(dir, "wal")); err == nil {
		if err := s.openHead(dir); err != nil {
			return err
		}
	}
	if s.First > s.Last && s.Marked != nil {
		return errors.New("all its blocks are marked for deletion; copy those that have replaced them")
	} else if s.First > s.Last {
		return errors.New("it has no samples")
	}
	return nil
}

// checkBlocks fails for a block that the library has passed over, as it does if meta.json cannot be read.
func (s *Source) checkBlocks(dir string) error {
	taken := map[string]bool{}
	for _, b := range s.blocks {
		taken[filepath.Base(b.dir())] = true
		for _, parent := range b.Meta().Compaction.Parents { // Prometheus may have stopped while it was deleting them.
			taken[parent.ULID.String()] = true
		}
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if blockName.MatchString(e.Name()) && !taken[e.Name()] && !slices.Contains(s.Marked, e.Name()) {
			return fmt.Errorf("the block %s is not a folder with a readable meta.json; copy it again, or move it away to do without its samples", e.Name())
		}
	}
	return err
}

// readThanosLabels finds the external labels, which are only in each meta.json.
func (s *Source) readThanosLabels(ofOneServer bool) error {
	for i, b := range s.blocks {
		text, err := os.ReadFile(filepath.Join(b.dir(), metaFile))
		meta, unparsed := parseThanosMeta(text)
		if err := errors.Join(err, unparsed); err != nil {
			return err
		}
		if meta.isDownsampled() {
			return fmt.Errorf("the block %s is downsampled, and has no raw samples; move such blocks away", filepath.Base(b.dir()))
		}
		own := meta.labels()
		s.blocks[i].thanos = own
		if s.thanos.IsEmpty() {
			s.thanos = own
		} else if ofOneServer && !own.IsEmpty() && !labels.Equal(s.thanos, own) {
			return fmt.Errorf("its blocks are from different servers, with the Thanos labels %s and %s; "+
				"give each server's blocks a folder of their own, and import only one replica of a pair", s.thanos, own)
		}
	}
	return nil
}

func (b block) dir() string { return b.BlockReader.(*tsdb.Block).Dir() }

// Blocks returns the names of its blocks.
func (s *Source) Blocks() (names []string) {
	for _, b := range s.blocks {
		names = append(names, b.Meta().ULID.String())
	}
	slices.Sort(names)
	return names
}

// openHead also finds the head's times, which the library does not tell.
func (s *Source) openHead(dir string) error {
	if err := s.linkHead(dir); err != nil {
		return err
	}
	db, err := s.openDB(s.links)
	if err != nil {
		return err
	}
	if s.head, err = db.Querier(math.MinInt64, math.MaxInt64); err != nil {
		return err
	}
	var it chunkenc.Iterator
	s.headFrom = math.MaxInt64
	set := s.head.Select(context.Background(), false, nil, everySeries)
	for set.Next() {
		for it = set.At().Iterator(it); it.Next() != chunkenc.ValNone; {
			s.headFrom, s.Last = min(s.headFrom, it.AtT()), max(s.Last, it.AtT())
		}
		if it.Err() != nil {
			return it.Err()
		}
	}
	s.First = min(s.First, s.headFrom)
	return set.Err()
}

// linkHead makes a folder that has the head, and of the blocks only the last that was cut from it. The library takes the head
// to begin where a folder's last block ends. But one of out-of-order samples, for instance, may end hours into the head.
func (s *Source) linkHead(dir string) (err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if s.links, err = os.MkdirTemp(dir, "tmp_vouch_import"); err != nil {
		return err
	}
	var last *block
	for _, b := range s.blocks {
		c := b.Meta().Compaction
		isOrdinary := !c.FromOutOfOrder() && !c.FromStaleSeries() && !c.FromSelectedSeries()
		if isOrdinary && (last == nil || b.believed().MaxTime > last.believed().MaxTime) {
			last = &b
		}
	}
	// Its samples cannot tell where it ends, since the last may have been deleted. A guess would lose samples, or bring those back.
	if last != nil && len(last.Meta().Compaction.Parents) > 0 && !last.inheritsEnd() {
		return fmt.Errorf("the meta.json of the block %s is damaged, as its maxTime is not that of its last parent; copy it again, or correct the wrong one", filepath.Base(last.dir()))
	}
	paths := []string{"wal", "wbl", "chunks_head"}
	if last != nil { // A link to its whole folder would be passed over.
		block := filepath.Base(last.dir())
		for _, name := range []string{"index", "chunks", "tombstones"} {
			paths = append(paths, filepath.Join(block, name))
		}
		meta, _ := json.Marshal(last.believed()) // It was read from JSON.
		err = errors.Join(os.Mkdir(filepath.Join(s.links, block), 0o700), os.WriteFile(filepath.Join(s.links, block, "meta.json"), meta, 0o600))
	}
	for _, path := range paths { // A link to nothing is like a file that is not there.
		err = errors.Join(err, os.Symlink(filepath.Join(dir, path), filepath.Join(s.links, path)))
	}
	return err
}

// Querier reads only the blocks that overlap the times.
func (s *Source) Querier(from, to int64) (storage.Querier, error) {
	var all []storage.Querier
	for _, b := range s.blocks {
		if b.first > to || b.last < from {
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

// Close removes the temporary folders.
func (s *Source) Close() (err error) {
	if s.head != nil {
		err = s.head.Close()
	}
	for _, db := range s.dbs {
		err = errors.Join(err, db.Close())
	}
	return errors.Join(err, os.RemoveAll(s.links))
}
