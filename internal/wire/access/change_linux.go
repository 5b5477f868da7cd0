package access

import (
	"time"

	"golang.org/x/sys/unix"
)

// senderOf sees a close behind unread bytes too, such as those with which TLS takes its leave.
func senderOf(fd uintptr) (open bool, silent time.Duration) {
	const established = 1
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil { // A sandbox may not tell.
		return true, 0
	}
	return info.State == established, time.Duration(info.Last_data_recv) * time.Millisecond
}
