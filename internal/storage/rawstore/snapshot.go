package rawstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"vouch/internal/storage/rawstore/bundle"
)

// A Snapshot is a checkpoint on its way to a peer. As a stream it is the manifest's length in four
// bytes, the manifest, and each file in the manifest's order, but for those that the peer has.
type Snapshot struct {
	Position uint64 // zero if the shard has saved nothing

	manifest []byte
	files    []file
	open     []*os.File // keeps the files while newer checkpoints replace this one
}

// OpenSnapshot opens the checkpoint in a shard's folder, whether or not a DB is using it.
// It may fail if the checkpoint is being replaced at that moment.
func OpenSnapshot(dir string) (*Snapshot, error) {
	m, encoded, err := loadManifest(dir)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{Position: m.Position, manifest: encoded, files: m.Files}
	for _, f := range m.Files {
		opened, err := os.Open(f.in(dir))
		if err != nil {
			snapshot.Close()
			return nil, err
		}
		snapshot.open = append(snapshot.open, opened)
	}
	return snapshot, nil
}

// Position returns that of the checkpoint in a shard's folder, or zero if there is none or its manifest is damaged.
// It opens no other file. After an error, the checkpoint may still be sound.
func Position(dir string) (uint64, error) {
	m, _, err := loadManifest(dir)
	_, failed := errors.AsType[*fs.PathError](err)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) && !failed {
		return 0, nil
	}
	return m.Position, err
}

// Segments names the files of the checkpoint in a shard's folder that a peer need not send again.
func Segments(dir string) (ids []uint64, _ error) {
	m, _, err := loadManifest(dir)
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	for _, f := range m.Files {
		if f.usable(dir) {
			ids = append(ids, f.ID)
		}
	}
	return ids, err
}

// usable reads a cold index through, as only a snapshot can replace one. Samples are too many for that, and Repair mends them.
func (f file) usable(dir string) bool {
	opened, err := os.Open(f.in(dir))
	if err != nil {
		return false
	}
	defer opened.Close()
	info, err := opened.Stat()
	return err == nil && info.Size() == f.Size && (!f.Names || f.copy(io.Discard, opened) == nil)
}

// HasAny reports whether one of the segments is in the snapshot.
func (m *Snapshot) HasAny(segments []uint64) bool {
	return slices.ContainsFunc(m.files, func(f file) bool { return slices.Contains(segments, f.ID) })
}

// Send writes the snapshot to w, once. It leaves out the Segments that the receiver has.
func (m *Snapshot) Send(w io.Writer, has ...uint64) error {
	if _, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(m.manifest))), m.manifest...)); err != nil {
		return err
	}
	for i, f := range m.files {
		if slices.Contains(has, f.ID) {
			continue
		}
		if err := f.copy(w, m.open[i]); err != nil {
			return unsent{f.ID, fmt.Errorf("cannot send %s: %w", m.open[i].Name(), asDamage(err))}
		}
	}
	return nil
}

// unsent is the error of a Send, with the segment that it came to.
type unsent struct {
	id uint64
	error
}

func (u unsent) Unwrap() error { return u.error }

// Close lets go of the snapshot's files.
func (m *Snapshot) Close() {
	for _, f := range m.open {
		f.Close()
	}
}

// Install verifies a snapshot and makes it the checkpoint in a shard's folder, which no DB may be
// using. has is what Send was given. If it fails, the folder keeps the checkpoint that it had.
func Install(dir string, snapshot io.Reader, has ...uint64) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	err := install(dir, snapshot, has)
	if m, _, unreadable := loadManifest(dir); unreadable == nil {
		err = errors.Join(err, sweep(dir, m.Files))
	}
	return err
}

// SplitSnapshot copies a snapshot's start to head, calls segment for each of its files in turn, and returns its position.
// Segment must call receive, which checks and copies the file, unless the file is one that Send was told to leave out.
func SplitSnapshot(snapshot io.Reader, head io.Writer, segment func(id uint64, receive func(io.Writer) error) error) (position uint64, err error) {
	m, _, err := receiveManifest(io.TeeReader(snapshot, head))
	if err != nil {
		return 0, err
	}
	for _, f := range m.Files {
		if err := segment(f.ID, func(w io.Writer) error { return f.copy(w, snapshot) }); err != nil {
			return 0, fmt.Errorf("cannot receive %s: %w", f.in(""), err)
		}
	}
	return m.Position, nil
}

// SnapshotPosition reads no more of a snapshot than it takes to tell that.
func SnapshotPosition(snapshot io.Reader) (uint64, error) {
	m, _, err := receiveManifest(snapshot)
	return m.Position, err
}

// A Shortfall is what a snapshot lacks of the samples that its shard should have.
type Shortfall struct {
	LostSpans   []bundle.LostSpan // of series, which were damaged on every replica
	LacksBefore int64             // as in Usage
	KeptFrom    int64             // what is missing before this has been dropped, and not lost
}

// SnapshotShortfall reads only a snapshot's start. It also returns the owner's state, which may know of other losses.
func SnapshotShortfall(snapshot io.Reader) (s Shortfall, state []byte, _ error) {
	m, _, err := receiveManifest(snapshot)
	dropped := slices.Max(append(m.Dropped, m.Thinned))
	s.KeptFrom = keptFrom(m.Horizon, max(m.Floor, dropped))
	for _, f := range m.Files {
		s.LostSpans = append(s.LostSpans, f.lostFrom(s.KeptFrom)...)
	}
	if dropped > m.Floor {
		s.LacksBefore = dropped
	}
	return s, m.data, err
}

func install(dir string, snapshot io.Reader, has []uint64) error {
	m, encoded, err := receiveManifest(snapshot)
	if err != nil {
		return err
	}
	for _, f := range m.Files {
		if slices.Contains(has, f.ID) {
			continue
		}
		if err := replace(f.in(dir), func(w io.Writer) error { return f.copy(w, snapshot) }); err != nil {
			return fmt.Errorf("cannot receive %s: %w", f.in(dir), err)
		}
	}
	return commitManifest(dir, encoded)
}

func receiveManifest(r io.Reader) (m manifest, encoded []byte, err error) {
	var size uint32
	if err = binary.Read(r, binary.BigEndian, &size); err == nil {
		encoded, err = io.ReadAll(io.LimitReader(r, int64(size)))
	}
	if err != nil {
		return m, nil, fmt.Errorf("cannot receive the manifest: %w", err)
	}
	m, err = decodeManifest(encoded)
	return m, encoded, err
}
