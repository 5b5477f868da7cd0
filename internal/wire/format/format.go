package format

import (
	"errors"
	"fmt"
)

const (
	// Current is the format that this build writes.
	Current = 8
	// Oldest is the first whose folders, spools and collectors it reads.
	Oldest = 4
	// OldestBackup is the first whose backups it restores.
	OldestBackup = 2
)

// Header is in a collector's requests, with the format that it writes, and in the replies, with the server's.
const Header = "Vouch-Format"

// ErrNewer marks bytes that are not damaged, but for a later build to read.
var ErrNewer = errors.New("upgrade the older side")

// Check fails unless a format is between the oldest that can be read and the current one. whose says what has that format.
func Check(found, oldest int, whose string) error {
	if found < oldest || found > Current {
		return fmt.Errorf("%s has format %d, and this version of Vouch knows %d to %d; run a version that knows %[2]d", whose, found, oldest, Current)
	}
	return nil
}

// CheckWriter fails unless a server of this build may take what a collector writes.
func CheckWriter(written int) error {
	switch {
	case written > Current:
		return fmt.Errorf("the collector writes format %d, and the cluster is in %d; upgrade the servers first", written, Current)
	case written < Oldest:
		return fmt.Errorf("the collector writes format %d, and this server reads %d to %d; upgrade the collector", written, Oldest, Current)
	}
	return nil
}
