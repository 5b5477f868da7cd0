package shardlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/nats-io/nuid"
)

const (
	// dedupWindow is how long a stream recognizes a retried append.
	dedupWindow = 2 * time.Minute
	// timePerByte lengthens the attempts of large entries: 100 ms a megabyte.
	timePerByte = 100 * time.Nanosecond
	// adminTimeout bounds one attempt to create, inspect or trim a stream.
	adminTimeout = time.Second
)

// Append adds an entry and returns its position once a quorum has synced it.
// It retries through elections until ctx ends; retries within two minutes never
// add the entry twice. After an error the entry may or may not be in the log.
func (l *Log) Append(ctx context.Context, stream string, data []byte) (position uint64, err error) {
	s, err := l.stream(stream)
	if err != nil {
		return 0, err
	}
	if len(data) > MaxEntry {
		return 0, fmt.Errorf("an entry of %d bytes is over the limit of %d; split it", len(data), MaxEntry)
	}
	msg := &nats.Msg{Subject: s.subject, Data: data, Header: nats.Header{jetstream.MsgIDHeader: {nuid.Next()}}}
	err = l.retry(ctx, attemptTimeout+time.Duration(len(data))*timePerByte, func(ctx context.Context) error {
		ack, err := l.js.PublishMsg(ctx, msg, jetstream.WithRetryAttempts(0))
		if err == nil {
			position = ack.Sequence
		}
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("cannot append to %s: %w", stream, err)
	}
	l.announceCommit(s, position)
	return s.base.Load() + position, nil
}

// First returns the oldest position that has not been trimmed. If the stream is
// empty, that is the position that its next entry will get.
func (l *Log) First(ctx context.Context, stream string) (uint64, error) {
	s, err := l.stream(stream)
	if err != nil {
		return 0, err
	}
	var first uint64
	err = l.retry(ctx, adminTimeout, func(ctx context.Context) error {
		handle, err := l.js.Stream(ctx, s.name)
		if err == nil {
			first = max(1, handle.CachedInfo().State.FirstSeq)
		}
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("cannot find the start of %s: %w", stream, err)
	}
	return s.base.Load() + first, nil
}

// Trim deletes the entries before a position, on every member.
func (l *Log) Trim(ctx context.Context, stream string, before uint64) error {
	s, err := l.stream(stream)
	if err != nil {
		return err
	}
	before -= min(before, s.base.Load())
	err = l.retry(ctx, adminTimeout, func(ctx context.Context) error {
		handle, err := l.js.Stream(ctx, s.name)
		if err != nil {
			return err
		}
		// To NATS, 0 means everything, and a position past the end skips ahead.
		state := handle.CachedInfo().State
		before := min(before, state.LastSeq+1)
		if before <= max(1, state.FirstSeq) {
			return nil
		}
		return handle.Purge(ctx, jetstream.WithPurgeSequence(before))
	})
	if err != nil {
		return fmt.Errorf("cannot trim %s: %w", stream, err)
	}
	return nil
}

func (l *Log) settings(s *stream) jetstream.StreamConfig {
	return jetstream.StreamConfig{
		Name:       s.name,
		Subjects:   []string{s.subject},
		Storage:    jetstream.FileStorage,
		Replicas:   l.Copies(),
		Duplicates: dedupWindow,
		Metadata:   describe(s.base.Load(), *s.lineage.Load()),
		// No real limit. Having one halves the blocks that NATS caches, to 4 MB.
		MaxMsgsPerSubject: 1 << 62,
	}
}

// createStreams returns once every stream exists and has a leader.
func (l *Log) createStreams(ctx context.Context) error {
	return l.forEachStream(func(s *stream) error {
		return l.retry(ctx, adminTimeout, func(ctx context.Context) error {
			handle, err := l.js.Stream(ctx, s.name)
			if errors.Is(err, jetstream.ErrStreamNotFound) {
				settings := l.settings(s)
				settings.Placement, settings.Metadata = placementOf(l.Layout(), s.name), describe(l.cfg.Bases[s.name], cmp.Or(l.cfg.Cluster, randomID())+" "+randomID())
				handle, err = l.js.CreateStream(ctx, settings)
			}
			if err != nil {
				return err
			}
			s.learn(handle)
			if group := handle.CachedInfo().Cluster; !l.cfg.alone() && (group == nil || group.Leader == "") {
				return errors.New("it has no leader")
			}
			return nil
		})
	})
}

// forEachStream calls f for all streams at once, so that their elections overlap.
func (l *Log) forEachStream(f func(*stream) error) error {
	results := make(chan error, len(l.streams))
	for _, s := range l.streams {
		go func() {
			err := f(s)
			if err != nil {
				err = fmt.Errorf("stream %s is not ready: %w", s.name, err)
			}
			results <- err
		}()
	}
	var first error
	for range l.streams {
		err := <-results
		if first == nil {
			first = err
		}
	}
	return first
}
