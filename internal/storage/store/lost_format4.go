package store

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/wire/batch"
)

// Format 4 had no room for lost time in a checkpoint. So version 0.3, while its cluster was in that format, kept such time in a
// file, which is still read, and passed on with the inventories. This can go once no retention reaches back to format 4.

// unsavedLosses are those spans, by shard.
type unsavedLosses struct {
	path string

	mu     sync.Mutex           // guards the rest
	spans  map[int][]batch.Span // replaced, never changed
	onDisk bool
}

func (u *unsavedLosses) load(dir string) {
	u.path = filepath.Join(dir, "lost.json")
	u.onDisk = true
	text, _ := os.ReadFile(u.path)     // Mostly there is none.
	_ = json.Unmarshal(text, &u.spans) // The other stores have them too.
}

func (u *unsavedLosses) all() map[int][]batch.Span {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.spans
}

func (u *unsavedLosses) add(shard int, spans []batch.Span) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, span := range spans {
		if span.To != batch.Forever && !slices.Contains(u.spans[shard], span) {
			next := map[int][]batch.Span{}
			maps.Copy(next, u.spans)
			next[shard] = append(slices.Clip(next[shard]), span)
			u.spans = next
			u.onDisk = false
		}
	}
}

// save writes the file if it lacks any.
func (u *unsavedLosses) save() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.onDisk {
		return nil
	}
	text, _ := json.Marshal(u.spans) // Plain numbers cannot fail.
	f, err := os.Create(u.path + ".new")
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = fileutil.Rename(f.Name(), u.path)
	}
	u.onDisk = err == nil
	return err
}

// Lost lists the times that a shard may have lost, of which its roster may not know.
func (s *Store) Lost(shard int) []batch.Span { return s.unsavedLosses.all()[shard] }
