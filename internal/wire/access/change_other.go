//go:build !linux

package access

import (
	"syscall"
	"time"
)

func senderOf(fd uintptr) (open bool, silent time.Duration) {
	n, err := peek(fd)
	return n > 0 || err == syscall.EAGAIN, 0
}
