package format

import (
	"errors"
	"fmt"
	"strconv"
)

// The formats, by what each has added.
const (
	// Partials has version 3 of a batch, which carries a collector's partials, and exemplars.
	Partials = 4
	// Archives, which came with it, has the recording rules' own retentions and their blocks in the ledger.
	Archives = Partials
	// Deletions, which did too, has the record that deletes series.
	Deletions = Partials
	// Mended changes what a shard makes of its log, where format 4 lost samples or left missing ones unnamed. It has
	// version 5 of a shard's record, from the first of which those rules hold. CHANGELOG.md lists the rest.
	Mended = 5

	newest = Mended
)

// Header is in a collector's requests, with the format that it writes, and in the replies, with the cluster's.
const Header = "Vouch-Format"

// behind is set by the linker, to make a build that lacks that many of the newest formats. Tests upgrade from it.
var behind string

var lacking, _ = strconv.Atoi(behind)

// Newest is the later of the two formats that this build knows.
func Newest() int { return newest - lacking }

// Oldest is the earlier one.
func Oldest() int { return Newest() - 1 }

// ErrNewer marks bytes that are not damaged, but for a later build to read.
var ErrNewer = errors.New("upgrade the older side")

// A Support is what one server says of formats. The zero value is that of one that has not been heard.
type Support struct {
	Format int  `json:"format"`                    // the cluster's, as far as it knows
	Newest int  `json:"newest_format"`             // that its build knows
	Holds  bool `json:"holds_format,omitempty"`    // its operator wants to be able to go back
	Final  bool `json:"released_format,omitempty"` // see CheckFinal
}

// Agree returns the format that a server should be in. others must be all the other members.
//
// A server on an empty folder begins in its oldest format, which says nothing of the cluster. One that
// is in its newest has been through this, so its word is enough, even while another member is away.
func Agree(own Support, others []Support) int {
	everybody := !own.Holds
	for _, other := range others {
		if other.Format == own.Newest && other.Format == other.Newest {
			return own.Newest
		}
		everybody = everybody && other.Newest >= own.Newest && !other.Holds
	}
	if everybody {
		return own.Newest
	}
	return own.Format
}

// Check fails unless a build whose newest format is known can work with what whose has.
func Check(known, theirs int, whose string) error {
	switch {
	case theirs > known:
		return fmt.Errorf("%s has format %d, and this version of Vouch knows %d and %d; run a version that knows %[2]d", whose, theirs, known-1, known)
	case theirs < known-1:
		return fmt.Errorf("%s has format %d, and this version of Vouch knows %d and %d; upgrade one format at a time, first to %d", whose, theirs, known-1, known, theirs+1)
	}
	return nil
}

// CheckFinal fails if whose has Mended, or knows it, without saying that it is final. Builds from before the release gave that
// number to other rules. Each kind stops at the other's records, so a log that both had written to would be of no use to either.
func CheckFinal(theirs int, final bool, whose string) error {
	if theirs == Mended && !final {
		return fmt.Errorf("%s has a draft of format %d, from a build between 0.2 and 0.3 that this one cannot work with; keep to that build, or begin a new cluster", whose, Mended)
	}
	return nil
}

// Nearest is the format in which a collector of this build writes to a cluster.
func Nearest(cluster int) int { return min(max(cluster, Oldest()), Newest()) }

// CheckWriter fails unless a server of this build may take what a collector writes.
func CheckWriter(cluster, written int) error {
	switch {
	case written > cluster:
		return fmt.Errorf("the collector writes format %d, and the cluster is in %d; upgrade the servers first", written, cluster)
	case written < Oldest():
		return fmt.Errorf("the collector writes format %d, and this server reads %d and %d; upgrade the collector", written, Oldest(), Newest())
	}
	return nil
}
