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
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/segment"
)

// A stored is a segment in its file. The DB's list, the checkpoint and each read hold it, and the
// last to let go deletes it.
type stored struct {
	file
	path          string
	watch         *ReadWatch // or nil
	refs          atomic.Int32
	spill         int         // the number of the last head that went into it. At Open, each counts as one head
	cleaned       int         // the LastHead of the last tombstone whose samples it was written without
	through       uint64      // no sample in it is from a later record of the log
	damaged       atomic.Bool // it is waiting for repair
	goesAt        time.Time   // zero until the horizon has passed it; guarded by the DB's lock
	trimsAt       time.Time   // likewise, for only its samples before the next
	trimmedBefore int64

	// The index is in memory only while reads need it, so that old data costs neither memory nor time at a start.
	index atomic.Pointer[segment.Segment]
	idle  atomic.Int32 // sweeps since it was used

	opening sync.Mutex // guards open
	open    *os.File
}

func newStored(dir string, f file) *stored {
	s := &stored{file: f, path: f.in(dir)}
	s.refs.Store(1)
	return s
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
			s.close()
			os.Remove(s.path)
		}
	}
}

// openStored returns a segment with one reference. It reads the index only for what the manifest lacks.
func (db *DB) openStored(f file) (*stored, error) {
	s := newStored(db.cfg.Dir, f)
	s.watch = db.cfg.Reads
	if f.SpareIndex > 0 {
		return s, nil
	}
	index, err := s.load()
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	s.Span, s.Samples, s.Heaviest = index.Span, index.Samples, index.Heaviest
	return s, nil
}

func (s *stored) close() error {
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.open == nil {
		return nil
	}
	defer func() { s.open = nil }()
	return s.open.Close()
}

// load returns the index. After ErrDamaged, all of the segment is a lost span.
func (s *stored) load() (index *segment.Segment, err error) {
	if s.idle.Load() != 0 {
		s.idle.Store(0)
	}
	index = s.index.Load()
	if index != nil {
		return index, nil
	}
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.open == nil {
		s.open, err = os.Open(s.path)
	}
	if err == nil {
		index, err = segment.Open(s.watch.over(s.open), s.Size)
	}
	if errors.Is(asDamage(err), ErrDamaged) {
		s.damaged.Store(true)
		if s.open != nil && s.SpareIndex > 0 {
			first := err
			if index, err = segment.Open(s.watch.over(s.open), s.SpareIndex); err != nil && segment.Unreadable(first) {
				err = first
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.path, asDamage(err))
	}
	s.index.Store(index)
	return index, nil
}

func (s *stored) sweep() {
	if s.idle.Add(1) > idleSweeps {
		s.index.Store(nil)
	}
}

// Read adds the wanted samples to a read buffer, or lost spans in their place. It notes any new damage.
func (s *stored) Read(r *bundle.ReadBuffer) error {
	lostSpans := len(r.LostSpans)
	index, err := s.load()
	if errors.Is(err, ErrDamaged) {
		r.MissFor(r.Wanted, s.Span, segment.Unreadable(err))
	} else if err != nil {
		return err
	} else if err := index.Read(r); err != nil {
		return fmt.Errorf("cannot read %s: %w", s.path, err)
	}
	if len(r.LostSpans) > lostSpans {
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
func (db *DB) writeStored(ctx context.Context, base int64, sources ...segment.Source) (s *stored, err error) {
	f := file{ID: rand.Uint64()}
	out, err := os.OpenFile(f.in(db.cfg.Dir), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, err
	}
	w := bufio.NewWriterSize(&checksumWriter{ctx, out, &f}, 256<<10)
	spare, err := segment.Write(w, base, sources...)
	if err == nil {
		err = errors.Join(w.Flush(), out.Sync())
	}
	if err = errors.Join(err, out.Close()); err == nil {
		s, err = db.openStored(f)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(out.Name()))
	}
	s.SpareIndex = spare
	return s, nil
}

// A checksumWriter keeps a file's size and checksum as it is written, until ctx ends.
type checksumWriter struct {
	ctx  context.Context
	out  io.Writer
	file *file
}

func (t *checksumWriter) Write(p []byte) (int, error) {
	if err := t.ctx.Err(); err != nil {
		return 0, err
	}
	t.file.Size, t.file.CRC = t.file.Size+int64(len(p)), crc32.Update(t.file.CRC, castagnoli, p)
	return t.out.Write(p)
}
