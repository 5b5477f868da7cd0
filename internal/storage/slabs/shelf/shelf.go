// Package shelf keeps bytes that are seldom read in temporary files, and so out of the heap.
//
// A refresh reads a panel's newest step. The rest of its hour is read when somebody opens the dashboard, yet it is
// a third of a server's memory. On a shelf it is in the kernel's cache while there is room, and on the disk otherwise.
//
// The files have no names, so nothing is left to clean up after a crash. Nor is anything freed by hand: a file lasts as
// long as some [Item] in it is reachable. Items that expire at about the same time share one, so that weeks of one view
// do not keep the past hours of all the others.
//
// # What must hold
//
//  1. An item gives back the very bytes that were put, or an error.
//  2. Only what can be computed again goes on a shelf, since nothing is synced.
package shelf

import (
	"errors"
	"hash/crc32"
	"maps"
	"math/bits"
	"os"
	"sync/atomic"
)

var errDamaged = errors.New("the bytes on the disk have changed")

// A Shelf is for one goroutine. Times are in any one unit.
type Shelf struct {
	dir   string
	files map[int64]*file // by when all that they hold has expired
}

type file struct {
	*os.File
	size int64
}

// New returns an empty one, which makes its files in a folder.
func New(dir string) *Shelf { return &Shelf{dir: dir, files: map[int64]*file{}} }

// Put writes bytes that will be wanted from one time for a lifetime. They can still be read after that.
func (s *Shelf) Put(data []byte, from, lifetime int64) (*Item, error) {
	grain := int64(1) << bits.Len64(uint64(lifetime/8))
	f, err := s.fileFor(((from+lifetime)/grain + 1) * grain)
	if err != nil {
		return nil, err
	}
	if _, err := f.WriteAt(data, f.size); err != nil {
		return nil, err
	}
	item := &Item{file: f.File, offset: f.size, size: len(data), checksum: crc32.ChecksumIEEE(data)}
	f.size += int64(len(data))
	return item, nil
}

func (s *Shelf) fileFor(expiry int64) (*file, error) {
	if f := s.files[expiry]; f != nil {
		return f, nil
	}
	created, err := os.CreateTemp(s.dir, "shelf-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(created.Name()); err != nil {
		return nil, errors.Join(err, created.Close())
	}
	s.files[expiry] = &file{File: created}
	return s.files[expiry], nil
}

// Expire lets go of the files whose time has passed, and returns the size of the others.
func (s *Shelf) Expire(now int64) (bytes int64) {
	maps.DeleteFunc(s.files, func(expiry int64, _ *file) bool { return expiry < now })
	for _, f := range s.files {
		bytes += f.size
	}
	return bytes
}

// Close frees the disk at once. The items that have not expired are then lost.
func (s *Shelf) Close() {
	for _, f := range s.files {
		f.Close() // Nothing in it is wanted any more.
	}
	clear(s.files)
}

// An Item is some bytes on a shelf. Any goroutine may use it.
type Item struct {
	file     *os.File
	offset   int64
	size     int
	checksum uint32
	lost     atomic.Bool
}

// Len is the number of bytes.
func (it *Item) Len() int { return it.size }

// Read returns them in new memory.
func (it *Item) Read() ([]byte, error) {
	data := make([]byte, it.size)
	_, err := it.file.ReadAt(data, it.offset)
	if err == nil && crc32.ChecksumIEEE(data) != it.checksum {
		err = errDamaged
	}
	if err != nil {
		it.lost.Store(true)
		return nil, err
	}
	return data, nil
}

// Lost reports whether a Read has failed.
func (it *Item) Lost() bool { return it.lost.Load() }
