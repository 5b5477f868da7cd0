package control

import (
	"context"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/sched/pause"
)

const (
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

// snapshot writes the state into the stream, and returns the last position that it makes unnecessary.
func (c *Control) snapshot(ctx context.Context) (position uint64, err error) {
	s := c.cloneState()
	return s.Position, c.stream.WriteSnapshot(ctx, s.Position, statelog.Encode(s))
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
			return s.Position, statelog.Encode(s), nil
		}
		pause.For(ctx, exportPoll)
		err = ctx.Err()
	}
	return 0, nil, err
}

// load replaces the state with a snapshot's.
func (c *Control) load(snapshot []byte) error {
	s, err := restore(snapshot)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state = s
	c.policy.Store(s.Policy)
	for id, waiter := range c.waiters {
		waiter <- outcome{err: errOvertaken}
		delete(c.waiters, id)
	}
	c.watcher.reconsider()
	return nil
}
