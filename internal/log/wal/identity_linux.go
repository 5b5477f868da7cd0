package wal

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fileIdentity is a file's inode and birth time. They survive a rename, a chown
// and a reboot, but no tool can carry them over to a copy.
func fileIdentity(path string) string {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &s) != nil {
		return ""
	}
	return fmt.Sprintf("%d@%d.%09d", s.Ino, s.Btime.Sec, s.Btime.Nsec)
}
