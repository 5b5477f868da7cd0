package store

import (
	"maps"
	"time"
)

const (
	// maxGuests is enough to keep a shard busy, and few enough that the last is served before it expires.
	maxGuests = 32
	// invitationLife covers the way back to the collector, and then its backlog's time in the lineup.
	invitationLife = time.Second + maxLag
)

// A door lets a few collectors at a time bring their backlogs to a lineup. The others knock again
// later, which costs next to nothing, so that the work of refusing does not grow with what is owed.
type door struct {
	guests map[string]time.Duration // until when each is expected
	swept  time.Duration
}

// knock reports whether a producer is invited.
func (d *door) knock(producer string, t time.Duration) bool {
	if t >= d.swept+expireEvery {
		maps.DeleteFunc(d.guests, func(_ string, until time.Duration) bool { return t > until })
		d.swept = t
	}
	if _, invited := d.guests[producer]; !invited && len(d.guests) >= maxGuests {
		return false
	}
	if d.guests == nil {
		d.guests = map[string]time.Duration{}
	}
	d.guests[producer] = t + invitationLife
	return true
}

func (d *door) leave(producer string) { delete(d.guests, producer) }
