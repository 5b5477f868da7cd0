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

	"vouch/internal/storage/rawstore/segment"
)

// A stored is a segment in its file. The DB's list, the checkpoint and each read hold it, and the
// last to let go deletes it.
type stored struct {
	*segment.Segment
	file
	open   *os.File
	refs   atomic.Int32
	spill  int       // the number of the last head that went into it, or zero if it was there at Open
	goesAt time.Time // zero until the horizon has passed it; guarded by the DB's lock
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
			os.Remove(s.open.Name())
		}
	}
}

// openStored returns a segment with one reference. It reads all of it only to verify it.
func openStored(dir string, f file, verify bool) (*stored, error) {
	open, err := os.Open(f.in(dir))
	if err != nil {
		return nil, err
	}
	s := &stored{file: f, open: open}
	if err = s.check(verify); err == nil {
		s.Segment, err = segment.Open(open, f.Size)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", open.Name(), err), open.Close())
	}
	s.refs.Store(1)
	return s, nil
}

func (s *stored) check(contents bool) error {
	info, err := s.open.Stat()
	switch {
	case err != nil:
		return err
	case info.Size() != s.Size:
		return fmt.Errorf("%w: it has %d bytes, and %d were synced", ErrDamaged, info.Size(), s.Size)
	case contents:
		return s.copy(io.Discard, s.open)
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
	if err = segment.Write(w, base, sources...); err == nil {
		err = errors.Join(w.Flush(), out.Sync())
	}
	if err = errors.Join(err, out.Close()); err == nil {
		s, err = openStored(dir, f, false)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(out.Name()))
	}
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
