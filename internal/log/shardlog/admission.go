package shardlog

import (
	"context"
	"fmt"
	"net"
	"strconv"

	"github.com/nats-io/nats.go/jetstream"
	"github.com/nats-io/nuid"

	"vouch/internal/log/shardlog/guard"
)

// guardPortOffset is how far above a member's route port its guard listens.
const guardPortOffset = 50

func (l *Log) openGuard() (err error) {
	cfg := guard.Config{
		Name: l.cfg.Name, Dir: l.cfg.Dir, TLS: l.cfg.TLS,
		Logger: l.cfg.Logger, Barrier: l.barrier, Force: l.cfg.ForceJoin,
		Layout: l.cfg.firstLayout(), OnLayout: l.setLayout,
		Addr: func(m Member) (string, error) { return guardAddr(l.cfg.addrOf(m)) },
	}
	if !l.cfg.alone() {
		for _, m := range l.cfg.Members {
			if _, err := guardAddr(m.Addr); err != nil {
				return err
			}
		}
		if cfg.Listen, err = guardAddr(l.cfg.Listen); err != nil {
			return err
		}
	}
	l.guard, err = guard.Open(cfg)
	return err
}

func guardAddr(route string) (string, error) {
	host, port, err := splitAddr(route)
	return net.JoinHostPort(host, strconv.Itoa(port+guardPortOffset)), err
}

func splitAddr(addr string) (host string, port int, err error) {
	host, text, err := net.SplitHostPort(addr)
	port, _ = strconv.Atoi(text)
	if err != nil || port <= 0 || port > 65535-guardPortOffset {
		return "", 0, fmt.Errorf("%q is no address for the log; give host:port, with a port up to %d", addr, 65535-guardPortOffset)
	}
	return host, port, nil
}

// barrier commits, in every Raft group, something that readers do not see: in
// a stream a purge that matches nothing, in the metadata a new description.
func (l *Log) barrier(ctx context.Context) error {
	return l.forEachStream(func(s *stream) error {
		return l.retry(ctx, adminTimeout, func(ctx context.Context) error {
			handle, err := l.js.Stream(ctx, s.name)
			if err != nil {
				return err
			}
			if err := handle.Purge(ctx, jetstream.WithPurgeSubject("barrier")); err != nil || s.name != l.cfg.Streams[0] {
				return err
			}
			s.learn(handle)
			settings := l.settings(s) // With no placement, which a move may be changing.
			settings.Description = "barrier " + nuid.Next()
			_, err = l.js.UpdateStream(ctx, settings)
			return err
		})
	})
}
