package access

import "golang.org/x/sys/unix"

// A corked socket sends only full packets. Where a sandbox has no corks, a reply takes a packet more.
func cork(fd uintptr)   { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }
func uncork(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 0) }
