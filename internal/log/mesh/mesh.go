// Package mesh carries frames between the members of the log, over one TCP connection each way.
//
// A member takes frames only from connections that it has dialled itself, at the addresses of its peers. Whoever
// connects to its port says who they are, and can then only listen. So even on a cluster without TLS, neither a web
// page nor a stranger can put a word in.
//
// One who gives no name takes nobody's place, and gets a single frame: see Ask.
//
// Frames may be lost. All that wait for one peer leave in one write, the urgent ones first. A write costs far more
// than a frame, so routine frames wait a moment for company.
package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/format"
)

// A greeting begins every connection, each way, and no HTTP request can. It ends with the format that its sender writes,
// so a server never shares a log with one whose rules it does not know.
func greeting(inUse int) string { return fmt.Sprintf("\x00vouch log %d\n", inUse) }

const (
	// MaxFrame is the size of the largest frame.
	MaxFrame = 32 << 20

	dialTimeout = time.Second
	askTimeout  = 5 * time.Second
	redialAfter = 100 * time.Millisecond
	// tlsDialTimeout covers the handshake too.
	tlsDialTimeout = 3 * dialTimeout
	// LongestRedial is how long it may take for a peer to call a member whose machine was dropping the calls until now.
	LongestRedial = tlsDialTimeout + redialAfter
	// silence ends a connection. A member that is alive sends something several times a second.
	silence = 2 * time.Second
)

// Config describes one member's end. The functions are called from many goroutines.
type Config struct {
	Name   string
	Addr   string // Where the others reach it.
	Listen string
	TLS    *tls.Config // Optional.
	InUse  *format.InUse
	Logger *slog.Logger

	Receive   func(from string, frame []byte) // It may keep the frame.
	Lost      func(peer string)               // The connection from a peer has ended, or could not be made.
	Listening func(name, addr string)         // Somebody has begun to listen, and says that this is who they are.
	Asked     func() []byte                   // Gives the answer to an Ask.
}

// A hello follows the greeting, on one line.
type hello struct{ From, Addr, To string }

// A Mesh is safe for concurrent use.
type Mesh struct {
	cfg      Config
	listener net.Listener
	life     context.Context
	end      context.CancelFunc
	workers  sync.WaitGroup

	flushing atomic.Bool // Routine frames wait, and flusher is set.
	flusher  *time.Timer

	mu        sync.RWMutex // Guards the rest.
	peers     map[string]*peer
	listeners map[string]*listener
	unknown   []net.Conn // Those that have yet to say hello, oldest first.
}

type peer struct {
	addr  string
	stop  context.CancelFunc
	awake chan struct{} // It has just called, so it is worth dialling at once.
}

// Listen claims the port. Nothing is accepted before Start.
func Listen(cfg Config) (*Mesh, error) {
	ln, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("the log cannot listen: %w", err)
	}
	m := &Mesh{cfg: cfg, listener: ln, peers: map[string]*peer{}, listeners: map[string]*listener{}}
	m.life, m.end = context.WithCancel(context.Background())
	m.flusher = time.AfterFunc(linger, m.flush)
	return m, nil
}

// Start lets peers listen.
func (m *Mesh) Start() { m.workers.Go(m.accept) }

// Close returns once no function of the Config is running.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.end()
	m.mu.Unlock()
	m.listener.Close()
	m.workers.Wait()
}

// SetPeers says whom to listen to from now on, and at which address.
func (m *Mesh) SetPeers(addrs map[string]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, p := range m.peers {
		if addrs[name] != p.addr {
			p.stop()
			delete(m.peers, name)
		}
	}
	for name, addr := range addrs {
		if m.peers[name] == nil && m.life.Err() == nil {
			ctx, stop := context.WithCancel(m.life)
			p := &peer{addr, stop, make(chan struct{}, 1)}
			m.peers[name] = p
			m.workers.Go(func() { m.follow(ctx, name, p) })
		}
	}
}

// Listeners names those who are listening, by their own word.
func (m *Mesh) Listeners() []string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Collect(maps.Keys(m.listeners))
}

func (m *Mesh) follow(ctx context.Context, name string, p *peer) {
	for warned := false; ctx.Err() == nil; pause.Until(ctx, p.awake, redialAfter) {
		err := m.receive(ctx, hello{m.cfg.Name, m.cfg.Addr, name}, p.addr, m.cfg.Receive)
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if untrusted && !warned {
			m.cfg.Logger.Warn("cannot talk to another server on the log's port; check that it runs, and that its port 200 above the HTTP port is open", "peer", name, "err", err)
		}
		warned = untrusted
		m.cfg.Lost(name)
	}
}

// Ask calls once at an address, and passes on the answer if a member of that name gives one. Whoever has the address may
// be of another cluster, in which a listener under this member's name would cut off its namesake. So it gives no name.
// A version that does not know this call hangs up.
func (m *Mesh) Ask(name, addr string, answered func(from string, frame []byte)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.life.Err() == nil {
		m.workers.Go(func() {
			ctx, cancel := context.WithTimeout(m.life, askTimeout)
			defer cancel()
			_ = m.receive(ctx, hello{To: name}, addr, answered) // It ends with an error even after an answer.
		})
	}
}

func (m *Mesh) dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	if m.cfg.TLS == nil {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	dialer.Timeout = tlsDialTimeout
	return (&tls.Dialer{NetDialer: dialer, Config: m.cfg.TLS}).DialContext(ctx, "tcp", addr)
}

func (m *Mesh) receive(ctx context.Context, h hello, addr string, take func(from string, frame []byte)) error {
	conn, err := m.dial(ctx, addr)
	if err != nil {
		return err
	}
	defer abort(conn)
	defer context.AfterFunc(ctx, func() { abort(conn) })()
	line, _ := json.Marshal(h) // Strings cannot fail.
	if _, err := fmt.Fprintf(conn, "%s%s\n", greeting(m.cfg.InUse.Format()), line); err != nil {
		return err
	}
	r := bufio.NewReaderSize(&deadlineReader{Conn: conn}, 64<<10)
	if err := expectGreeting(r); err != nil {
		return err
	}
	var head [4]byte
	for {
		if _, err := io.ReadFull(r, head[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(head[:])
		if size > MaxFrame {
			return fmt.Errorf("a frame has %d bytes", size)
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(r, frame); err != nil {
			return err
		}
		take(h.To, frame)
	}
}

func expectGreeting(r *bufio.Reader) error {
	known := []string{greeting(format.OldestLive), greeting(format.Current)}
	for i := 0; ; i++ {
		b, err := r.ReadByte()
		known = slices.DeleteFunc(known, func(text string) bool { return text[i] != b })
		if err != nil || len(known) == 0 {
			return errors.Join(errors.New("the other end is no member in a format that this version serves in"), err)
		} else if b == '\n' {
			return nil
		}
	}
}

// abort closes a connection without the goodbye of TLS, which could wait for a frozen peer.
func abort(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

// deadlineReader fails a read after a silence. It moves the deadline only now and then, as that is not free.
type deadlineReader struct {
	net.Conn
	moved time.Time
}

func (c *deadlineReader) Read(p []byte) (int, error) {
	if time.Since(c.moved) > silence/8 {
		c.moved = time.Now()
		_ = c.SetReadDeadline(c.moved.Add(silence)) // It fails only once the read would.
	}
	return c.Conn.Read(p)
}
