// Package shardlog is the replicated log: named streams of entries, each synced on a majority of its owners
// before it is acknowledged. Package consensus decides everything. This one gives it a clock, the files
// of package wal and the connections of package mesh, and lets callers wait for it.
//
// Each stream is owned by three of the members, which the placement names. Any member can append to any stream, and read it.
//
// Reads are not linearizable. To learn how far a stream is committed, append to it and read up to the position that comes back.
package shardlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/log/consensus"
	"vouch/internal/log/mesh"
	"vouch/internal/log/placement"
	"vouch/internal/log/wal"
	"vouch/internal/sched/pause"
)

// MaxEntry is the size of the largest entry, in bytes.
const MaxEntry = 16 << 20

var (
	// ErrTrimmed says that an entry is gone from the log.
	ErrTrimmed = errors.New("the entry was trimmed from the log; start from a newer checkpoint")
	// ErrClosed is returned by calls that were made or still waiting after Close, or once the log is Superseded.
	ErrClosed = errors.New("the log is closed")
	// ErrRemoved is returned by Open once the cluster has removed this member.
	ErrRemoved = consensus.ErrRemoved
)

// Entry is a committed record. It is the same on every member.
type Entry struct {
	Position uint64 // The first is 1.
	Data     []byte // The caller may keep it, and must not change it.
}

// Log is one member's handle on the log. It is safe for concurrent use.
type Log struct {
	cfg       Config
	streams   map[string]int
	wal       *wal.Log
	mesh      *mesh.Mesh // nil if it is alone.
	placement atomic.Pointer[placement.Map]
	history   atomic.Pointer[History] // Set once, before Open returns.
	rival     atomic.Value            // A string.
	gossip    gossip

	writeTimer stopwatch
	writeError atomic.Pointer[error] // Nil unless the last write has failed.

	mu        sync.Mutex // Guards the node and the rest of this group. Release it with unlock.
	node      *consensus.Node
	adoptions int // The node's, when Open returned.
	results   map[uint64]chan consensus.Result
	fetches   map[uint64]chan page
	advanced  []chan struct{}   // By stream. Each is closed when its readers should look again, and nil while none waits.
	callers   map[string]string // The addresses of those who may be members that this one has not heard of.
	isolated  bool              // It listens to them.
	claimed   map[string]string // The address that each member last gave for itself.
	sleep     sleepWatch
	ownWrite  ownWrite
	message   *consensus.Message
	encode    func([]byte) []byte // Encodes that.

	writable   chan struct{}
	joined     chan struct{} // Closed once the member has a history, or the node has failed.
	superseded context.Context
	supersede  context.CancelFunc

	open    context.Context // Ends at Close, or with the history. Callers get nothing after that.
	shut    context.CancelFunc
	life    context.Context // Ends at Close.
	end     context.CancelFunc
	workers sync.WaitGroup
	closing func() error
}

