package access

import (
	"container/list"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// connectionCost is about what an open connection holds: a goroutine, and the buffers of TLS and HTTP.
	connectionCost = 32 << 10
	// maxAnonymous leaves room for the handshakes of a fleet that comes back all at once.
	maxAnonymous = 4096
	// leastIdle is how long a connection must have had no request before it makes way. Any sooner, the next may be on its way.
	leastIdle = 3 * time.Second
	// longestTurn is how long a request without known credentials may hold up newcomers. A stranger can make one last for ever.
	longestTurn = 10 * time.Second
)

// connections is a listener that bounds what clients can hold, in two pools that take nothing from each other.
//
// Every connection starts anonymous. That pool is small, and makes room by closing its oldest, so a
// newcomer is never turned away, and health checks are answered. A request with credentials moves its
// connection to the pool of the known, which makes room by closing the one that has been idle longest.
// No token may fill that pool, since its connections could then stay busy and keep out all others.
// Those of peers and administrators do not make way, up to an eighth of the pool: a new one would wait in line behind the crowd.
type connections struct {
	*net.TCPListener
	maxKnown          int
	maxAnonymousBytes int
	leastIdle         time.Duration
	heads             arrivingHeads
	wasFull           atomic.Bool // a client has found no free place among the known, and nobody has been told yet

	mu             sync.Mutex // guards the rest, and the same in each connection
	anonymous      list.List  // the oldest first
	anonymousBytes int
	known          int
	lasting        int           // of those
	byHolder       map[Grant]int // of the known
	idle           list.List     // of the known, the longest idle first
}

type connection struct {
	*net.TCPConn
	of    *connections
	known atomic.Bool // changes under of.mu
	// parsing is set from the arrival of an anonymous connection's bytes until more are asked for.
	parsing atomic.Bool
	writing atomic.Bool // during a write, which lasts as long as the client likes
	head    head

	place    *list.Element // in anonymous or idle, or nil
	bytes    int           // its part of anonymousBytes
	closed   bool
	active   bool      // it has a request that has not been answered
	stranger bool      // it has had a reply, and has shown no credentials
	lasting  bool      // it is never closed to make room
	holder   Grant     // that it has shown
	since    time.Time // when it took its place
}

func newConnections(l *net.TCPListener, bytes int64) *connections {
	limit := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return connectionsFor(l, int(min(limit.Cur, 1<<30)), bytes)
}

// connectionsFor leaves over a quarter of the process's descriptors for files and for calls to peers.
// Unless bytes is zero, it keeps both pools within that much memory too.
func connectionsFor(l *net.TCPListener, files int, bytes int64) *connections {
	if bytes > 0 {
		files = min(files, int(bytes/connectionCost)/3*4)
	}
	return &connections{TCPListener: l, maxKnown: files / 2, leastIdle: leastIdle, maxAnonymousBytes: min(files/8, maxAnonymous) * connectionCost}
}

func (cs *connections) Accept() (net.Conn, error) {
	for cs.behind() { // Newcomers can wait in the kernel's queue.
		time.Sleep(time.Millisecond)
	}
	tcp, err := cs.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c := &connection{TCPConn: tcp, of: cs}
	cs.mu.Lock()
	c.place, c.since = cs.anonymous.PushBack(c), time.Now()
	cs.mu.Unlock()
	c.charge(connectionCost)
	return c, nil
}

// behind reports whether the pool is nearly full, and its oldest connection waits for us.
// It is then this process that is slow, and that connection may well have credentials.
func (cs *connections) behind() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.anonymousBytes > cs.maxAnonymousBytes/4*3 && cs.anonymous.Front().Value.(*connection).awaitsReply()
}

// inTheWay reports whether an anonymous connection had better end with its reply. Newcomers wait for those whose token has
// no place among the known, and so would wait for ever if those could go on asking.
func (c *connection) inTheWay() bool {
	if c == nil || c.known.Load() {
		return false
	}
	c.of.mu.Lock()
	defer c.of.mu.Unlock()
	return c.holder != Grant{} && c.of.anonymousBytes > c.of.maxAnonymousBytes/4*3
}

// awaitsReply follows a request from the kernel to its handler, in that order, so that one that moves on is not missed.
// A stranger has only one turn, or its requests could follow one another for ever. The caller holds the lock.
func (c *connection) awaitsReply() bool {
	return !c.stranger && !c.writing.Load() && time.Since(c.since) < longestTurn && (c.hasUnread() || c.parsing.Load() || c.active)
}

func (c *connection) hasUnread() bool {
	unread := 0
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { unread, _ = peek(fd) })
	}
	return unread > 0
}

// peek never blocks.
func peek(fd uintptr) (int, error) {
	n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
	return n, err
}

func (c *connection) Read(p []byte) (int, error) {
	c.of.heads.makeRoom(c)
	n, err := c.read(p)
	c.head.read.Add(int64(n))
	return n, err
}

