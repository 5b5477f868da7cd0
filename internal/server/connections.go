package server

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
)

// connections bounds those of the port, so that clients cannot take the descriptors that the log needs for its files.
// A collector keeps one to every server that it has tried, so a slow minute brings the whole fleet to each.
type connections struct {
	limit int

	mu   sync.Mutex                 // guards the rest
	open map[net.Conn]*list.Element // its place in idle, or nil
	idle list.List                  // the longest idle first
}

func newConnections(limit int) *connections {
	return &connections{limit: limit, open: map[net.Conn]*list.Element{}}
}

// connectionLimit leaves half of the process's descriptors for files and for calls to peers.
func connectionLimit() int {
	files := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return int(min(files.Cur, 1<<30) / 2)
}

// track is an http.Server's ConnState. At the limit, a newcomer takes the place of the connection
// that has been idle longest, and is turned away if none is.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	excess := c.note(conn, state)
	if secure, ok := excess.(*tls.Conn); ok {
		excess = secure.NetConn() // Its goodbye could hold up the port.
	}
	if excess != nil {
		excess.Close()
	}
}

// note returns a connection to close, or nil.
func (c *connections) note(conn net.Conn, state http.ConnState) net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, known := c.open[conn]
	if place != nil {
		c.idle.Remove(place)
	}
	switch {
	case state == http.StateNew:
		return c.admit(conn)
	case !known: // We have closed it.
	case state == http.StateIdle:
		c.open[conn] = c.idle.PushBack(conn)
	case state == http.StateActive:
		c.open[conn] = nil
	default:
		delete(c.open, conn)
	}
	return nil
}

func (c *connections) admit(conn net.Conn) (excess net.Conn) {
	if len(c.open) >= c.limit {
		if c.idle.Len() == 0 {
			return conn
		}
		excess = c.idle.Remove(c.idle.Front()).(net.Conn)
		delete(c.open, excess)
	}
	c.open[conn] = nil
	return excess
}