// Open returns once the member knows its history: at once if it is on its disk and the peers have
// had their say, and otherwise when a peer gives it, or the founders are told to found one. ctx bounds only this
// wait. The streams need not have leaders yet, and calls wait for that.
func Open(ctx context.Context, cfg Config) (*Log, error) {
	cfg, err := cfg.complete()
	if err != nil {
		return nil, err
	}
	l := &Log{
		cfg: cfg, streams: map[string]int{}, results: map[uint64]chan consensus.Result{}, fetches: map[uint64]chan page{}, callers: map[string]string{},
		claimed: map[string]string{}, writable: make(chan struct{}, 1), joined: make(chan struct{}),
	}
	l.life, l.end = context.WithCancel(context.Background())
	l.open, l.shut = context.WithCancel(l.life)
	l.superseded, l.supersede = context.WithCancel(context.Background())
	l.closing = sync.OnceValue(l.close)
	l.encode = func(dst []byte) []byte { return l.message.AppendTo(append(dst, consensusFrame)) }
	err = l.start()
	if errors.Is(err, consensus.ErrUnreadable) {
		cfg.Logger.Error("cannot read the log, and waiting until that works or the other servers can do without it; check the disk, "+
			"and if the error lasts, replace the file with a copy of what can be read, as ddrescue makes", "err", err)
	}
	for errors.Is(err, consensus.ErrUnreadable) && pause.For(ctx, retryRead) {
		err = l.start()
	}
	if err != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	select {
	case <-l.joined:
		err = l.Err()
	case <-ctx.Done():
		err = fmt.Errorf("%s has an empty folder, and has neither found nor founded a cluster: %w", cfg.Name, ctx.Err())
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Log) start() error {
	cfg, first := l.cfg, l.cfg.firstPlacement()
	for i, s := range first.Streams {
		l.streams[s.Name] = i
	}
	l.advanced = make([]chan struct{}, len(first.Streams))
	files, saved, err := wal.Open(cfg.Dir, cfg.UnsafeNoSync)
	if err != nil {
		return err
	}
	if saved.Unread != nil && (cfg.Dispensable == nil || !cfg.Dispensable()) {
		return errors.Join(saved.Unread, files.Close())
	}
	l.wal, l.sleep = files, newSleepWatch(clock.Machine(), cfg.Clock)
	l.node, err = consensus.New(consensus.Config{
		Name: cfg.Name, Placement: first, Bases: cfg.Bases, Final: cfg.Final, Cluster: cfg.Cluster, RedialTime: cfg.redialTime(), Consent: cfg.ConsentToRecovery, Trusting: cfg.UnsafeNoSync,
		Started: l.now(), Rand: rand.Uint64, Read: files.Read, Logger: cfg.Logger,
		TrustVolume: cfg.TrustVolume, Checkpointed: cfg.Checkpointed,
	}, saved)
	if err == nil && !cfg.alone() {
		l.mesh, err = mesh.Listen(mesh.Config{
			Name: cfg.Name, Addr: cfg.self().Addr, Listen: cfg.Listen, TLS: cfg.TLS, InUse: cfg.InUse, Logger: cfg.Logger,
			Receive: l.receive, Lost: l.lost, Listening: l.greet, Asked: l.Standing,
		})
	}
	if err != nil {
		return errors.Join(err, files.Close())
	}
	l.do(func() {})
	if l.mesh != nil {
		l.mesh.Start()
	}
	l.workers.Go(l.tick)
	l.workers.Go(l.write)
	l.workers.Go(l.tend)
	return nil
}

// Close leaves the cluster. It may be called more than once.
func (l *Log) Close() error { return l.closing() }

func (l *Log) close() error {
	l.end()
	if l.mesh != nil {
		l.mesh.Close()
	}
	l.gossip.close()
	l.workers.Wait()
	return errors.Join(l.wal.RenewSentinel(), l.wal.Close())
}

// do gives the node an input.
func (l *Log) do(input func()) {
	l.mu.Lock()
	defer l.unlock()
	l.sleep.check(l.node)
	input()
}

// unlock first carries out what the node wants done. None of that waits.
func (l *Log) unlock() {
	defer l.mu.Unlock()
	n := l.node
	out := &l.node.Out
	l.followHistory()
	if was := l.placement.Load(); was == nil || was.Version != n.Placement().Version {
		l.setPlacement(n.Placement())
	}
	for i := 0; i < len(out.Messages) && l.mesh != nil; i++ {
		l.message = &out.Messages[i]
		l.mesh.Send(l.message.To, classOf(l.message), l.encode)
	}
	for _, result := range out.Results {
		if waiter := l.results[result.ID]; waiter != nil {
			waiter <- result
			delete(l.results, result.ID)
		}
	}
	for _, stream := range out.Advanced {
		if l.advanced[stream] != nil {
			close(l.advanced[stream])
			l.advanced[stream] = nil
		}
	}
	out.Reset()
	l.scheduleWrite()
}

func classOf(m *consensus.Message) mesh.Class {
	switch {
	case m.Repeats():
		return mesh.Spare
	case m.Routine():
		return mesh.Routine
	case m.Trails():
		return mesh.Trailing
	case m.Bulky():
		return mesh.Bulky
	}
	return mesh.Urgent
}

func (l *Log) tick() {
	for pause.Beat(l.life, consensus.TickEvery) {
		onBeat := pause.ToBeat(consensus.BeatEvery) > consensus.BeatEvery-consensus.TickEvery
		l.do(func() {
			if onBeat {
				l.node.KeepBeat()
			}
			l.tendFounding()
			l.node.Tick(l.now())
			l.rival.Store(l.node.Rival())
			l.callBack()
			l.askOutsiders()
		})
	}
}

// The first byte of a frame says what it is.
const (
	consensusFrame = iota
	gossipFrame
	fetchFrame
	pageFrame
)

func (l *Log) receive(from string, frame []byte) {
	if l.Placement().HasRemoved(from) { // It is called only so that it hears of its removal.
		return
	}
	if len(frame) > 0 && frame[0] == consensusFrame {
		var m consensus.Message
		if m.Decode(frame[1:]) == nil {
			l.do(func() { l.node.Receive(from, &m) })
		}
		return
	}
	body, ours := l.unwrap(frame)
	switch {
	case !ours:
	case frame[0] == gossipFrame:
		l.gossip.hear(body)
	case frame[0] == fetchFrame:
		l.workers.Go(func() { l.serveFetch(from, body) })
	case frame[0] == pageFrame:
		l.takePage(body)
	}
}

func (l *Log) lost(peer string) { l.do(func() { l.node.Unreachable(peer) }) }

func (l *Log) stream(name string) (int, error) {
	stream, ok := l.streams[name]
	if !ok {
		return 0, fmt.Errorf("the log has no stream %q; add it to Config.Streams", name)
	}
	return stream, nil
}

// await fails if ctx or the log ends before something comes.
func await[T any](ctx context.Context, l *Log, from <-chan T) (v T, err error) {
	select {
	case v = <-from:
		return v, nil
	case <-ctx.Done():
		return v, ctx.Err()
	case <-l.open.Done():
		return v, ErrClosed
	}
}

// pause waits for d, and fails if ctx or the log ends first.
func (l *Log) pause(ctx context.Context, d time.Duration) error {
	_, err := await(ctx, l, time.After(d))
	return err
}

// now is the cluster's time. A server on an empty folder may found the cluster before it knows any, and goes by its wall clock then.
func (l *Log) now() int64 {
	r := l.cfg.Clock.Read()
	return cmp.Or(r.Time, r.Passed, r.Wall)
}
