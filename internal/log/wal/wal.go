// Package wal keeps a member's writes in files that all its streams share, so that one sync serves them all.
//
// The files are segments in the record format of Pebble's write-ahead log, which has checksums and can be
// picked up again after damage. Package consensus decides what the records hold and which segments can go.
// Beside them lies a sentinel file, which shows whether the files are a copy or have lost their end. A count outside
// the volume shows whether all of that was rolled back.
package wal

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/log/consensus"
)

const (
	segmentBytes = 16 << 20 // A write that finds a segment this large begins the next.
	segmentName  = "%08d.wal"
	// blockBytes is the record format's. A reader can start at any multiple of it.
	blockBytes = 32 << 10
)

// A Log is the files of one folder. Read and RenewSentinel may be called at any time, and the other methods one at a time.
type Log struct {
	dir      string
	noSync   bool
	sentinel sentinel
	boot     bootSentinel

	writer  *record.Writer // nil until the first write, and after a failed one.
	buffer  *bufio.Writer
	scratch []byte

	mu       sync.Mutex // Guards the rest.
	segments []*segment // Oldest first.
}

type segment struct {
	consensus.Segment
	file   *os.File
	unread bool // It could not be read to its end, so its Size is too small.
	// bad has the blocks that are damaged. The library takes a good part of a second over each wrong checksum.
	bad sync.Map
}

// Open reads all that is in dir. noSync is the control of the power-loss tests, and loses data.
func Open(dir string, noSync bool) (*Log, *consensus.Replay, error) {
	l := &Log{dir: dir, noSync: noSync, buffer: bufio.NewWriterSize(nil, 256<<10)}
	l.sentinel.path = filepath.Join(dir, "stamp") // The name is part of the format.
	replay, err := l.replay()
	if err != nil {
		l.Close()
		return nil, nil, fmt.Errorf("cannot read the log in %s: %w", dir, err)
	}
	return l, replay, nil
}

