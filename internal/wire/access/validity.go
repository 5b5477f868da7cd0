package access

import "time"

// plausibleTime is the time by which others' certificates and tokens are checked. The cluster's time will not do, since it comes over
// the connections that are to be made. A wall clock that has left the validity of the holder's own credentials has most likely
// been set wrong, so the time is then counted from their loading. If they have really expired, that gives the same.
func (c *Credentials) plausibleTime() time.Time {
	wall, first := c.wallClock().Round(0), c.founded
	if own := c.current().cert; own != nil {
		first = own.Leaf.NotBefore
	}
	if wall.Before(first) || wall.After(c.Expires()) {
		return c.loaded.Add(time.Since(c.loaded))
	}
	return wall
}
