package access

import (
	"time"

	"golang.org/x/sys/unix"
)

// senderOf sees a close behind unread bytes too, such as those with which TLS takes its leave.
// It has the kernel acknowledge them at once, since a close may be waiting for that.
func senderOf(fd uintptr) sender {
	const established = 1
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil { // A sandbox may not tell.
		return sender{open: true}
	}
	return sender{
		open:      info.State == established,
		silent:    time.Duration(info.Last_data_recv) * time.Millisecond,
		roundTrip: time.Duration(info.Rtt+4*info.Rttvar)*time.Microsecond + time.Millisecond,
	}
}
