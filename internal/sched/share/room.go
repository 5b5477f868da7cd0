package share

import "sync/atomic"

// spareFactor is how many more of its own size a claim must leave room for.
const spareFactor = 64

// A Room bounds the memory that requests hold. Large ones cannot fill it, so there is always room
// for smaller ones. It is safe for concurrent use.
type Room struct {
	Bytes       int64
	used        atomic.Int64
	hasFavorite atomic.Bool
}

// Used is what all claims hold.
func (r *Room) Used() int64 { return r.used.Load() }

// A Claim is one request's part of a Room.
type Claim struct {
	room       *Room
	bytes      int64
	isFavorite bool
}

// Claim starts with nothing. The caller must call Release.
func (r *Room) Claim() Claim { return Claim{room: r} }

// Grow reports false, and takes nothing, if there is no room.
func (c *Claim) Grow(bytes int) bool {
	more := int64(bytes)
	return c.take(more, min(spareFactor*(c.bytes+more), c.room.Bytes/2))
}

// GrowAsFavorite follows a Grow that has failed. Large claims that grow side by side would each be refused for the others, however often
// they came again. So one of them at a time may go on, into most of what they leave to small ones.
func (c *Claim) GrowAsFavorite(bytes int) bool {
	isLarge := spareFactor*c.bytes >= c.room.Bytes/4
	c.isFavorite = c.isFavorite || (isLarge && c.room.hasFavorite.CompareAndSwap(false, true))
	return c.isFavorite && c.take(int64(bytes), c.room.Bytes/8)
}

func (c *Claim) take(more, spare int64) bool {
	for {
		used := c.room.used.Load()
		if used+more+spare > c.room.Bytes {
			return false
		}
		if c.room.used.CompareAndSwap(used, used+more) {
			c.bytes += more
			return true
		}
	}
}

// Release gives back all that was taken.
func (c *Claim) Release() {
	c.room.used.Add(-c.bytes)
	if c.isFavorite {
		c.room.hasFavorite.Store(false)
	}
	c.bytes, c.isFavorite = 0, false
}
