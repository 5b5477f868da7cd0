package rawstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/segment"
)

// A stored is a segment in its file. The DB's list, the checkpoint and each read hold it, and the
// last to let go deletes it.
type stored struct {
	*segment.Segment
	file
	Span    bundle.Span
	path    string
	open    *os.File // nil if neither index can be read, so that all of it is a hole
	refs    atomic.Int32
	spill   int         // the number of the last head that went into it, or zero if it was there at Open
	through uint64      // no sample in it is from a later record of the log
	damaged atomic.Bool // it is waiting for repair
	goesAt  time.Time   // zero until the horizon has passed it; guarded by the DB's lock
}

func hold(segments []*stored) []*stored {
	for _, s := range segments {
		s.refs.Add(1)
	}
	return slices.Clone(segments)
}

// release leaves a file that it cannot delete to the next Open.
func release(segments []*stored) {
	for _, s := range segments {
		if s.refs.Add(-1) == 0 {
			s.open.Close()
			os.Remove(s.path)
		}
	}
}

// openStored returns a segment with one reference. It reads only the index.
func openStored(dir string, f file) (*stored, error) {
	s := &stored{Segment: new(segment.Segment), file: f, Span: f.Span, path: f.in(dir)}
	s.refs.Store(1)
	err := s.openAt(f.Size)
	if errors.Is(err, ErrDamaged) && f.SpareIndex > 0 {
		s.damaged.Store(true)
		if err = s.openAt(f.SpareIndex); errors.Is(err, ErrDamaged) {
			return s, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.path, err)
	}
	if f.SpareIndex == 0 {
		s.Span = s.Segment.Span
	}
	return s, nil
}

func (s *stored) openAt(indexEnd int64) error {
	open, err := os.Open(s.path)
	if err != nil {
		return asDamage(err)
	}
	opened, err := segment.Open(open, indexEnd)
	if err != nil {
		return errors.Join(asDamage(err), open.Close())
	}
	s.Segment, s.open = opened, open
	return nil
}

// Read adds the wanted samples to a reading, or holes in their place. It notes any new damage.
func (s *stored) Read(r *bundle.Reading) error {
	holes := len(r.Holes)
	if s.open == nil {
		r.Miss(r.Wanted, s.Span)
	} else if err := s.Segment.Read(r); err != nil {
		return fmt.Errorf("cannot read %s: %w", s.path, err)
	}
	if len(r.Holes) > holes {
		s.damaged.Store(true)
	}
	for _, h := range s.Lost {
		if id, slot := bundle.Of(h.Ref); id == r.ID {
			r.Miss(1<<slot, h.Span)
		}
	}
	return nil
}

// writeStored writes the samples of some sources to a new file, and syncs it. If it fails, or ctx
// ends, it leaves nothing behind.
func writeStored(ctx context.Context, dir string, base int64, sources ...segment.Source) (s *stored, err error) {
	f := file{ID: rand.Uint64()}
	out, err := os.OpenFile(f.in(dir), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, err
	}
	w := bufio.NewWriterSize(&tally{ctx, out, &f}, 256<<10)
	spare, err := segment.Write(w, base, sources...)
	if err == nil {
		err = errors.Join(w.Flush(), out.Sync())
	}
	if err = errors.Join(err, out.Close()); err == nil {
		s, err = openStored(dir, f)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(out.Name()))
	}
	s.SpareIndex, s.file.Span = spare, s.Span
	return s, nil
}

// A tally keeps a file's size and checksum as it is written, until ctx ends.
type tally struct {
	ctx  context.Context
	out  io.Writer
	file *file
}

func (t *tally) Write(p []byte) (int, error) {
	if err := t.ctx.Err(); err != nil {
		return 0, err
	}
	t.file.Size, t.file.CRC = t.file.Size+int64(len(p)), crc32.Update(t.file.CRC, castagnoli, p)
	return t.out.Write(p)
}
