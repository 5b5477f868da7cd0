package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/pause"
)

const (
	partBytes  = 1 << 20
	exportPoll = 20 * time.Millisecond

	// A snapshot is due after this many records, or bytes of them.
	snapshotRecords = 2000
	snapshotBytes   = 16 << 20
)

// backlog is what the stream has gained since its last snapshot.
type backlog struct{ records, bytes int }

func (b *backlog) note(r record, size int) {
	switch {
	case r.Part == nil:
		b.records++
		b.bytes += size
	case r.Part.Index == r.Part.Count-1:
		*b = backlog{}
	}
}

func (b *backlog) due() bool { return b.records >= snapshotRecords || b.bytes >= snapshotBytes }

// snapshot writes the state into the stream, and returns the last position that it makes
// unnecessary. Other records may come between that position and the parts.
func (c *Control) snapshot(ctx context.Context) (position uint64, err error) {
	s := c.cloneState()
	return s.Position, WriteSnapshot(ctx, c.cfg.Log, s.Position, encode(s))
}

func (c *Control) cloneState() *state {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.clone()
}

// Export returns a snapshot with all that was committed before the call.
func (c *Control) Export(ctx context.Context) (position uint64, snapshot []byte, err error) {
	barrier, err := c.append(ctx, record{})
	for err == nil {
		if s := c.cloneState(); s.Position >= barrier {
			return s.Position, encode(s), nil
		}
		pause.For(ctx, exportPoll)
		err = ctx.Err()
	}
	return 0, nil, err
}

// WriteSnapshot appends a snapshot, from which nodes can follow the stream once it is trimmed up to position.
func WriteSnapshot(ctx context.Context, log Log, position uint64, snapshot []byte) error {
	id, chunks := rand.Uint64(), slices.Collect(slices.Chunk(snapshot, partBytes))
	for i, data := range chunks {
		p := part{Snapshot: id, Position: position, Index: i, Count: len(chunks), Data: data}
		if _, err := log.Append(ctx, Stream, encode(&record{Part: &p})); err != nil {
			return fmt.Errorf("cannot write a snapshot to the control stream: %w", err)
		}
	}
	return nil
}

// skipToSnapshot replaces the state, whose next record has been trimmed, with a snapshot's.
func (c *Control) skipToSnapshot(ctx context.Context) error {
	s, err := c.findSnapshot(ctx)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state = s
	for id, waiter := range c.waiters {
		waiter <- outcome{err: errOvertaken}
		delete(c.waiters, id)
	}
	c.watcher.reconsider()
	return nil
}

// findSnapshot returns the first whole snapshot from which the stream can still be followed.
func (c *Control) findSnapshot(ctx context.Context) (*state, error) {
	first, err := c.cfg.Log.First(ctx, Stream)
	if err != nil {
		return nil, fmt.Errorf("cannot look for a snapshot: %w", err)
	}
	gathered := map[uint64][][]byte{}
	for next := first; ; {
		entries, err := c.cfg.Log.Read(ctx, Stream, next)
		if err != nil {
			return nil, fmt.Errorf("cannot look for a snapshot: %w", err)
		}
		for _, entry := range entries {
			next = entry.Position + 1
			var r record
			if decode(entry.Data, &r) != nil || r.Part == nil {
				continue
			}
			// Parts are written one after another, so one out of order is a copy.
			p := r.Part
			if p.Position+1 < first || p.Index != len(gathered[p.Snapshot]) {
				continue
			}
			gathered[p.Snapshot] = append(gathered[p.Snapshot], p.Data)
			if p.Index == p.Count-1 {
				return restore(slices.Concat(gathered[p.Snapshot]...))
			}
		}
	}
}
