package rawstore

import "golang.org/x/sys/unix"

const uncached = unix.O_DIRECT

// willRead has the disk start on some bytes of a segment that is held and loaded, and does not wait.
func (s *stored) willRead(start, end int64) {
	if start < end {
		_ = unix.Fadvise(int(s.open.Fd()), start, end-start, unix.FADV_WILLNEED) // It is only advice.
	}
}
