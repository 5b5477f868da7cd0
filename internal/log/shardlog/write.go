package shardlog

import (
	"context"
	"errors"
	"fmt"

	"vouch/internal/log/consensus"
	"vouch/internal/wire/access"
)

// ErrConflict means that the position for an entry was taken.
var ErrConflict = errors.New("another entry came first")

// Append adds an entry and returns its position once a majority has synced it. It retries through elections until
// ctx ends, and never adds the entry twice. After an error the entry may or may not be in the log. It does not keep data.
func (l *Log) Append(ctx context.Context, stream string, data []byte) (position uint64, err error) {
	return l.append(ctx, stream, consensus.Proposal{Data: data})
}

// AppendOneOfMany is Append for an entry that another will most likely follow within milliseconds. It takes fewer
// syncs and messages, but the other replicas may hear of its commit only with the next entry, unless Hurry is called.
func (l *Log) AppendOneOfMany(ctx context.Context, stream string, data []byte) (position uint64, err error) {
	return l.append(ctx, stream, consensus.Proposal{Data: data, Followed: true})
}

// Hurry tells the other replicas of the commits that they have yet to hear of.
func (l *Log) Hurry() {
	if l.mesh != nil {
		l.mesh.Hurry()
	}
}

// AppendBy is Append for an entry that must not come after a position, however long it is held up on its way. It then
// fails with ErrConflict. A leader of version 0.2 ignores the limit.
func (l *Log) AppendBy(ctx context.Context, stream string, latest uint64, data []byte) error {
	_, err := l.append(ctx, stream, consensus.Proposal{Position: latest, Data: data})
	return err
}

func (l *Log) append(ctx context.Context, stream string, p consensus.Proposal) (position uint64, err error) {
	if len(p.Data) > MaxEntry {
		return 0, fmt.Errorf("an entry of %d bytes is over the limit of %d; split it", len(p.Data), MaxEntry)
	}
	p.Kind = consensus.Append
	if position, err = l.propose(ctx, stream, p); err != nil {
		return 0, fmt.Errorf("cannot append to %s: %w", stream, err)
	}
	return position, nil
}

// Trim deletes the entries before a position, on every member.
func (l *Log) Trim(ctx context.Context, stream string, before uint64) error {
	if _, err := l.propose(ctx, stream, consensus.Proposal{Kind: consensus.Trim, Position: max(before, 1)}); err != nil {
		return fmt.Errorf("cannot trim %s: %w", stream, err)
	}
	return nil
}

// propose sends nothing for a client who has gone. Each change says which state it was made for, and is void after a later one.
// That state was read before this look, and so before whatever the client does once it has given up.
func (l *Log) propose(ctx context.Context, name string, p consensus.Proposal) (position uint64, err error) {
	stream, err := l.stream(name)
	if err != nil {
		return 0, err
	} else if access.Abandoned(ctx) {
		return 0, access.ErrAbandoned
	}
	done := make(chan consensus.Result, 1)
	l.do(func() {
		if l.open.Err() == nil {
			p.ID = l.node.Propose(stream, p)
			l.results[p.ID] = done
			l.ownWrite.proposing = p.Followed
		}
	})
	result, err := await(ctx, l, done)
	switch {
	case err != nil:
		l.do(func() {
			l.node.Cancel(p.ID)
			delete(l.results, p.ID)
		})
		return 0, err
	case result.Outcome == consensus.Conflict:
		return 0, ErrConflict
	case result.Outcome == consensus.Unknown:
		return 0, errors.New("the log was trimmed meanwhile")
	}
	return result.Position, nil
}
