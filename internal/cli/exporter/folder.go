package exporter

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/durable"
)

// An export's folder holds:
//
//	01J…/                     a block, with a copy of its record as vouch.json
//	vouch-export/plan.json    what the export is of
//	vouch-export/TIME.json    the record of the period that begins then, also if that has no samples
//	vouch-export/unfinished/  the block that is being written
//
// A record is saved before its block is renamed, and counts only while that block is there. So no block is ever without
// a record, and no period has two blocks.
const notesName = "vouch-export"

type folder struct {
	dir, notes string
	lock       fileutil.Releaser
}

// openFolder makes one if there is none. The caller must release its lock.
func openFolder(dir string) (*folder, error) {
	f := &folder{dir: dir, notes: filepath.Join(dir, notesName)}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isOthers := func(e fs.DirEntry) bool { return e.Name() != notesName && e.Name() != "lost+found" }
	if _, noPlan := os.Stat(f.planFile()); noPlan != nil && slices.ContainsFunc(entries, isOthers) {
		return nil, fmt.Errorf("%s is neither empty nor an export; give a new folder", dir)
	} else if err := durable.MkdirAll(f.notes, 0o700); err != nil {
		return nil, err
	} else if f.lock, _, err = fileutil.Flock(filepath.Join(f.notes, "lock")); err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another export writing there? %w", dir, err)
	}
	return f, nil
}

func (f *folder) planFile() string   { return filepath.Join(f.notes, "plan.json") }
func (f *folder) unfinished() string { return filepath.Join(f.notes, "unfinished") }

func (f *folder) recordFile(from int64) string {
	return filepath.Join(f.notes, time.UnixMilli(from).UTC().Format("20060102T150405.000Z")+".json")
}

// finished returns the record of a period, unless that has yet to be exported.
func (f *folder) finished(from int64) (*Record, error) {
	r, err := readJSON[Record](f.recordFile(from))
	if r == nil || r.Block == "" {
		return r, err
	} else if _, err = os.Stat(filepath.Join(f.dir, r.Block)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return r, err
}

// save takes the unfinished block for a record's, if that has one.
func (f *folder) save(r *Record) error {
	if r.Block == "" {
		return writeJSON(f.recordFile(r.From), r)
	} else if err := writeJSON(filepath.Join(f.unfinished(), "vouch.json"), r); err != nil {
		return err
	} else if err := writeJSON(f.recordFile(r.From), r); err != nil {
		return err
	}
	return fileutil.Rename(f.unfinished(), filepath.Join(f.dir, r.Block))
}

// readJSON returns nil if there is no such file.
func readJSON[T any](path string) (*T, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	v := new(T)
	if err = cmp.Or(err, json.Unmarshal(text, v)); err != nil {
		return nil, fmt.Errorf("cannot read %s (%w); mend it, or export into a new folder", path, err)
	}
	return v, nil
}

// writeJSON replaces a file whole, and syncs it and its folder.
func writeJSON(path string, v any) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	out := json.NewEncoder(file)
	out.SetIndent("", "\t")
	if err := cmp.Or(out.Encode(v), file.Sync(), file.Close()); err != nil {
		return err
	}
	return fileutil.Rename(file.Name(), path)
}
