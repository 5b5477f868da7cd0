package rawstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/tsdb/wlog"
)

// ErrBusy means that a compaction or another checkpoint is under way. Try again later.
var ErrBusy = errors.New("the raw store is busy")

// A Mark is a moment in a DB's life. It holds off compaction until it has been saved.
type Mark struct {
	db   *DB
	ends map[string]logEnd // by log
}

type logEnd struct {
	segment int
	size    int64
}

// Mark notes where the TSDB's logs end. It is quick and never waits. The appending goroutine must
// call it between commits, and then have Save called. Any error but ErrBusy calls for a reopen.
func (db *DB) Mark() (*Mark, error) {
	if !db.files.TryLock() {
		return nil, ErrBusy
	}
	wal, walErr := db.endOf(walDir)
	wbl, wblErr := db.endOf(wblDir)
	if err := errors.Join(db.spoiled, walErr, wblErr); err != nil {
		db.files.Unlock()
		return nil, err
	}
	return &Mark{db: db, ends: map[string]logEnd{walDir: wal, wblDir: wbl}}, nil
}

func (db *DB) endOf(log string) (logEnd, error) {
	dir := filepath.Join(db.dir, liveDir, log)
	_, last, err := wlog.Segments(dir)
	if err != nil {
		return logEnd{}, err
	}
	info, err := os.Stat(wlog.SegmentName(dir, last))
	if err != nil {
		return logEnd{}, err
	}
	return logEnd{segment: last, size: info.Size()}, nil
}

// Save makes the samples as of the mark, and state, the DB's checkpoint: all or nothing, and
// durable once it returns. Appends may go on meanwhile. After an error, reopen the DB: a failed
// fsync may have dropped the pages that it could not write, and a second one would not say so.
func (m *Mark) Save(state State) error {
	defer m.db.files.Unlock()
	err := m.save(state)
	if errors.Is(err, fs.ErrNotExist) {
		err = m.save(state) // Retention took a block from under us.
	}
	if err != nil {
		m.db.spoiled = fmt.Errorf("cannot save a checkpoint in %s: %w", m.db.dir, err)
	}
	return m.db.spoiled
}

func (m *Mark) save(state State) error {
	live, draft := filepath.Join(m.db.dir, liveDir), filepath.Join(m.db.dir, draftDir)
	if err := makeEmpty(draft); err != nil {
		return err
	}
	files, err := m.list(live)
	if err != nil {
		return err
	}
	for i, f := range files {
		if err := os.Link(filepath.Join(live, f.Path), f.in(draft)); err != nil {
			return err
		}
		if files[i].CRC, err = m.db.saved.syncNewPart(f, f.in(draft)); err != nil {
			return err
		}
	}
	manifest, err := encodeManifest(files, state)
	if err != nil {
		return err
	}
	dir, err := commitDraft(m.db.dir, manifest)
	if err != nil {
		return err
	}
	m.db.saved = checkpoint{dir: dir, files: files}
	return nil
}

// list returns the TSDB's files as they were at the mark, sorted by path.
func (m *Mark) list(live string) ([]file, error) {
	roots := []string{walDir, wblDir}
	for _, block := range m.db.tsdb.Blocks() {
		roots = append(roots, filepath.Base(block.Dir()))
	}
	var files []file
	visit := func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if size, existed := m.sizeOf(name, info.Size()); existed {
			files = append(files, file{Path: name, Size: size})
		}
		return nil
	}
	for _, root := range roots {
		if err := fs.WalkDir(os.DirFS(live), root, visit); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(files, func(a, b file) int { return strings.Compare(a.Path, b.Path) })
	return files, nil
}

// sizeOf returns the size that a file had at the mark. Only log segments can have changed.
func (m *Mark) sizeOf(name string, now int64) (size int64, existed bool) {
	end, inLog := m.ends[path.Dir(name)]
	segment, err := strconv.Atoi(path.Base(name))
	if !inLog || err != nil || segment < end.segment {
		return now, true
	}
	return end.size, segment == end.segment
}

// syncNewPart makes f, found at path, durable and returns its checksum. It reads only what c
// does not already cover.
func (c checkpoint) syncNewPart(f file, path string) (uint32, error) {
	var covered file
	i, found := slices.BinarySearchFunc(c.files, f.Path, func(f file, path string) int { return strings.Compare(f.Path, path) })
	if found && sameFile(c.files[i].in(c.dir), path) {
		covered = c.files[i]
	}
	if covered.Size == f.Size {
		return covered.CRC, nil
	}
	if err := syncPaths(path); err != nil {
		return 0, err
	}
	return extendChecksum(covered.CRC, path, covered.Size, f.Size)
}
