package mirror

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/shard"
)

// feedEvery is how far a mirror's watermark may lag. What acks are waiting for goes at once.
const feedEvery = 100 * time.Millisecond

// Feed writes a roster's deltas after a position, each behind its length, until ctx ends or a write fails. A length of zero
// is followed by the shard's served position. awaited returns a channel that is closed when an ack next waits.
func Feed(ctx context.Context, w io.Writer, s *shard.Shard, after uint64, awaited func() <-chan struct{}) error {
	var deltas []rosterview.Delta
	var buffer []byte
	var told uint64
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		urgent := awaited()
		repaired, served := s.NextServed(), s.Served() // Before the deltas, which then reach it.
		deltas, after = s.Roster().Deltas(deltas[:0], after)
		for _, d := range deltas {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(d))), d...)
		}
		clear(deltas)
		revision := s.Roster().LastRevision()
		if served > told && (len(buffer) > 0 || told < revision) {
			buffer = binary.AppendUvarint(append(buffer, 0), served)
			told = served
		}
		if told >= revision { // No query waits for the next.
			repaired = nil
		}
		if len(buffer) > 0 {
			if _, err := w.Write(buffer); err != nil {
				return err
			}
		}
		buffer = buffer[:0]
		if cap(buffer) > 1<<20 {
			buffer = nil
		}
		timer.Reset(pause.ToBeat(feedEvery))
		select {
		case <-urgent:
		case <-repaired:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Follow applies a feed until it fails. It calls applied whenever it has used up what has come.
func (s *Shard) Follow(feed io.Reader, applied func()) error {
	r := bufio.NewReaderSize(feed, 32<<10)
	for {
		size, err := binary.ReadUvarint(r)
		if err == nil && size == 0 {
			err = s.readServed(r)
		} else if err == nil {
			err = s.readDelta(r, size)
		}
		if err != nil {
			return err
		}
		if r.Buffered() == 0 {
			applied()
		}
	}
}

func (s *Shard) readServed(r *bufio.Reader) error {
	served, err := binary.ReadUvarint(r)
	if err == nil && served > s.Served() {
		s.served.Store(served)
		s.servedMoved.Raise()
	}
	return err
}

func (s *Shard) readDelta(r io.Reader, size uint64) error {
	// The buffer grows with what really comes, and not by the peer's word.
	delta := bytes.NewBuffer(make([]byte, 0, min(size, 1<<20)+bytes.MinRead))
	if _, err := io.CopyN(delta, r, int64(min(size, 1<<40))); err != nil {
		return err
	}
	if err := s.Apply(delta.Bytes()); err != nil {
		return fmt.Errorf("cannot apply a delta at %d: %w", s.Position(), err)
	}
	return nil
}