// read charges an anonymous connection for what it sends, since headers are held until they end.
func (c *connection) read(p []byte) (int, error) {
	if c.known.Load() {
		return c.TCPConn.Read(p)
	}
	// A goroutine may wait long for a core as it returns from the kernel, so it says that it has bytes before it takes them.
	c.parsing.Store(false)
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool { _, err := peek(fd); return err != syscall.EAGAIN }) // Read meets any error again.
	}
	c.parsing.Store(true)
	n, err := c.TCPConn.Read(p)
	c.charge(n)
	return n, err
}

func (c *connection) Write(p []byte) (int, error) {
	c.writing.Store(true)
	defer c.writing.Store(false)
	return c.TCPConn.Write(p)
}

func (c *connection) charge(bytes int) {
	cs := c.of
	var excess []*connection
	cs.mu.Lock()
	if !c.closed && !c.known.Load() {
		c.bytes += bytes
		cs.anonymousBytes += bytes
	}
	for cs.anonymousBytes > cs.maxAnonymousBytes {
		excess = append(excess, cs.leastMissed().forget())
	}
	cs.mu.Unlock()
	for _, oldest := range excess {
		oldest.TCPConn.Close()
	}
}

// leastMissed is the oldest anonymous connection that awaits no reply, if one is found soon, or else the oldest.
// The search stays in the older half, since the newest have had no time to speak.
func (cs *connections) leastMissed() *connection {
	const tries = 32
	place := cs.anonymous.Front()
	for range min(tries, (cs.anonymous.Len()+1)/2) {
		if c := place.Value.(*connection); !c.awaitsReply() {
			return c
		}
		place = place.Next()
	}
	return cs.anonymous.Front().Value.(*connection)
}

// recognize moves a connection among the known, and reports false if all of those are busy.
// Administration has some places that nobody else can take.
func (c *connection) recognize(holder Grant, administers bool) bool {
	if c == nil || c.known.Load() {
		return true
	}
	cs := c.of
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.holder = holder
	c.stranger = false
	if cs.known >= cs.maxKnown {
		cs.wasFull.Store(true)
	}
	switch over := cs.byHolder[holder] >= cs.shareOf(holder); {
	case c.closed:
		return false
	case cs.known < cs.maxKnown && !over:
	case cs.closeIdle(func(idle *connection) bool { return !over || idle.holder == holder }):
	case over || !administers || cs.known > cs.maxKnown+cs.maxKnown/8:
		return false
	}
	c.leavePlace()
	c.known.Store(true)
	if cs.byHolder == nil {
		cs.byHolder = map[Grant]int{}
	}
	cs.known++
	cs.byHolder[holder]++
	if administers && cs.lasting < cs.maxKnown/8 {
		c.lasting = true
		cs.lasting++
	}
	return true
}

// shareOf is how many known connections the holders of one grant may have.
func (cs *connections) shareOf(g Grant) int {
	switch g.Role {
	case Host, TeamRead, TeamWrite, TeamAdmin:
		return cs.maxKnown/8 + 1
	case Read, Write:
		return cs.maxKnown - cs.maxKnown/4
	}
	return math.MaxInt
}

// closeIdle closes the first of the chosen connections that is idle for certain, if it finds one soon.
func (cs *connections) closeIdle(chosen func(*connection) bool) bool {
	const tries = 1024
	for place, n := cs.idle.Front(), 0; place != nil && n < tries; place, n = place.Next(), n+1 {
		if c := place.Value.(*connection); time.Since(c.since) < cs.leastIdle {
			break
		} else if chosen(c) && !c.hasUnread() {
			c.forget().TCPConn.Close()
			return true
		}
	}
	return false
}

// note follows a connection from one request to the next.
func (c *connection) note(state http.ConnState) {
	if c == nil {
		return
	}
	cs := c.of
	cs.heads.note(c, state)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.active = state == http.StateActive
	switch known := c.known.Load(); {
	case c.closed:
	case known && state == http.StateIdle && !c.lasting:
		c.place, c.since = cs.idle.PushBack(c), time.Now()
	case known:
		c.leavePlace()
	case state == http.StateActive:
		cs.anonymous.MoveToBack(c.place)
		c.since = time.Now()
	case state == http.StateIdle:
		cs.anonymousBytes -= c.bytes - connectionCost
		c.bytes, c.stranger = connectionCost, c.holder == Grant{}
	}
}

func (c *connection) Close() error {
	c.of.mu.Lock()
	c.forget()
	c.of.mu.Unlock()
	return c.TCPConn.Close()
}

// forget takes the connection out of its pool. The caller holds the lock, and must close it.
func (c *connection) forget() *connection {
	if !c.closed && c.known.Load() {
		c.of.known--
		if c.lasting {
			c.of.lasting--
		}
		c.of.byHolder[c.holder]--
		if c.of.byHolder[c.holder] == 0 {
			delete(c.of.byHolder, c.holder)
		}
	}
	c.leavePlace()
	c.closed = true
	return c
}

func (c *connection) leavePlace() {
	if c.place != nil {
		c.of.anonymous.Remove(c.place) // A list ignores the elements of another.
		c.of.idle.Remove(c.place)
	}
	c.of.anonymousBytes -= c.bytes
	c.place = nil
	c.bytes = 0
}

// connectionOf returns nil for one that did not come by Listen.
func connectionOf(conn net.Conn) *connection {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	c, _ := conn.(*connection)
	return c
}
