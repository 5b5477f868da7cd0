package rawstore

import (
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/prometheus/prometheus/storage"
)

// The TSDB panics if it cannot write a full chunk to disk. So it is never left to do that on its
// own timer, and is asked to only while there is room.

// spareRoom is for the log and the other shards, which write meanwhile.
const spareRoom = 8 << 20

// needRoom returns an error unless dir's disk can take so many more bytes.
func needRoom(dir string, bytes int64) error {
	var disk syscall.Statfs_t
	if err := syscall.Statfs(dir, &disk); err != nil {
		return fmt.Errorf("cannot measure the disk of %s: %w", dir, err)
	}
	if free := int64(disk.Bavail) * int64(disk.Bsize); free < bytes+spareRoom {
		return fmt.Errorf("the disk of %s is nearly full: %d MiB are free and %d needed; free some, or lower the retention",
			dir, free>>20, (bytes+spareRoom)>>20)
	}
	return nil
}

// replayRoom is what replaying a checkpoint's logs may write. Chunks are under half their size.
func (c checkpoint) replayRoom() (bytes int64) {
	for _, f := range c.files {
		if f.isLog() {
			bytes += f.Size / 2
		}
	}
	return bytes
}

// moveChunks takes full chunks out of the heap.
func (db *DB) moveChunks() error {
	const chunkBytes = 1024
	if err := needRoom(db.dir, int64(db.Series())*chunkBytes); err != nil {
		return err
	}
	db.tsdb.ForceHeadMMap()
	return nil
}

// closeTSDB survives a full disk. Closing writes out chunks, though we are about to delete them.
func (db *DB) closeTSDB() (err error) {
	defer func() {
		if fault := recover(); fault != nil {
			if cause, ok := fault.(error); !ok || !errors.Is(cause, syscall.ENOSPC) && needRoom(db.dir, 0) == nil {
				panic(fault)
			}
			// With no chunk left in memory, the head gets as far as releasing its files.
			err = errors.Join(db.tsdb.Head().Truncate(math.MaxInt64), db.tsdb.Head().Close())
		}
	}()
	return db.tsdb.Close()
}

// carefulAppender looks before it commits, as an out-of-order sample can fill a chunk there.
type carefulAppender struct {
	storage.Appender
	dir string
}

func (a carefulAppender) Commit() error {
	if err := needRoom(a.dir, 0); err != nil {
		return errors.Join(err, a.Rollback())
	}
	return a.Appender.Commit()
}
