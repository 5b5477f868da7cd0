// Package statelog keeps a state machine in one stream of the log. Every server applies the same
// records in the same order. Now and then one of them writes its state into the stream as a
// snapshot, so that what came before can be trimmed.
//
// A record is a JSON object, compressed with zstd. Its field Part, if it has one, is a piece of a snapshot.
// Any other has a format.Stamp as its field Format, and a snapshot has the highest of its records'.
package statelog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/format"
)

const (
	// PartBytes is the size of each part of a snapshot but the last.
	PartBytes = 1 << 20
	// TrimDelay is how long to wait after a snapshot, so that servers a little behind need not load it.
	TrimDelay = 10 * time.Second

	retryAfter = 250 * time.Millisecond
)

// Log is the part of *shardlog.Log that is used.
type Log interface {
	Append(ctx context.Context, stream string, data []byte) (position uint64, err error)
	Read(ctx context.Context, stream string, from uint64) ([]shardlog.Entry, error)
	First(ctx context.Context, stream string) (uint64, error)
	Trim(ctx context.Context, stream string, before uint64) error
}

// A recoverable Log says after which positions a recovery may have lost entries, as *shardlog.Log does.
type recoverable interface{ Breaks(stream string) []uint64 }

// A Stream holds one state machine.
type Stream struct {
	Log  Log
	Name string
}

// A Part is a piece of an encoded state. The snapshot is whole once all its parts are in the log.
type Part struct {
	Snapshot     uint64 // tells apart snapshots that different servers took of one position
	Position     uint64 // of the last record that went into the state
	Index, Count int
	Data         []byte
}

type partRecord struct{ Part *Part }

// A Machine is what follows a stream.
type Machine struct {
	Position func() uint64 // of the last record in its state, which its snapshots have as their field Position
	Apply    func([]shardlog.Entry) error
	Load     func(snapshot []byte) error // replaces the state, whose next record has been trimmed
}

// Append writes an encoded record.
func (s Stream) Append(ctx context.Context, record []byte) (position uint64, err error) {
	if position, err = s.Log.Append(ctx, s.Name, record); err != nil {
		return 0, fmt.Errorf("cannot write to the %s stream: %w", s.Name, err)
	}
	return position, nil
}

// Barrier finds a position that is past all that was committed before the call, however long the log lacks
// a majority. write appends a record that changes nothing. It is called once more after found, so that the
// follower looks again if it had got there first.
func Barrier(ctx context.Context, write func() (uint64, error), found func(position uint64)) {
	for written := 0; written < 2 && ctx.Err() == nil; {
		position, err := write()
		if err != nil {
			pause.For(ctx, retryAfter)
			continue
		}
		written++
		if written == 1 {
			found(position)
		}
	}
}

// Follow feeds m until ctx ends. It outlasts failures of the log, and fails only at a record or a snapshot that m does not know.
func (s Stream) Follow(ctx context.Context, m Machine, logger *slog.Logger) error {
	for failing := false; ; {
		err := s.advance(ctx, m, logger)
		if errors.Is(err, format.ErrNewer) {
			return fmt.Errorf("cannot follow the %s log beyond record %d: %w", s.Name, m.Position(), err)
		} else if ctx.Err() != nil {
			return nil
		}
		if err != nil && !failing {
			logger.Warn("cannot follow a log; retrying; if this lasts, see `vouch status`", "stream", s.Name, "err", err)
		}
		failing = err != nil
		if failing && !pause.For(ctx, retryAfter) {
			return nil
		}
	}
}

func (s Stream) advance(ctx context.Context, m Machine, logger *slog.Logger) error {
	entries, err := s.Log.Read(ctx, s.Name, m.Position()+1)
	if err == nil {
		return m.Apply(entries)
	}
	if !errors.Is(err, shardlog.ErrTrimmed) {
		return err
	}
	snapshot, err := s.findSnapshot(ctx, logger)
	if err != nil {
		return fmt.Errorf("cannot look for a snapshot: %w", err)
	}
	if err := m.Load(snapshot); err != nil {
		return fmt.Errorf("cannot load a snapshot: %w", err)
	}
	return nil
}

// WriteSnapshot appends a snapshot, from which servers can follow the stream once it is trimmed up
// to position. Other records may come between that position and the parts.
func (s Stream) WriteSnapshot(ctx context.Context, position uint64, snapshot []byte) error {
	if tooLarge(snapshot) { // The stream must not be trimmed behind it.
		return fmt.Errorf("cannot write a snapshot to the %s stream: %w", s.Name, ErrTooLarge)
	}
	return s.RestoreSnapshot(ctx, position, snapshot)
}

// RestoreSnapshot is WriteSnapshot for the state in a backup, which has no records to fall back on, and so may be of any size.
func (s Stream) RestoreSnapshot(ctx context.Context, position uint64, snapshot []byte) error {
	id := rand.Uint64()
	chunks := slices.Collect(slices.Chunk(snapshot, PartBytes))
	for i, data := range chunks {
		p := Part{Snapshot: id, Position: position, Index: i, Count: len(chunks), Data: data}
		if _, err := s.Log.Append(ctx, s.Name, Encode(partRecord{&p})); err != nil {
			return fmt.Errorf("cannot write a snapshot to the %s stream: %w", s.Name, err)
		}
	}
	return nil
}

// Breaks returns the positions after which a restore or a recovery may have lost entries.
func (s Stream) Breaks() []uint64 {
	if log, ok := s.Log.(recoverable); ok {
		return log.Breaks(s.Name)
	}
	return nil
}

// findSnapshot returns the first whole snapshot from which the stream can still be followed.
//
// A recovery empties damaged entries, and those may have held the only one. That is sure once all that the recovery kept
// has been read, so every server then decides alike to follow what is left from an empty state.
func (s Stream) findSnapshot(ctx context.Context, logger *slog.Logger) ([]byte, error) {
	first, err := s.Log.First(ctx, s.Name)
	if err != nil {
		return nil, err
	}
	gathered, breaks, blanked := map[uint64][][]byte{}, s.Breaks(), false
	for next := first; ; {
		entries, err := s.Log.Read(ctx, s.Name, next)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if blanked && slices.Contains(breaks, entry.Position-1) {
				logger.Error("a log's snapshot was lost to damage, and with it the declared queries or the rules; declare them again", "stream", s.Name)
				return Encode(struct{ Position uint64 }{first - 1}), nil
			}
			next = entry.Position + 1
			if len(entry.Data) == 0 {
				blanked = true
				continue
			}
			var r partRecord
			if err := Decode(entry.Data, &r); err != nil { // It may be the snapshot.
				return nil, format.Unknown(err)
			} else if r.Part == nil {
				continue
			}
			// Parts are written one after another, so one out of order is a copy.
			p := r.Part
			if p.Position+1 < first || p.Index != len(gathered[p.Snapshot]) {
				continue
			}
			gathered[p.Snapshot] = append(gathered[p.Snapshot], p.Data)
			if p.Index == p.Count-1 {
				return slices.Concat(gathered[p.Snapshot]...), nil
			}
		}
	}
}
