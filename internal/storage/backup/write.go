package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"vouch/internal/storage/backup/place"
)

// A piece's file takes no more segments once only this fraction of its room is left. In a bucket that is 9 GiB, and a segment has about 1.
const fileMargin = 16

// A Writer makes a backup.
type Writer struct {
	at place.Place

	// These are set for a backup of a series.
	name     string
	segments place.Place
	previous *Backup
	reusable map[string]map[uint64]Segment // by stream and ID
}

// Previous is the newest backup of the series that is from the same history of the log, or nil.
func (w *Writer) Previous() *Backup { return w.previous }

// Create starts a backup that stands alone, in a folder that is new or empty, so that it can spoil no other.
func Create(ctx context.Context, location string) (*Writer, error) {
	at, err := place.Of(ctx, location)
	if err != nil {
		return nil, err
	}
	found, err := at.List()
	if err == nil && len(found) > 0 {
		err = fmt.Errorf("%s is not empty; choose another folder, or delete it", at)
	}
	return &Writer{at: at}, err
}

// Add saves what fill writes as a stream's piece, in place of any earlier attempt. Fill returns the
// piece's position. Different streams may be added at once.
func (w *Writer) Add(stream string, fill func(*PieceWriter) (uint64, error)) (Piece, error) {
	p := &Piece{Stream: stream}
	var err error
	p.Bytes, p.SHA256, err = put(w.at, stream, func(file io.Writer) (err error) {
		var size counter
		p.Position, err = fill(&PieceWriter{io.MultiWriter(file, &size), &size, w, p})
		return err
	})
	return *p, err
}

// A PieceWriter takes a piece: first what is written to it, and then its segments.
type PieceWriter struct {
	io.Writer
	size   *counter // of the piece's own file
	backup *Writer
	piece  *Piece
}

// Has lists the segments that an earlier backup has saved.
func (w *PieceWriter) Has() []uint64 {
	return slices.Sorted(maps.Keys(w.backup.reusable[w.piece.Stream]))
}

// Segment adds the piece's next segment. It calls receive for the contents, unless Has lists the segment.
func (w *PieceWriter) Segment(id uint64, receive func(io.Writer) error) (err error) {
	isAlone, most := w.backup.segments == nil, w.backup.at.MostBytes()
	if isAlone && int64(*w.size) < most-most/fileMargin {
		return receive(w.Writer)
	}
	s, saved := w.backup.reusable[w.piece.Stream][id]
	if isAlone {
		s = Segment{ID: id, Name: fmt.Sprintf("%s-%016x", w.piece.Stream, id), Beside: true}
		s.Bytes, s.SHA256, err = put(w.backup.at, s.Name, receive)
	} else if !saved {
		s = Segment{ID: id, Name: fmt.Sprintf("%s-%s-%016x", w.backup.name, w.piece.Stream, id)}
		s.Bytes, s.SHA256, err = put(w.backup.segments, s.Name, receive)
	}
	w.piece.Segments = append(w.piece.Segments, s)
	return err
}

// Finish makes the folder a backup, durably.
func (w *Writer) Finish(m Manifest) (*Backup, error) {
	m.Version = version
	const firstWithLeaps = 7
	if m.Format < firstWithLeaps { // The version that wrote the pieces would find the checksum wrong.
		clear(m.Leaps[:])
	}
	m.SHA256 = m.checksum()
	b := &Backup{m, w.at}
	if err := b.checkSizes(); err != nil {
		return nil, err
	}
	return b, w.at.Put(manifestFile, func(f io.Writer) error {
		out := json.NewEncoder(f)
		out.SetIndent("", "  ")
		return out.Encode(m)
	})
}

func put(at place.Place, name string, fill func(io.Writer) error) (bytes int64, checksum string, err error) {
	sum := sha256.New()
	var size counter
	err = at.Put(name, func(f io.Writer) error { return fill(io.MultiWriter(f, sum, &size)) })
	return int64(size), hex.EncodeToString(sum.Sum(nil)), err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}
