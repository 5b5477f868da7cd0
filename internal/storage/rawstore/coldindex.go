package rawstore

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"sync"

	"vouch/internal/storage/rawstore/catalog"
)

// A coldIndex is a catalog of series that have ended, in a file. It is in memory only while queries
// reach back to it. The file has this twice:
//
//	| the catalog, compressed | checksum |
type coldIndex struct {
	*stored // which has no samples
	label   string

	mu      sync.Mutex // guards the rest
	onDisk  bool
	catalog *catalog.Catalog
	idle    int // sweeps since that was used
}

// newColdIndex returns one that leaves memory as soon as it is written, unless a query has used it by then.
func newColdIndex(dir string, c *catalog.Catalog) *coldIndex {
	return &coldIndex{stored: newStored(dir, file{ID: rand.Uint64(), Span: c.Span(), Names: true}), label: c.Label(), catalog: c, idle: idleSweeps}
}

// read returns a sound copy, less its checksum.
func (a *coldIndex) read() ([]byte, error) {
	contents, err := os.ReadFile(a.path)
	if err != nil && !errors.Is(asDamage(err), ErrDamaged) {
		return nil, err
	} else if crc32.Checksum(contents, castagnoli) != a.CRC {
		a.damaged.Store(true)
	}
	half := int(a.Size-crc32.Size) / 2
	for at := 0; at <= half && at+half <= len(contents); at += half {
		if body, sound := unseal(contents[at : at+half]); sound {
			return body, nil
		}
	}
	return nil, fmt.Errorf("%w: both copies of the names in %s", ErrDamaged, a.path)
}

// load does not hold the lock while it waits for the disk, as checkpoints need that.
func (a *coldIndex) load() (*catalog.Catalog, error) {
	a.opening.Lock()
	defer a.opening.Unlock()
	a.mu.Lock()
	c := a.catalog
	a.idle = 0
	a.mu.Unlock()
	if c != nil {
		return c, nil
	}
	body, err := a.read()
	if err == nil {
		body, err = decompress(body)
	}
	if err == nil {
		c, err = catalog.Decode(a.label, body)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.catalog = c
	return c, err
}

func (a *coldIndex) sweep() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.idle++
	if a.idle > idleSweeps && a.onDisk {
		a.catalog = nil
	}
}

// write makes the file, unless that has been done. It belongs to the Mark.
func (a *coldIndex) write() error {
	if a.Size > 0 {
		return nil
	}
	out := new(bytes.Buffer)
	series, _ := a.catalog.Snapshot(math.MinInt64, nil)
	if err := compress(out, series.Encode); err != nil {
		return err
	}
	contents := twice(seal(out.Bytes()))
	if err := a.replace(contents); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.onDisk, a.Size, a.CRC = true, int64(len(contents)), crc32.Checksum(contents, castagnoli)
	return nil
}

func (a *coldIndex) written() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.onDisk
}

func (a *coldIndex) replace(contents []byte) error {
	return replace(a.path, func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
}

// repairColdIndexes writes each damaged one anew from its sound copy. With none, the checkpoint is spoiled,
// as it is without a manifest, so that a peer's takes its place. If there is no peer, that would only keep the log from being trimmed.
func (db *DB) repairColdIndexes() (repaired int, failures error) {
	for _, a := range db.names.Load().coldIndexes {
		if !a.damaged.Load() {
			continue
		}
		body, err := a.read()
		if errors.Is(err, ErrDamaged) && !db.cfg.Alone {
			db.mu.Lock()
			db.spoiled = err
			db.mu.Unlock()
		} else if err == nil {
			err = a.replace(twice(seal(body)))
		}
		if err == nil {
			a.damaged.Store(false)
			repaired++
		}
		failures = errors.Join(failures, err)
	}
	return repaired, failures
}
