//go:build !linux

package access

import (
	"syscall"
	"time"
)

func senderOf(fd uintptr) sender {
	n, err := peek(fd)
	return sender{open: n > 0 || err == syscall.EAGAIN, roundTrip: 100 * time.Millisecond} // That is a guess.
}
