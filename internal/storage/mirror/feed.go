package mirror

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/roster"
)

// feedEvery is how far a mirror's watermark may lag. Revisions go at once, as their acks are waiting.
const feedEvery = 100 * time.Millisecond

// Feed writes a roster's deltas after a position, each behind its length, until ctx ends or a write
// fails. revised returns a channel that is closed at the next revision.
func Feed(ctx context.Context, w io.Writer, r *roster.Roster, after uint64, revised func() <-chan struct{}) error {
	var deltas []roster.Delta
	var buffer []byte
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		urgent := revised()
		deltas, after = r.Deltas(deltas[:0], after)
		for _, d := range deltas {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(d))), d...)
		}
		clear(deltas)
		if len(buffer) > 0 {
			if _, err := w.Write(buffer); err != nil {
				return err
			}
		}
		if buffer = buffer[:0]; cap(buffer) > 1<<20 {
			buffer = nil
		}
		timer.Reset(pause.ToBeat(feedEvery))
		select {
		case <-urgent:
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
		if err != nil {
			return err
		}
		// The buffer grows with what really comes, and not by the peer's word.
		delta := bytes.NewBuffer(make([]byte, 0, min(size, 1<<20)+bytes.MinRead))
		if _, err := io.CopyN(delta, r, int64(min(size, 1<<40))); err != nil {
			return err
		}
		if err := s.Apply(delta.Bytes()); err != nil {
			return fmt.Errorf("cannot apply a delta at %d: %w", s.Position(), err)
		}
		if r.Buffered() == 0 {
			applied()
		}
	}
}
