package mirror

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/codec"
)

// spacingPerMirror, up to mostSpacing, keeps apart the writes that acks wait for. While a whole fleet is late every record would
// otherwise go to every mirror by itself, and bring a report to every replica. On the beat, all shards share those.
// With a few mirrors it is less than the gateways' beat, so that an ack does not wait for two.
const spacingPerMirror, mostSpacing = time.Millisecond, 50 * time.Millisecond

// feedEvery is how far a mirror's watermark may lag. What acks are waiting for goes at once.
const feedEvery = 100 * time.Millisecond

// Feed writes a roster's deltas after a position, each behind its length, until ctx ends or a write fails. A length of zero
// is followed by how far the summaries have come. awaited returns a channel that is closed when an ack next waits.
func Feed(ctx context.Context, w io.Writer, s *shard.Shard, after uint64, mirrors int, awaited func() <-chan struct{}) error {
	spacing := min(spacingPerMirror*time.Duration(max(1, mirrors)), mostSpacing)
	var hurried time.Time
	var deltas []rosterview.Delta
	var buffer []byte
	var toldStepped slabs.Stepped
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		urgent := awaited()
		served, stepped := s.Served(), s.Stepped() // Before the deltas, which then reach them.
		deltas, after = s.Roster().Deltas(deltas[:0], after)
		for _, d := range deltas {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(d))), d...)
		}
		clear(deltas)
		if len(buffer) > 0 || stepped.Position != toldStepped.Position {
			buffer = appendProgress(buffer, served, stepped, s.Summaries().TellsFirst())
			toldStepped = stepped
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
		case <-timer.C:
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
		if time.Since(hurried) < spacing {
			pause.Beat(ctx, spacing)
		}
		hurried = time.Now()
	}
}

// Follow applies a feed until it fails. It calls applied whenever it has used up what has come.
func (s *Shard) Follow(feed io.Reader, applied func()) error {
	r := bufio.NewReaderSize(feed, 32<<10)
	for {
		size, err := binary.ReadUvarint(r)
		if err == nil && size == 0 {
			err = s.readProgress(r)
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

// appendProgress appends a zero, and then the two behind their length.
func appendProgress(dst []byte, served uint64, stepped slabs.Stepped, withFirst bool) []byte {
	e := encoding.Encbuf{B: append(dst, 0, 0)}
	e.PutUvarint64(served)
	stepped.Encode(&e, withFirst)
	e.B[len(dst)+1] = byte(e.Len() - len(dst) - 2)
	return e.Get()
}

func (s *Shard) readProgress(r *bufio.Reader) error {
	size, err := r.ReadByte()
	message := make([]byte, size)
	if err == nil {
		_, err = io.ReadFull(r, message)
	}
	d := codec.NewDecoder(message)
	served, stepped := d.Uvarint64(), slabs.DecodeStepped(&d)
	if err = cmp.Or(err, d.End()); err != nil {
		return err
	}
	s.stepped.Store(&stepped)
	s.served.Store(max(served, s.Served()))
	return nil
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
