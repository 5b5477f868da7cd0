package shardlog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"vouch/internal/log/shardlog/guard"
)

// maxPayload leaves room for headers and framing around the largest entry.
const maxPayload = MaxEntry + 1<<20

// broker is the embedded NATS server. It can be stopped and started again
// under its client, which then reconnects and keeps its subscriptions.
type broker struct {
	cfg     Config
	token   string
	running atomic.Pointer[server.Server] // nil while stopped
}

func newBroker(cfg Config) *broker { return &broker{cfg: cfg, token: rand.Text()} }

func (b *broker) start(members []Member) error {
	opts, err := b.options(members)
	if err != nil {
		return err
	}
	s, err := server.NewServer(opts)
	if err != nil {
		return fmt.Errorf("cannot configure the log's server: %w", err)
	}
	logger := &natsLogger{log: b.cfg.Logger}
	s.SetLogger(logger, false, false)
	s.Start()
	for logger.fatal.Load() == nil {
		if s.ReadyForConnections(50 * time.Millisecond) {
			b.running.Store(s)
			return nil
		}
	}
	s.Shutdown()
	return fmt.Errorf("cannot start the log's server: %s", *logger.fatal.Load())
}

func (b *broker) stop() {
	if s := b.running.Swap(nil); s != nil {
		s.Shutdown()
		s.WaitForShutdown()
	}
}

func (b *broker) options(members []Member) (*server.Options, error) {
	opts := &server.Options{
		ServerName:             b.cfg.Name,
		Tags:                   []string{tagOf(b.cfg.Name)},
		DontListen:             true,
		Authorization:          b.token,
		NoSigs:                 true,
		MaxPayload:             maxPayload,
		NoFastProducerStall:    true,
		JetStream:              true,
		JetStreamMaxStore:      math.MaxInt64 / 1024, // The disk is the limit, not its free space at start.
		DisableJetStreamBanner: true,
		StoreDir:               guard.DataDir(b.cfg.Dir),
		SyncAlways:             !b.cfg.UnsafeNoSync,
	}
	if b.cfg.alone() {
		return opts, nil
	}
	host, port, err := splitAddr(b.cfg.Listen)
	if err != nil {
		return nil, err
	}
	// NATS opens no routes until it listens for clients. So it gets a loopback
	// port, locked by a token that never leaves this process.
	opts.DontListen, opts.Host, opts.Port = false, "127.0.0.1", server.RANDOM_PORT
	opts.Cluster = server.ClusterOpts{
		Name:          "vouch",
		Host:          host,
		Port:          port,
		Advertise:     b.cfg.self().Addr,
		TLSConfig:     b.cfg.TLS,
		Compression:   server.CompressionOpts{Mode: server.CompressionOff},
		PingInterval:  500 * time.Millisecond,
		MaxPingsOut:   3,
		WriteDeadline: time.Second,
	}
	// The route to itself is ignored, but counted: NATS takes the size of a new
	// cluster from the number of routes. A member that joins later connects to this one.
	for _, m := range members {
		opts.Routes = append(opts.Routes, &url.URL{Scheme: "nats-route", Host: b.cfg.addrOf(m)})
	}
	return opts, nil
}

// dialOnly ends the attempts to reach members that were removed: another cluster
// may come to have their addresses. ReloadOptions would set up the accounts anew as well.
func (b *broker) dialOnly(members []Member) {
	s := b.running.Load()
	if s == nil {
		return
	}
	stale := func(route *url.URL) bool {
		return !slices.ContainsFunc(members, func(m Member) bool { return b.cfg.addrOf(m) == route.Host })
	}
	if opts := serverOptions(s); slices.ContainsFunc(opts.Routes, stale) {
		next := *opts
		next.Routes = slices.DeleteFunc(slices.Clone(opts.Routes), stale)
		setServerOptions(s, &next)
	}
}

func (b *broker) connect() (*nats.Conn, error) {
	return nats.Connect("",
		nats.InProcessServer(b),
		nats.Token(b.token),
		nats.Timeout(30*time.Second),
		nats.MaxReconnects(-1),
		nats.ReconnectWait(50*time.Millisecond),
		nats.ReconnectJitter(0, 0),
		nats.ReconnectBufSize(-1), // Callers retry; a buffer would only hold their stale attempts.
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) {
			b.cfg.Logger.Warn("log client fell behind or failed", "err", err)
		}),
	)
}

// InProcessConn implements nats.InProcessConnProvider.
func (b *broker) InProcessConn() (net.Conn, error) {
	s := b.running.Load()
	if s == nil {
		return nil, errors.New("the log's server is stopped")
	}
	return s.InProcessConn()
}

// natsLogger passes on what NATS logs, and keeps a fatal error from ending the process.
type natsLogger struct {
	log   *slog.Logger
	fatal atomic.Pointer[string]
}

func (n *natsLogger) Tracef(string, ...any)      {}
func (n *natsLogger) Debugf(string, ...any)      {}
func (n *natsLogger) Noticef(f string, v ...any) { n.log.Debug("nats", "text", fmt.Sprintf(f, v...)) }
func (n *natsLogger) Warnf(f string, v ...any)   { n.pass(slog.LevelInfo, fmt.Sprintf(f, v...)) }
func (n *natsLogger) Errorf(f string, v ...any)  { n.pass(slog.LevelWarn, fmt.Sprintf(f, v...)) }

// routine is what NATS says whenever servers start or stop one after another.
var routine = []string{
	"Maximum payloads over", "Waiting for routing", "not established contact with a meta leader", "Metalayer blocking snapshot",
	"connect: connection refused", "connection reset by peer", "broken pipe",
}

func (n *natsLogger) pass(level slog.Level, text string) {
	if slices.ContainsFunc(routine, func(phrase string) bool { return strings.Contains(text, phrase) }) {
		level = slog.LevelDebug
	}
	n.log.Log(context.Background(), level, "nats", "text", text)
}

func (n *natsLogger) Fatalf(f string, v ...any) {
	text := fmt.Sprintf(f, v...)
	n.fatal.CompareAndSwap(nil, &text)
	n.log.Error("nats", "text", text)
}
