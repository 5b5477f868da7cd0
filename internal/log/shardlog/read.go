package shardlog

import (
	"context"
	"fmt"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

const (
	// A read ends with the entry that takes it to one of these limits.
	maxReadBytes   = 2 << 20
	maxReadEntries = 1024

	// An announcement can outrun the local replica by a moment. A reader looks
	// again after firstGlance, doubles that up to lastGlance, then asks a peer.
	firstGlance = 250 * time.Microsecond
	lastGlance  = 32 * time.Millisecond
)

// page is one replica's answer to a read.
type page struct {
	entries []Entry
	trimmed bool // The replica begins after the position asked for.
	short   bool // The replica ends before the position.
	distant bool // Waiting for this replica is useless: it is missing, far behind or has a hole.
	late    bool // The peer did not answer in time.
}

// Read returns committed entries with consecutive positions, starting at from
// (0 is taken as 1). It waits until there is at least one, and returns a few
// megabytes at most unless one entry is larger.
func (l *Log) Read(ctx context.Context, stream string, from uint64) ([]Entry, error) {
	s, err := l.stream(stream)
	if err != nil {
		return nil, err
	}
	base := s.base.Load()
	if from = max(from, 1); from <= base {
		return nil, fmt.Errorf("cannot read %s at %d: %w", stream, from, ErrTrimmed)
	}
	entries, err := l.read(ctx, s, from-base)
	for i := range entries {
		entries[i].Position += base
	}
	return entries, err
}

func (l *Log) read(ctx context.Context, s *stream, from uint64) ([]Entry, error) {
	l.beginRead(s)
	defer s.endRead()
	for glance := firstGlance; ; glance = min(2*glance, lastGlance) {
		if err := l.awaitCommit(ctx, s, from); err != nil {
			return nil, err
		}
		p := l.readReplica(s, from)
		if len(p.entries) == 0 && (p.trimmed || p.distant || glance == lastGlance) {
			remote := l.fetch(ctx, s, from)
			p.entries, p.trimmed = remote.entries, p.trimmed || remote.trimmed
		}
		if len(p.entries) > 0 {
			return p.entries, nil
		}
		if p.trimmed && ctx.Err() == nil {
			return nil, fmt.Errorf("cannot read %s at %d: %w", s.name, s.base.Load()+from, ErrTrimmed)
		}
		if err := l.pause(ctx, glance); err != nil {
			return nil, err
		}
	}
}

// awaitCommit returns once the position is known to be committed.
func (l *Log) awaitCommit(ctx context.Context, s *stream, position uint64) error {
	for {
		committed, advanced := s.watch()
		if committed >= position {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		case <-l.life.Done():
			return ErrClosed
		}
	}
}

// readReplica reads this member's own copy. It asks for each position by
// number, so it stops at a hole, which a NATS consumer would step over.
func (l *Log) readReplica(s *stream, from uint64) page {
	store := replica(l.broker.running.Load(), s.name)
	if store == nil {
		return page{distant: true}
	}
	var state server.StreamState
	store.FastState(&state)
	if from > state.LastSeq {
		return page{short: true, distant: from > state.LastSeq+1}
	}
	if from < state.FirstSeq {
		return page{trimmed: true}
	}
	var entries []Entry
	for at, size := from, 0; at <= state.LastSeq && size < maxReadBytes && len(entries) < maxReadEntries; at++ {
		e, err := loadEntry(store, at)
		if err != nil {
			s.unreadable.Store(at)
			return page{entries: entries, distant: true}
		}
		entries, size = append(entries, e), size+len(e.Data)
	}
	return page{entries: entries}
}
