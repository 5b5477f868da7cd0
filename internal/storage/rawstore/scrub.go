package rawstore

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const scrubBlock = 256 << 10

// Scrub reads from the disk itself the segment that has gone unchecked longest, and leaves it to Repair if
// it is not what was written. It calls pace after each block.
func (db *DB) Scrub(ctx context.Context, pace func(bytes int)) error {
	s := db.nextToScrub()
	if s == nil {
		return nil
	}
	sum, err := Checksum(ctx, s.path, pace)
	if errors.Is(asDamage(err), ErrDamaged) || err == nil && sum != s.CRC {
		s.damaged.Store(true) // If it has been merged away meanwhile, nobody looks.
		return nil
	}
	return err
}

// nextToScrub goes round by the segments' random names, so that restarts starve none of them.
func (db *DB) nextToScrub() *stored {
	db.mu.Lock()
	defer db.mu.Unlock()
	if len(db.segments) == 0 {
		return nil
	}
	next := slices.MinFunc(db.files(), func(a, b *stored) int { return cmp.Compare(a.ID-db.scrubbed-1, b.ID-db.scrubbed-1) })
	db.scrubbed = next.ID
	return next
}

// Checksum returns the CRC-32C of a file. It goes past the page cache where it can: a copy in memory says nothing of the disk, and old
// data should not push out what queries read.
func Checksum(ctx context.Context, path string, pace func(bytes int)) (sum uint32, _ error) {
	f, err := os.OpenFile(path, os.O_RDONLY|uncached, 0)
	if errors.Is(err, unix.EINVAL) {
		f, err = os.Open(path)
	}
	if err != nil {
		return 0, err
	}
	defer f.Close()
	block, err := unix.Mmap(-1, 0, scrubBlock, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE) // Such reads need it aligned.
	if err != nil {
		return 0, err
	}
	defer unix.Munmap(block)
	for ctx.Err() == nil {
		n, err := f.Read(block)
		if err == io.EOF {
			return sum, nil
		} else if err != nil {
			return 0, err
		}
		sum = crc32.Update(sum, castagnoli, block[:n])
		pace(n)
	}
	return 0, ctx.Err()
}
