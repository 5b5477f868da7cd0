package wal

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"vouch/internal/clock"
)

// A bootSentinel keeps the number of the last synced write outside the volume, until the machine reboots. Nothing on a
// volume can show that it was rolled back to a snapshot, but this does. It is a file in shared memory whose size is
// the number: that is set in one step, and takes no room.
type bootSentinel struct{ file *os.File } // nil if there is no place for it.

// openBootSentinel also returns the number, or zero if none is known.
func openBootSentinel(dir string) (bootSentinel, uint64) {
	dir, _ = filepath.Abs(dir) // It fails only if the folder could not have been read.
	name := fmt.Sprintf("vouch-%.16x", sha256.Sum256([]byte(clock.ReadUptime().Boot+dir)))
	for _, place := range []string{"/dev/shm", os.TempDir()} {
		file, err := os.OpenFile(filepath.Join(place, name), os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
		if err != nil {
			continue
		}
		// Anybody can make files there.
		if info, err := file.Stat(); err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			return bootSentinel{file}, uint64(info.Size())
		}
		file.Close()
	}
	return bootSentinel{}, 0
}

// set removes the file if it cannot be kept up to date.
func (s *bootSentinel) set(count uint64) {
	if s.file != nil && s.file.Truncate(int64(count)) != nil {
		_ = os.Remove(s.file.Name()) // If it stays, the next process finds it far behind the disk.
		s.close()
	}
}

func (s *bootSentinel) close() {
	s.file.Close() // A nil file only returns an error.
	s.file = nil
}
