package access

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// drain is how long requests under way get to finish when a process is told to stop.
const drain = 3 * time.Second

type connectionKey struct{}

// Serve answers on a listener from Listen until ctx ends. Clients that then get no reply ask again.
// The handler must come from Guard, or every connection stays anonymous.
func (p Port) Serve(ctx context.Context, handler http.Handler, listener net.Listener, log *slog.Logger) error {
	warnIfFull := fullPortWarning(log)
	server := &http.Server{
		Handler: underOurPaths(p.RefuseWebPages(handler)), ReadHeaderTimeout: headTimeout, IdleTimeout: 5 * time.Minute,
		ErrorLog: slog.NewLogLogger(&rateLimitedLog{Handler: log.Handler()}, slog.LevelWarn),
		ConnState: func(conn net.Conn, state http.ConnState) {
			c := connectionOf(conn)
			c.note(state)
			warnIfFull(c)
		},
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connectionOf(conn))
		},
	}
	if p.HTTP2 {
		server.Protocols = new(http.Protocols)
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetHTTP2(true)
		server.Protocols.SetUnencryptedHTTP2(true)
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return fmt.Errorf("cannot serve %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	log.Info("stopping")
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), drain)
	defer cancel()
	_ = server.Shutdown(grace) // Close cuts off what is left.
	<-failed
	return nil
}

// fullPortWarning returns a function that says so, now and then, if a connection's port has had no free place.
func fullPortWarning(log *slog.Logger) func(*connection) {
	const every = 10 * time.Minute
	var last atomic.Pointer[time.Time]
	return func(c *connection) {
		if c == nil || !c.of.wasFull.CompareAndSwap(true, false) {
			return
		}
		if before := last.Load(); (before == nil || time.Since(*before) > every) && last.CompareAndSwap(before, new(time.Now())) {
			log.Warn("the port is full, so clients lose their connections and new ones wait; raise this process's limit on open files, or else its memory, or spread the clients over more nodes",
				"connections", c.of.maxKnown)
		}
	}
}

// rateLimitedLog logs one failed handshake a second, or a stranger could fill the disk with them.
type rateLimitedLog struct {
	slog.Handler
	second atomic.Int64
}

func (s *rateLimitedLog) Handle(ctx context.Context, r slog.Record) error {
	if strings.Contains(r.Message, "TLS handshake error") && s.second.Swap(r.Time.Unix()) == r.Time.Unix() {
		return nil
	}
	return s.Handler.Handle(ctx, r)
}
