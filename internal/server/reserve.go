package server

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"time"

	"vouch/internal/sched/pause"
)

// The way out of a full disk is a restart with a lower retention, and a server must write a little before it can delete
// anything. So it keeps a file that only takes room. Each start on a full disk gives up a slice, since a running
// server soon fills what it gets, and the first restart may not be the one that lowers the retention.
const reserveBytes, reserveSlice = 2 << 20, 128 << 10

// A reserve is that file, and what its disk has free.
type reserve struct {
	path string
	free func() int64
}

func (c Config) reserve() reserve {
	return reserve{filepath.Join(c.Dir, "reserve"), func() int64 {
		disk := diskOf(c.Dir)
		return int64(disk.Bavail) * int64(disk.Bsize)
	}}
}

func (r reserve) size() int64 {
	if info, err := os.Stat(r.path); err == nil {
		return info.Size()
	}
	return 0
}

// draw makes room for a start, if there is none.
func (r reserve) draw() {
	if r.free() < reserveSlice {
		_ = os.Truncate(r.path, max(0, r.size()-reserveSlice)) // If there is none, the start says that the disk is full.
	}
}

// keep refills the reserve until ctx ends.
func (r reserve) keep(ctx context.Context) {
	for running := true; running; running = pause.For(ctx, time.Minute) {
		r.refill()
	}
}

// refill waits for a disk that has plenty of room.
func (r reserve) refill() {
	if r.size() < reserveBytes && r.free() >= 4*reserveBytes {
		data := make([]byte, reserveBytes)
		rand.Read(data)                       // A disk may compress zeros away.
		_ = os.WriteFile(r.path, data, 0o600) // It is tried again.
	}
}
