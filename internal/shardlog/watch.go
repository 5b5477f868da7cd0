package shardlog

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/nats-io/nuid"

	"vouch/internal/shardlog/guard"
	"vouch/internal/shardlog/natsdisk"
)

const (
	guardPortOffset = 50
	tickInterval    = time.Second
	// holeTicks is how long a hole must last. A trim during catch-up leaves one for a moment.
	holeTicks = 3
	// haltTicks is how long a Raft group may be missing. It is for a moment when it is new.
	haltTicks = 5
	// rebuildInterval keeps a failing disk from taking its member out again and again.
	rebuildInterval = 10 * time.Minute
)

func (l *Log) openGuard() (err error) {
	cfg := guard.Config{
		Name: l.cfg.Name, Dir: l.cfg.Dir, Peers: map[string]string{}, TLS: l.cfg.TLS,
		Logger: l.cfg.Logger, Barrier: l.barrier, Force: l.cfg.ForceJoin,
	}
	for _, m := range l.cfg.peers() {
		if cfg.Peers[m.Name], err = guardAddr(m.Addr); err != nil {
			return err
		}
	}
	if !l.cfg.alone() {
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
			settings := handle.CachedInfo().Config
			settings.Description = "barrier " + nuid.Next()
			_, err = l.js.UpdateStream(ctx, settings)
			return err
		})
	})
}

// watch keeps the guard informed, and restarts the server when it needs it.
func (l *Log) watch() {
	var holedFor, haltedFor int
	var rebuilt time.Time
	for l.pause(l.life, tickInterval) == nil {
		running := l.broker.running.Load()
		groups := raftGroups(running)
		holedFor = streak(holedFor, l.hasHole(running))
		haltedFor = streak(haltedFor, l.isHalted(running, len(groups)))
		if holedFor == holeTicks {
			l.cfg.Logger.Error("a replica of the log has a hole; reading those entries from peers")
		}
		advice, err := l.guard.Tick(l.life, l.marks(groups), holedFor >= holeTicks)
		if advice.StepDown {
			for name := range l.streams {
				_ = running.JetStreamStepdownStream(server.DEFAULT_GLOBAL_ACCOUNT, name) // Tried again next tick.
			}
		}
		switch {
		case err != nil:
			l.cfg.Logger.Error("the log's disk takes no writes", "err", err)
		case haltedFor >= haltTicks:
			l.cfg.Logger.Error("the log's server has halted; restarting it")
			l.restart()
			haltedFor = 0
		case advice.Rebuild && time.Since(rebuilt) > rebuildInterval:
			l.restart()
			holedFor, rebuilt = 0, time.Now()
		}
	}
}

func streak(n int, goesOn bool) int {
	if goesOn {
		return n + 1
	}
	return 0
}

// isHalted says whether the server has given up a Raft group, or all of
// JetStream. It does so for good after a failed write, as on a full disk.
func (l *Log) isHalted(running *server.Server, groups int) bool {
	if !running.JetStreamEnabled() {
		return true
	}
	if l.cfg.alone() {
		return running.Healthz(nil).Error != ""
	}
	want := 1 // The metadata's.
	for name := range l.streams {
		if running.JetStreamIsStreamAssigned(server.DEFAULT_GLOBAL_ACCOUNT, name) {
			want++
		}
	}
	return groups < want
}

// restart takes the server through the guard again. Appends and reads wait meanwhile.
func (l *Log) restart() {
	l.broker.stop()
	for _, s := range l.streams {
		s.unreadable.Store(0)
	}
	for {
		err := l.guard.Admit(l.life)
		if err == nil {
			err = l.broker.start(guard.DataDir(l.cfg.Dir))
		}
		if err == nil {
			l.guard.Started()
			return
		}
		if l.pause(l.life, tickInterval) != nil {
			return
		}
		l.cfg.Logger.Error("cannot restart the log's server", "err", err)
	}
}

// hasHole says whether a local replica lacks an entry between its first and last.
func (l *Log) hasHole(running *server.Server) bool {
	for _, s := range l.streams {
		store := replica(running, s.name)
		if store == nil || !running.JetStreamIsStreamCurrent(server.DEFAULT_GLOBAL_ACCOUNT, s.name) {
			continue
		}
		var state server.StreamState
		store.FastState(&state)
		if state.NumDeleted > 0 {
			return true
		}
		if at := s.unreadable.Load(); at > 0 && state.FirstSeq <= at && at <= state.LastSeq {
			if _, err := loadEntry(store, at); err != nil {
				return true
			}
		}
	}
	return false
}

// raftGroups returns the Raft groups that are at work on a server, by name.
func raftGroups(running *server.Server) map[string]server.RaftzGroup {
	groups := map[string]server.RaftzGroup{}
	for _, account := range []string{server.DEFAULT_SYSTEM_ACCOUNT, server.DEFAULT_GLOBAL_ACCOUNT} {
		for name, group := range (*running.Raftz(&server.RaftzOptions{AccountFilter: account}))[account] {
			if group.WALError == nil && group.State != server.Closed.String() {
				groups[name] = group
			}
		}
	}
	return groups
}

// marks returns what each Raft log holds for good: synced, and committed.
func (l *Log) marks(groups map[string]server.RaftzGroup) natsdisk.Marks {
	marks := natsdisk.Marks{}
	if !l.cfg.UnsafeNoSync {
		for name, group := range groups {
			marks[name] = min(group.Committed, group.PIndex)
		}
	}
	return marks
}
