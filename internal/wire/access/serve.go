package access

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// drain is how long requests under way get to finish when a process is told to stop.
const drain = 3 * time.Second

// Serve runs server, with the usual timeouts, until ctx ends. Clients that then get no reply ask again.
func Serve(ctx context.Context, server *http.Server, listener net.Listener, log *slog.Logger) error {
	server.ReadHeaderTimeout, server.IdleTimeout = 30*time.Second, 5*time.Minute
	server.ErrorLog = slog.NewLogLogger(log.Handler(), slog.LevelWarn)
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
