package access

import (
	"errors"
	"time"
)

var errTimeUnknown = errors.New("this node's clock is far behind, and it cannot check tokens until it has heard the cluster's time; retry shortly, or ask another")

// A ClusterTime gives the latest time that a cluster is known to have had, and whether that is the present.
type ClusterTime func() (_ time.Time, current bool)

// FallBackOn is for a node whose wall clock is before its own credentials were made, and so is surely wrong. It must come before their use.
func (c *Credentials) FallBackOn(cluster ClusterTime) {
	if c != nil {
		c.cluster.Store(&cluster)
	}
}

// plausibleTime is the time by which others' certificates and tokens are checked. The cluster's time will not do, since it comes over
// the connections that are to be made. A wall clock that has left the validity of the holder's own credentials has most likely
// been set wrong, so the time is then counted from their loading. If they have really expired, that gives the same.
func (c *Credentials) plausibleTime() time.Time {
	t, _ := c.judgeTime()
	return t
}

// judgeTime is not sure if the clock was behind at the loading too, and the cluster has yet to be heard. It then gives
// the latest time that is known to have passed, which will do for reaching the servers, and for nothing else.
func (c *Credentials) judgeTime() (_ time.Time, sure bool) {
	wall, first := c.wallClock().Round(0), c.founded
	if own := c.current().cert; own != nil {
		first = own.Leaf.NotBefore
	}
	if !wall.Before(first) && !wall.After(c.Expires()) {
		return wall, true
	}
	counted, cluster := c.loaded.Add(time.Since(c.loaded)), c.cluster.Load()
	if cluster == nil || !counted.Before(first) {
		return counted, true
	}
	known, current := (*cluster)()
	if issued := first.Add(backdating + time.Since(c.loaded)); known.Before(first) || !current && known.Before(issued) {
		return issued, false
	}
	return known, current
}
