package shardlog

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

const (
	// repeatSubject reaches every member. That of a single commit adds the
	// stream's name, and reaches only the members that are reading it.
	repeatSubject = "committed"
	// readerIdle is how long after its last read a member still hears of each commit.
	readerIdle = 5 * time.Second
	// repeatInterval bounds how long a reader misses an entry whose announcement was lost.
	repeatInterval = 250 * time.Millisecond
)

// stream is what this member has heard about one stream.
type stream struct {
	name, subject string
	base          atomic.Uint64          // See base.go. It is known once Open has returned.
	lineage       atomic.Pointer[string] // See history.go.
	source        atomic.Uint32          // Which peer to fetch from first; it moves on when that one fails.
	lateFetches   atomic.Uint32          // How many in a row no peer answered in time.
	unreadable    atomic.Uint64          // A position that the local replica should have had, and did not.
	cancelled     time.Time              // When Balance last cancelled a move of it.

	mu        sync.Mutex // Guards the fields below.
	committed uint64
	advanced  chan struct{}      // Closed and replaced when committed grows.
	commits   *nats.Subscription // nil while nobody reads.
	readers   int
	lastRead  time.Time
}

func newStream(name string) *stream {
	s := &stream{name: name, subject: "log." + name, advanced: make(chan struct{})}
	s.lineage.Store(new(""))
	return s
}

// watch returns the newest position known to be committed, and a channel that
// closes when there is a newer one.
func (s *stream) watch() (uint64, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.committed, s.advanced
}

func (s *stream) advance(position uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if position > s.committed {
		s.committed = position
		close(s.advanced)
		s.advanced = make(chan struct{})
	}
}

// beginRead has each of the stream's commits announced to this member.
func (l *Log) beginRead(s *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readers++
	if s.commits == nil && !l.cfg.alone() {
		s.commits, _ = l.conn.Subscribe(repeatSubject+"."+s.name, l.hearCommits) // It fails only after Close.
	}
}

func (s *stream) endRead() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readers, s.lastRead = s.readers-1, time.Now()
}

func (s *stream) unsubscribeIfIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.commits != nil && s.readers == 0 && time.Since(s.lastRead) > readerIdle {
		_ = s.commits.Unsubscribe() // It fails only after Close.
		s.commits = nil
	}
}

// announceCommit wakes the stream's readers on every member.
func (l *Log) announceCommit(s *stream, position uint64) {
	s.advance(position)
	if !l.cfg.alone() {
		_ = l.conn.Publish(repeatSubject+"."+s.name, appendCommit(nil, s.name, position)) // repeatCommits makes up for a loss.
	}
}

// repeatCommits announces the end of every local replica, again and again: an
// appender can die between its commit and its announcement.
func (l *Log) repeatCommits() {
	var message []byte
	for {
		message = message[:0]
		for _, s := range l.streams {
			s.unsubscribeIfIdle()
			if state, ok := l.replicaState(s); ok {
				s.advance(state.LastSeq)
				message = appendCommit(message, s.name, state.LastSeq)
			}
		}
		_ = l.conn.Publish(repeatSubject, message) // There is always a next one.
		if l.pause(l.life, repeatInterval) != nil {
			return
		}
	}
}

func (l *Log) followCommits() error {
	_, err := l.conn.Subscribe(repeatSubject, l.hearCommits)
	return err
}

func (l *Log) hearCommits(m *nats.Msg) {
	for rest := m.Data; len(rest) > 8 && len(rest) >= 9+int(rest[8]); {
		position, end := binary.BigEndian.Uint64(rest), 9+int(rest[8])
		if s := l.streams[string(rest[9:end])]; s != nil {
			s.advance(position)
		}
		rest = rest[end:]
	}
}

// appendCommit encodes a position, a name's length (NATS allows 255 bytes) and the name.
func appendCommit(dst []byte, name string, position uint64) []byte {
	return append(append(binary.BigEndian.AppendUint64(dst, position), byte(len(name))), name...)
}

// replicaState describes this member's copy of a stream, if it has one.
func (l *Log) replicaState(s *stream) (state server.StreamState, ok bool) {
	store := replica(l.broker.running.Load(), s.name)
	if store != nil {
		store.FastState(&state)
	}
	return state, store != nil
}
