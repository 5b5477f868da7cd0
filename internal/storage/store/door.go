package store

import (
	"maps"
	"time"
)

const (
	// maxGuests keeps a shard busy however cheap their backlogs are. Each that waits in vain closes
	// leastGuests places, and each that is served opens one, so that about a fifth at most come for nothing.
	leastGuests, maxGuests = 4, 32
	// invitationLife covers the way back to the collector, and then its backlog's time in the lineup.
	invitationLife = time.Second + maxLag
)

// A door lets a few collectors at a time bring their backlogs to a lineup. The others knock again
// later, which costs next to nothing, so that the work of refusing does not grow with what is owed.
type door struct {
	guests map[string]time.Duration // until when each is expected
	closed int                      // places
	swept  time.Duration
}

// knock reports whether a producer is invited.
func (d *door) knock(producer string, t time.Duration) bool {
	if t >= d.swept+expireEvery {
		maps.DeleteFunc(d.guests, func(_ string, until time.Duration) bool { return t > until })
		d.swept = t
	}
	if _, invited := d.guests[producer]; !invited && len(d.guests) >= maxGuests-d.closed {
		return false
	}
	if d.guests == nil {
		d.guests = map[string]time.Duration{}
	}
	d.guests[producer] = t + invitationLife
	return true
}

func (d *door) leave(producer string, served bool) {
	if _, invited := d.guests[producer]; !invited {
		return
	}
	delete(d.guests, producer)
	if served {
		d.closed = max(0, d.closed-1)
	} else {
		d.closed = min(d.closed+leastGuests, maxGuests-leastGuests)
	}
}
