package format

import (
	"fmt"
	"sync/atomic"
)

const (
	// Current is the newest format that this build knows.
	Current = 9
	// OldestLive is the first that it can serve in. Its servers write that until an upgrade is finalized, and its collectors always do.
	OldestLive = 8
	// Oldest is the first whose folders, spools and collectors it reads.
	Oldest = 4
	// OldestBackup is the first whose backups it restores.
	OldestBackup = 2
)

// Header is in a collector's requests, with the format that it writes, and in the replies, with the server's.
const Header = "Vouch-Format"

// InUse is the format that a server writes. The zero value, like nil, is OldestLive.
type InUse struct{ raised atomic.Int64 }

// Format may be called from any goroutine.
func (u *InUse) Format() int {
	if u == nil {
		return OldestLive
	}
	return max(OldestLive, int(u.raised.Load()))
}

// Raise never lowers it. One goroutine at a time may call it.
func (u *InUse) Raise(to int) { u.raised.Store(int64(max(to, u.Format()))) }

// Check fails unless a format is between the oldest that can be read and the current one. whose says what has that format.
func Check(found, oldest int, whose string) error {
	if found < oldest || found > Current {
		return fmt.Errorf("%s has format %d, and this version of Vouch knows %d to %d; run a version that knows %[2]d", whose, found, oldest, Current)
	}
	return nil
}

// CheckWriter fails unless a cluster that is in some format may take what a collector writes.
func CheckWriter(written, inUse int) error {
	switch {
	case written > inUse:
		return fmt.Errorf("the collector writes format %d, and the cluster is in %d; upgrade the servers first", written, inUse)
	case written < Oldest:
		return fmt.Errorf("the collector writes format %d, and this server reads %d to %d; upgrade the collector", written, Oldest, inUse)
	}
	return nil
}
