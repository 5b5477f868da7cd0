package shardlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/log/shardlog/guard"
)

// A History names one run of a cluster's positions. A restore or a forced join uses positions again
// for other entries, and so begins a new one. Positions of different histories cannot be compared.
type History struct {
	Cluster string `json:"cluster"`
	ID      string `json:"id"`
}

func (h History) String() string { return h.Cluster + "/" + h.ID }

// The first stream's settings hold the cluster's name, and then each history since it was founded or restored.
const lineageKey = "lineage"

// currentWait is how long a member that joins by force gives its replicas to fill.
const currentWait = 20 * time.Second

func randomID() string { return fmt.Sprintf("%016x", rand.Uint64()) }

func (s *stream) history() History {
	cluster, ids, _ := strings.Cut(*s.lineage.Load(), " ")
	return History{cluster, ids[strings.LastIndexByte(ids, ' ')+1:]}
}

// History is known once Open has returned, and does not change.
func (l *Log) History() History { return l.history }

// Superseded is closed when the cluster has begun another history. The log must then be opened again.
func (l *Log) Superseded() <-chan struct{} { return l.superseded }

// Inherits reports whether a state that was built from a stream, up to a position in some history,
// can follow on in this one. That of an earlier history can if this member's log has come through with it.
func (l *Log) Inherits(h History, _ string, _ uint64) bool {
	if h == l.history {
		return true
	}
	_, err := os.Stat(l.livedThrough(h))
	return err == nil && slices.Contains(strings.Fields(*l.firstStream().lineage.Load()), h.ID)
}

// livedThrough names a file that is set aside with the log's data.
func (l *Log) livedThrough(h History) string {
	return filepath.Join(guard.DataDir(l.cfg.Dir), "history-"+h.ID)
}

func (l *Log) firstStream() *stream { return l.streams[l.cfg.Streams[0]] }

func (l *Log) enterHistory(ctx context.Context) error {
	if l.cfg.ForceJoin {
		if err := l.beginHistory(ctx); err != nil {
			return fmt.Errorf("cannot begin a new history: %w", err)
		}
	}
	if l.history = l.firstStream().history(); l.history.ID == "" {
		return errors.New("the log was made by an earlier version of Vouch; restore a backup of it into empty folders")
	}
	path := l.livedThrough(l.history)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		founding := strings.Fields(*l.firstStream().lineage.Load())[1]
		if err := errors.Join(os.WriteFile(guard.FoundingFile(l.cfg.Dir), []byte(founding), 0o600), os.WriteFile(path+".new", nil, 0o600), fileutil.Rename(path+".new", path)); err != nil {
			return err
		}
	}
	if !l.cfg.alone() {
		l.workers.Go(l.watchHistory)
	}
	return nil
}

// beginHistory has every server restart, so it first lets this member copy what the survivors have.
func (l *Log) beginHistory(ctx context.Context) error {
	behind := func(name string) bool {
		return slices.Contains(l.Holders(name), l.cfg.Name) && !l.broker.running.Load().JetStreamIsStreamCurrent(server.DEFAULT_GLOBAL_ACCOUNT, name)
	}
	for began := time.Now(); time.Since(began) < currentWait && slices.ContainsFunc(l.cfg.Streams, behind); {
		if err := l.pause(ctx, retryPause); err != nil {
			return err
		}
	}
	s, id := l.firstStream(), randomID()
	return l.retry(ctx, adminTimeout, func(ctx context.Context) error {
		handle, err := l.js.Stream(ctx, s.name)
		if err != nil {
			return err
		}
		s.learn(handle)
		settings := l.settings(s)
		settings.Metadata[lineageKey] += " " + id
		if handle, err = l.js.UpdateStream(ctx, settings); err == nil {
			s.learn(handle)
		}
		return err
	})
}

func (l *Log) watchHistory() {
	s := l.firstStream()
	for s.history() == l.history {
		if l.pause(l.life, repeatInterval) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(l.life, adminTimeout)
		if handle, err := l.js.Stream(ctx, s.name); err == nil {
			s.learn(handle)
		}
		cancel()
	}
	close(l.superseded)
}

// learn takes note of what a stream's settings say of its past. A lineage only grows.
func (s *stream) learn(handle jetstream.Stream) {
	s.learnBase(handle)
	if lineage := handle.CachedInfo().Config.Metadata[lineageKey]; len(lineage) >= len(*s.lineage.Load()) {
		s.lineage.Store(&lineage)
	}
}
