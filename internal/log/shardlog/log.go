// Package shardlog is the replicated log: named streams of entries, each synced
// on a quorum before it is acknowledged. It embeds NATS JetStream and keeps to
// itself the rules that make that safe, which journal/log.md explains.
//
// Each stream is held by three of the members, which the layout names. Any
// member can append to any stream, and read it.
//
// Reads are not linearizable. To learn how far a stream is committed, append to
// it and read up to the position that comes back.
package shardlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"vouch/internal/log/shardlog/guard"
	"vouch/internal/log/shardlog/layout"
)

// MaxEntry is the size of the largest entry, in bytes.
const MaxEntry = 16 << 20

var (
	// ErrTrimmed says that an entry is gone from every replica that can be reached.
	ErrTrimmed = errors.New("the entry was trimmed from the log; start from a newer checkpoint")
	// ErrClosed is returned by calls that were made or still waiting after Close.
	ErrClosed = errors.New("the log is closed")
	// ErrRemoved is returned by Open once the cluster has removed this member.
	ErrRemoved = guard.ErrRemoved
)

// Entry is a committed record. All its fields are the same on every member.
type Entry struct {
	Position uint64 // The first is 1.
	Time     int64  // Unix ms, by the leader's clock: it can step back after an election.
	Data     []byte // The caller's to keep.
}

// Log is one member's handle on the log. It is safe for concurrent use.
type Log struct {
	cfg     Config
	streams map[string]*stream
	guard   *guard.Guard
	broker  *broker
	conn    *nats.Conn
	js      jetstream.JetStream
	layout  atomic.Pointer[layout.Layout]
	census  census

	compacted atomic.Bool // The metadata has had a snapshot since Open.

	history    History
	superseded chan struct{}

	life    context.Context // Ends at Close.
	end     context.CancelFunc
	workers sync.WaitGroup
}

// Open joins the cluster and returns once every stream exists and has a leader.
// That can take as long as other members are missing; ctx bounds only this wait.
func Open(ctx context.Context, cfg Config) (*Log, error) {
	cfg, err := cfg.complete()
	if err != nil {
		return nil, err
	}
	if err := tuneRaft(); err != nil {
		return nil, err
	}
	l := &Log{cfg: cfg, streams: map[string]*stream{}, broker: newBroker(cfg), superseded: make(chan struct{})}
	l.life, l.end = context.WithCancel(context.Background())
	for _, name := range cfg.Streams {
		l.streams[name] = newStream(name)
	}
	if err := l.join(ctx); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Log) join(ctx context.Context) (err error) {
	if err := l.openGuard(); err != nil {
		return err
	}
	if err := l.guard.Admit(ctx); err != nil {
		return err
	}
	founding := l.guard.FirstBoot() && !l.cfg.alone()
	if err := l.broker.start(l.Members()); err != nil {
		return err
	}
	if l.conn, err = l.broker.connect(); err != nil {
		return fmt.Errorf("cannot connect to the log's server: %w", err)
	}
	if l.js, err = jetstream.New(l.conn); err != nil {
		return err
	}
	if err := errors.Join(l.serveFetches(), l.followCommits(), l.followCensus()); err != nil {
		return err
	}
	l.guard.Started()
	l.workers.Go(l.repeatCommits)
	l.workers.Go(l.watch)
	l.workers.Go(l.takeCensus)
	if !l.cfg.alone() {
		l.workers.Go(l.followLayout)
	}
	if err := l.createStreams(ctx); err != nil {
		return err
	}
	if err := l.checkBases(); err != nil {
		return err
	}
	// Nothing may be acknowledged while a member with an empty disk could still take the streams for new.
	for began := time.Now(); founding && time.Since(began) < foundingWait && !l.compacted.Load() && !snapshotMetadata(l.broker.running.Load(), len(l.streams)); {
		if err := l.pause(ctx, retryPause); err != nil {
			return fmt.Errorf("cannot compact the log's metadata: %w", err)
		}
	}
	if err := l.enterHistory(ctx); err != nil {
		return err
	}
	return l.guard.Formed(ctx, l.marks(raftGroups(l.broker.running.Load())))
}

// Close leaves the cluster. It may be called more than once.
func (l *Log) Close() error {
	l.end()
	l.workers.Wait()
	if l.conn != nil {
		l.conn.Close()
	}
	l.broker.stop()
	if l.guard != nil {
		l.guard.Close()
	}
	return nil
}

// Copies is the number of members that hold each entry when all are well.
func (l *Log) Copies() int { return min(layout.Copies, len(l.Members())) }

func (l *Log) stream(name string) (*stream, error) {
	s, ok := l.streams[name]
	if !ok {
		return nil, fmt.Errorf("the log has no stream %q; add it to Config.Streams", name)
	}
	return s, nil
}

const (
	// attemptTimeout is how long a request may go unanswered before we suspect
	// that it went to a leader that is no more.
	attemptTimeout = 500 * time.Millisecond
	// foundingWait bounds the wait for a snapshot of the metadata: a member that was sent one has nothing to compact.
	foundingWait = 3 * time.Second
	retryPause   = 25 * time.Millisecond
)

// retry calls try, with a timeout each time, until it succeeds or ctx or the log ends.
func (l *Log) retry(ctx context.Context, timeout time.Duration, try func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := try(attempt)
		cancel()
		if err == nil {
			return nil
		}
		if stop := l.pause(ctx, retryPause); stop != nil {
			return fmt.Errorf("%w (last attempt: %v)", stop, err)
		}
	}
}

// pause waits for d, and fails if ctx or the log ends first.
func (l *Log) pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-l.life.Done():
		return ErrClosed
	}
}
