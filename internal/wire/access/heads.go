package access

import (
	"container/list"
	"errors"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A request's head, which is its URL and its headers, may have a megabyte, as in Prometheus. If that is all short lines,
// it takes sixteen times as much once it is parsed. So large heads have a bound while they arrive, and another while they are served.
const (
	usualHead, longHead = 4 << 10, 64 << 10
	maxArrivingHeads    = 6 << 20 // on the wire, since under TLS nothing else is known of them
	// headWait is how long long heads wait for the oldest to end. A dashboard may send many at once.
	headWait = 2 * time.Second
	// headTimeout is how long a head may take to arrive. It must be far less than a connection may be idle.
	headTimeout = 30 * time.Second
	// unseenHead is as much of a head as may have come in the TLS record that ended the request before it.
	unseenHead = 16 << 10

	usualParsedHead, headerCost = 16 << 10, 128
	maxServedHeads              = 32 << 20
)

// arrivingHeads are those that are larger than usual, and have yet to end. The zero value is ready.
type arrivingHeads struct {
	mu    sync.Mutex // guards the rest, and the same in each head
	all   list.List  // of connections, the oldest first
	bytes int64
}

// A head is the one that a connection is reading.
type head struct {
	read atomic.Int64 // bytes; negative from its end until the next begins
	idle atomic.Bool  // from the end of a request until the next head has begun

	place   *list.Element
	charged int64
	since   time.Time
}

// makeRoom comes before a connection reads more. It closes the oldest of the larger heads, so those that stall keep out nobody.
func (a *arrivingHeads) makeRoom(c *connection) {
	read := c.head.read.Load()
	if read <= usualHead {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.head.place == nil {
		c.head.place, c.head.since = a.all.PushBack(c), time.Now()
	}
	a.bytes = a.bytes + read - c.head.charged
	c.head.charged = read
	for read > longHead && a.bytes > maxArrivingHeads/2 && c.head.place != nil && a.waitsForOldest(c) {
		a.mu.Unlock()
		time.Sleep(5 * time.Millisecond)
		a.mu.Lock()
	}
	average := a.bytes / int64(max(1, a.all.Len()))
	for next := a.all.Front(); next != nil && a.bytes > maxArrivingHeads; {
		oldest := next.Value.(*connection)
		next = next.Next()
		if oldest.head.charged >= average {
			a.remove(oldest)
			oldest.TCPConn.Close() // Its own goroutine then takes it out of its pool.
		}
	}
}

func (a *arrivingHeads) waitsForOldest(c *connection) bool {
	oldest := a.all.Front().Value.(*connection)
	return oldest != c && time.Since(oldest.head.since) < headWait
}

// note is told of every change in a connection's state, each of which ends any head.
func (a *arrivingHeads) note(c *connection, state http.ConnState) {
	read := int64(0)
	if state == http.StateActive {
		read = math.MinInt64
	}
	c.head.idle.Store(state == http.StateIdle)
	if c.head.read.Swap(read) > usualHead {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.remove(c)
	}
}

// SetReadDeadline is the only sign from net/http that an idle connection has begun a head, which it then gives less time.
// The wire does not show how much of that it has already. One that is whole is not read any further, and so is never charged.
func (c *connection) SetReadDeadline(t time.Time) error {
	if c.head.idle.Load() && time.Until(t) <= headTimeout {
		c.head.idle.Store(false)
		c.head.read.Add(unseenHead)
	}
	return c.TCPConn.SetReadDeadline(t)
}

func (a *arrivingHeads) remove(c *connection) {
	if c.head.place != nil {
		a.all.Remove(c.head.place)
	}
	a.bytes -= c.head.charged
	c.head.place = nil
	c.head.charged = 0
}

var errLargeHeads = errors.New("this node holds too many requests with long URLs or headers; retry shortly, or POST the parameters")

// unusualBytes is about the memory that a request's head takes, or 0 if that is no more than usual.
func unusualBytes(r *http.Request) int64 {
	bytes := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += headerCost + len(name) + len(value)
		}
	}
	if bytes <= usualParsedHead {
		return 0
	}
	return int64(bytes)
}