func (l *Log) replay() (*consensus.Replay, error) {
	if err := os.MkdirAll(l.dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(l.dir)
	if err != nil {
		return nil, err
	}
	replay := new(consensus.Replay)
	if replay.Count, replay.Copied, err = l.sentinel.read(); err != nil {
		return nil, err
	}
	l.boot, replay.Remembered = openBootSentinel(l.dir)
	var content bytes.Buffer
	for _, f := range files {
		s := new(segment)
		if _, err := fmt.Sscanf(f.Name(), segmentName, &s.ID); err != nil || f.Name() != fmt.Sprintf(segmentName, s.ID) {
			continue
		}
		if s.file, err = os.Open(filepath.Join(l.dir, f.Name())); err != nil {
			return nil, err
		}
		l.segments = append(l.segments, s)
		content.Reset()
		if _, err := content.ReadFrom(s.file); err != nil {
			replay.Unread = fmt.Errorf("%w: %w", consensus.ErrUnreadable, err)
			s.unread = true
		}
		s.Size = uint32(content.Len())
		for start := 0; start < content.Len(); replay.Break() {
			start = scan(s.ID, content.Bytes(), start, replay)
		}
	}
	if len(l.segments) > 0 { // The last process may have ended between its write and its sync.
		err = l.segments[len(l.segments)-1].file.Sync()
	}
	return replay, cmp.Or(err, syncDir(filepath.Dir(l.dir)))
}

// scan replays the records from a block on. It returns the block after the first damage, or the end.
func scan(id uint32, content []byte, start int, replay *consensus.Replay) (next int) {
	reader := record.NewReader(bytes.NewReader(content[start:]), 0)
	data := new(bytes.Buffer)
	for {
		data.Reset()
		r, err := reader.Next()
		if err == io.EOF {
			return len(content)
		}
		if err != nil {
			return (max(start, next)/blockBytes + 1) * blockBytes
		}
		// This is the last byte of the record's first piece, which is all that Read needs to find it.
		at := start + int(reader.Offset()) - 1
		if _, err := data.ReadFrom(r); err != nil {
			return ((at+data.Len())/blockBytes + 1) * blockBytes
		}
		replay.Add(consensus.Location{Segment: id, Offset: uint32(at), Size: uint32(data.Len())}, data.Bytes())
		next = start + int(reader.Offset())
	}
}

// Write returns where each record went, once all are synced. After an error, the same write should be tried again.
func (l *Log) Write(w *consensus.Write) (at []consensus.Location, err error) {
	if l.writer == nil || l.writer.Size() >= segmentBytes {
		if err := l.startSegment(); err != nil {
			return nil, err
		}
	}
	s := l.segments[len(l.segments)-1]
	if at, err = l.append(s, w); err != nil {
		// Nobody knows what a failed sync has left, so the file is never written again.
		l.writer = nil
		_ = s.file.Truncate(int64(s.Size)) // This only gives the room back.
		return nil, err
	}
	s.Size = uint32(l.writer.Size())
	l.sentinel.raise(w.Count)
	if w.Verified {
		l.boot.set(w.Count)
	}
	l.release(w.Release, w.Keep)
	return at, nil
}

func (l *Log) append(s *segment, w *consensus.Write) ([]consensus.Location, error) {
	at := make([]consensus.Location, w.Len())
	for i := range at {
		l.scratch = w.AppendRecord(l.scratch[:0], i)
		if _, err := l.writer.WriteRecord(l.scratch); err != nil {
			return nil, err
		}
		offset, _ := l.writer.LastRecordOffset() // There has just been one.
		at[i] = consensus.Location{Segment: s.ID, Offset: uint32(offset), Size: uint32(len(l.scratch))}
	}
	if cap(l.scratch) > 1<<20 {
		l.scratch = nil
	}
	if err := l.writer.Flush(); err != nil || l.noSync {
		return at, err
	}
	return at, fileutil.Fdatasync(s.file)
}

func (l *Log) startSegment() (err error) {
	s := &segment{Segment: consensus.Segment{ID: 1}}
	if len(l.segments) > 0 {
		last := l.segments[len(l.segments)-1]
		s.ID = last.ID + 1
		if last.Size == 0 && !last.unread { // Or a full disk would gain a file at each attempt.
			l.remove(len(l.segments) - 1)
		}
	}
	l.writer = nil
	if s.file, err = os.OpenFile(l.pathOf(s), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	l.mu.Lock()
	l.segments = append(l.segments, s)
	l.mu.Unlock()
	if err := syncDir(l.dir); err != nil {
		return err
	}
	l.buffer.Reset(s.file)
	l.writer = record.NewWriter(l.buffer)
	return nil
}

func (l *Log) pathOf(s *segment) string { return filepath.Join(l.dir, fmt.Sprintf(segmentName, s.ID)) }

func (l *Log) release(before uint32, keep []uint32) {
	for i := 0; i < len(l.segments)-1 && l.segments[i].ID < before; {
		if slices.Contains(keep, l.segments[i].ID) {
			i++
		} else {
			l.remove(i)
		}
	}
}

func (l *Log) remove(i int) {
	s := l.segments[i]
	l.mu.Lock()
	l.segments = slices.Delete(l.segments, i, i+1)
	l.mu.Unlock()
	_ = os.Remove(l.pathOf(s)) // If it stays, the next process tries again.
	s.file.Close()
}

// Segments lists the files, oldest first.
func (l *Log) Segments() (all []consensus.Segment) {
	for _, s := range l.segments {
		all = append(all, s.Segment)
	}
	return all
}

// Read returns a record, if its checksums hold.
func (l *Log) Read(at consensus.Location) ([]byte, error) {
	l.mu.Lock()
	var s *segment
	if i := slices.IndexFunc(l.segments, func(s *segment) bool { return s.ID == at.Segment }); i >= 0 {
		s = l.segments[i]
	}
	l.mu.Unlock()
	if s == nil {
		return nil, fmt.Errorf("segment %d is gone", at.Segment)
	}
	if err, bad := s.bad.Load(at.Offset / blockBytes); bad {
		return nil, err.(error)
	}
	data, err := s.read(at)
	if _, failed := errors.AsType[*fs.PathError](err); failed {
		return nil, fmt.Errorf("%w: %w", consensus.ErrUnreadable, err)
	} else if err != nil {
		err = fmt.Errorf("%s is damaged near byte %d: %w", l.pathOf(s), at.Offset, err)
		s.bad.Store(at.Offset/blockBytes, err)
		return nil, err
	}
	return data, nil
}

func (s *segment) read(at consensus.Location) ([]byte, error) {
	within := int64(at.Offset % blockBytes)
	most := within + int64(at.Size) + int64(at.Size)/1024 + 64 // With the headers of its pieces.
	reader := record.NewReader(io.NewSectionReader(s.file, int64(at.Offset)-within, most), 0)
	for {
		r, err := reader.Next()
		if err != nil {
			return nil, err
		}
		if reader.Offset() > within {
			data := make([]byte, at.Size)
			_, err := io.ReadFull(r, data)
			return data, err
		}
	}
}

// Close leaves what is written as it is.
func (l *Log) Close() error {
	l.boot.close()
	errs := []error{l.sentinel.close()}
	for _, s := range l.segments {
		errs = append(errs, s.file.Close())
	}
	return errors.Join(errs...)
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
