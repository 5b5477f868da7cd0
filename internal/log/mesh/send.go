package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"time"

	"vouch/internal/sched/pause"
)

const (
	// Anybody can connect, so there are only so many who have not said hello, and so many listeners who are no peers.
	maxUnknown, maxUnidentified = 256, 32
	helloTimeout                = 5 * time.Second

	// Frames are dropped while this much waits for a listener.
	maxUrgent, maxBulky = 4 << 20, 64 << 20
	// turnBytes of bulky frames are written before the urgent get another turn.
	turnBytes = 512 << 10
	// keepBytes bounds the buffers that are used again.
	keepBytes = 1 << 20
	// linger is how long a routine frame waits for the others of its beat.
	linger = 2 * time.Millisecond
	// trailFor outlasts the beat on which busy gateways send.
	trailFor = 16 * time.Millisecond
)

// A Class says when a frame leaves. Frames keep their order, except that bulky ones may be overtaken by others.
type Class int

// The classes.
const (
	Urgent   Class = iota // It leaves at once.
	Bulky                 // It gives way to the others.
	Routine               // It leaves with the next write, or after a few milliseconds.
	Spare                 // It leaves with the next write, and causes none.
	Trailing              // It is Bulky, but leaves with the next write, at Hurry, or after trailFor.
)

// A listener is a connection that frames are sent on.
type listener struct {
	conn net.Conn
	wake chan struct{}

	mu            sync.Mutex // Guards the frames that wait.
	urgent, bulky []byte
	routine       bool // Some of them are.
	trails        bool // Some are Trailing, and trailing is set.
	trailing      *time.Timer
}

func newListener(conn net.Conn) *listener {
	l := &listener{conn: conn, wake: make(chan struct{}, 1)}
	l.trailing = time.AfterFunc(trailFor, func() { pause.Nudge(l.wake) })
	l.trailing.Stop()
	return l
}

// Send queues the frame that encode appends, for one member, or for all who listen if to is empty.
func (m *Mesh) Send(to string, class Class, encode func(dst []byte) []byte) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if to != "" {
		m.listeners[to].queue(class, encode)
	} else {
		frame := encode(nil)
		for _, l := range m.listeners {
			l.queue(class, func(dst []byte) []byte { return append(dst, frame...) })
		}
	}
	if class == Routine && m.flushing.CompareAndSwap(false, true) {
		m.flusher.Reset(linger)
	}
}

// flush lets the routine frames go.
func (m *Mesh) flush() {
	m.flushing.Store(false)
	m.wakeIf(func(l *listener) bool { return l.routine })
}

func (m *Mesh) wakeIf(isDue func(*listener) bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, l := range m.listeners {
		l.mu.Lock()
		if isDue(l) {
			pause.Nudge(l.wake)
		}
		l.mu.Unlock()
	}
}

func (l *listener) queue(class Class, encode func([]byte) []byte) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	lane := &l.urgent
	limit := maxUrgent
	if class == Bulky || class == Trailing {
		lane = &l.bulky
		limit = maxBulky
	}
	if start := len(*lane); start < limit {
		*lane = encode(append(*lane, 0, 0, 0, 0))
		binary.BigEndian.PutUint32((*lane)[start:], uint32(len(*lane)-start-4))
	}
	switch class {
	case Urgent, Bulky:
		pause.Nudge(l.wake)
	case Routine:
		l.routine = true
	case Trailing:
		if !l.trails {
			l.trails = true
			l.trailing.Reset(trailFor)
		}
	}
}

// Hurry lets the trailing frames go.
func (m *Mesh) Hurry() {
	m.wakeIf(func(l *listener) bool { return l.trails })
}

func (m *Mesh) accept() {
	for m.life.Err() == nil {
		conn, err := m.listener.Accept()
		if err != nil {
			pause.For(m.life, redialAfter)
			continue
		}
		if m.cfg.TLS != nil {
			conn = tls.Server(conn, m.cfg.TLS)
		}
		m.mu.Lock()
		m.unknown = append(m.unknown, conn)
		if len(m.unknown) > maxUnknown {
			abort(m.unknown[0])
			m.unknown = slices.Delete(m.unknown, 0, 1)
		}
		m.mu.Unlock()
		m.workers.Go(func() { m.serve(conn) })
	}
}

func (m *Mesh) serve(conn net.Conn) {
	defer abort(conn)
	defer context.AfterFunc(m.life, func() { abort(conn) })()
	_ = conn.SetDeadline(time.Now().Add(helloTimeout)) // It fails only once the read would.
	var h hello
	if r := bufio.NewReaderSize(conn, 1024); expectGreeting(r) == nil {
		line, _ := r.ReadSlice('\n')
		_ = json.Unmarshal(line, &h) // It is then to nobody.
	}
	l := newListener(conn)
	l.urgent = []byte(greeting(m.cfg.InUse.Format()))
	if !m.admit(h, l) {
		if h == (hello{To: m.cfg.Name}) {
			l.queue(Urgent, func(dst []byte) []byte { return append(dst, m.cfg.Asked()...) })
			_, _ = conn.Write(l.urgent) // It will ask again.
		}
		return
	}
	m.cfg.Listening(h.From, h.Addr)
	l.write(m.life)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.listeners[h.From] == l {
		delete(m.listeners, h.From)
	}
}

func (m *Mesh) admit(h hello, l *listener) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unknown = slices.DeleteFunc(m.unknown, func(c net.Conn) bool { return c == l.conn })
	p := m.peers[h.From]
	if h.To != m.cfg.Name || h.From == "" || p == nil && len(m.listeners) >= len(m.peers)+maxUnidentified {
		return false
	}
	if p != nil {
		pause.Nudge(p.awake)
	}
	if former := m.listeners[h.From]; former != nil {
		abort(former.conn)
		pause.Nudge(former.wake)
	}
	m.listeners[h.From] = l
	return true
}

// write returns once a write fails, or the mesh closes.
func (l *listener) write(life context.Context) {
	var urgent, bulky, left []byte // left is what remains of bulky.
	for {
		if len(left) == 0 {
			select {
			case <-l.wake:
			case <-life.Done():
				return
			}
		}
		l.mu.Lock()
		urgent, l.urgent = l.urgent, reuse(urgent)
		l.routine = false
		if len(left) == 0 {
			bulky, l.bulky = l.bulky, reuse(bulky)
			left = bulky
			l.trails = false
			l.trailing.Stop()
		}
		l.mu.Unlock()
		turn := 0
		for turn < min(len(left), turnBytes) {
			turn += 4 + int(binary.BigEndian.Uint32(left[turn:]))
		}
		// A megabyte may take a second.
		_ = l.conn.SetWriteDeadline(time.Now().Add(2*silence + time.Duration(turn)*time.Microsecond))
		both := net.Buffers{urgent, left[:turn]}
		if _, err := both.WriteTo(l.conn); err != nil {
			return
		}
		left = left[turn:]
	}
}

func reuse(buffer []byte) []byte {
	if cap(buffer) > keepBytes {
		return nil
	}
	return buffer[:0]
}
