package rawstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"vouch/internal/storage/rawstore/catalog"
	"vouch/internal/wire/codec"
)

// A coldIndex is a catalog of series that have ended, in a file. It is in memory only while queries
// reach back to it. Otherwise a series costs the four bytes of its fingerprint, by which a new series is
// told from one that has come back without a look at the disk. The file has this twice:
//
//	| number of fingerprints | fingerprints | the catalog, compressed | checksum |
type coldIndex struct {
	*stored // which has no samples
	label   string

	mu      sync.Mutex // guards the rest
	prints  []uint32   // sorted; nil until it has been written
	catalog *catalog.Catalog
	idle    int // sweeps since that was used
}

func newColdIndex(dir string, c *catalog.Catalog) *coldIndex {
	return &coldIndex{stored: newStored(dir, file{ID: rand.Uint64(), Span: c.Span(), Names: true}), label: c.Label(), catalog: c}
}

func openColdIndex(dir, producerLabel string, f file) (*coldIndex, error) {
	a := &coldIndex{stored: newStored(dir, f), label: producerLabel}
	body, err := a.read()
	if err != nil {
		return nil, err
	}
	a.prints, _ = splitColdIndex(body)
	return a, nil
}

func splitColdIndex(body []byte) (prints []uint32, compressed []byte) {
	d := codec.NewDecoder(body)
	prints = make([]uint32, d.CountOf(4))
	_, _ = binary.Decode(d.Take(uint64(4*len(prints))), binary.LittleEndian, prints) // CountOf has checked the size.
	return prints, d.Rest()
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

func (a *coldIndex) mayHave(print uint32) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, found := slices.BinarySearch(a.prints, print)
	return found || a.prints == nil
}

// load does not hold the lock while it waits for the disk, as appends need that.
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
		_, compressed := splitColdIndex(body)
		body, err = decompress(compressed)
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
	if a.idle > idleSweeps && a.prints != nil {
		a.catalog = nil
	}
}

// write makes the file, unless that has been done. It belongs to the Mark.
func (a *coldIndex) write() error {
	if a.Size > 0 {
		return nil
	}
	prints := a.catalog.Fingerprints()
	body, _ := binary.Append(binary.AppendUvarint(nil, uint64(len(prints))), binary.LittleEndian, prints) // Plain numbers cannot fail.
	out := bytes.NewBuffer(body)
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
	a.prints, a.Size, a.CRC = prints, int64(len(contents)), crc32.Checksum(contents, castagnoli)
	return nil
}

func (a *coldIndex) written() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.prints != nil
}

func (a *coldIndex) replace(contents []byte) error {
	return replace(a.path, func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
}

// repairColdIndexes writes each damaged one anew from its sound copy. With none, the checkpoint is spoiled,
// as it is without a manifest.
func (db *DB) repairColdIndexes() (repaired int, failures error) {
	for _, a := range db.names.Load().coldIndexes {
		if !a.damaged.Load() {
			continue
		}
		body, err := a.read()
		if errors.Is(err, ErrDamaged) {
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
