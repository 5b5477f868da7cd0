package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"path"
	"slices"

	"vouch/internal/storage/backup/place"
)

// A Backup is a folder that was written to its end.
type Backup struct {
	Manifest
	at place.Place
}

// Open reads a backup's manifest, and checks that its pieces are there. Reading one checks its contents.
// The location is a folder or an s3:// URL, and ctx must last for as long as the backup is read.
func Open(ctx context.Context, location string) (*Backup, error) {
	at, err := place.Of(ctx, location)
	if err != nil {
		return nil, err
	}
	return open(at)
}

func open(at place.Place) (*Backup, error) {
	m, err := readManifest(at)
	if err != nil {
		return nil, err
	}
	b := &Backup{m, at}
	if err := b.checkSizes(); err != nil {
		return nil, err
	}
	return b, nil
}

func (b *Backup) checkSizes() (err error) {
	sizes := map[string]map[string]int64{} // by folder
	for _, p := range b.Pieces {
		for _, f := range b.files(p) {
			dir := f.at.String()
			if sizes[dir] == nil {
				if sizes[dir], err = f.at.List(); err != nil {
					return err
				}
			}
			if size, there := sizes[dir][f.name]; !there || size != f.bytes {
				return fmt.Errorf("%s is missing, or does not have %d bytes; copy the backup again, or use another", f, f.bytes)
			}
		}
	}
	return nil
}

// Location is what to give to [Open] for this backup.
func (b *Backup) Location() string { return b.at.String() }

// Piece finds a stream's piece. Its Position is zero if there is none.
func (b *Backup) Piece(stream string) Piece {
	if i := slices.IndexFunc(b.Pieces, func(p Piece) bool { return p.Stream == stream }); i >= 0 {
		return b.Pieces[i]
	}
	return Piece{Stream: stream}
}

// A file is a part of a piece.
type file struct {
	at     place.Place
	name   string
	bytes  int64
	sha256 string
}

func (f file) String() string { return f.at.At(f.name).String() }

func (b *Backup) files(p Piece) []file {
	files := []file{{b.at, path.Base(p.Stream), p.Bytes, p.SHA256}}
	for _, s := range p.Segments {
		at := b.at.At("..").At(segmentsDir)
		if s.Beside {
			at = b.at
		}
		files = append(files, file{at, path.Base(s.Name), s.Bytes, s.SHA256})
	}
	return files
}

// Read passes a piece to use. If a file of it is damaged, use gets an error in place of that file's last bytes.
func (b *Backup) Read(p Piece, use func(io.Reader) error) error {
	r := &pieceReader{files: b.files(p)}
	defer r.close()
	if err := use(r); err != nil {
		return fmt.Errorf("cannot use %s: %w", r.files[0], err)
	}
	return nil
}

var errDamaged = errors.New("it is damaged, and fails its checksum; copy the backup again, or use another")

// A pieceReader reads files in turn, and checks each.
type pieceReader struct {
	files  []file // The first is being read.
	opened io.ReadCloser
	sum    hash.Hash
	left   int64
}

func (r *pieceReader) Read(p []byte) (int, error) {
	if r.opened != nil && r.left == 0 && len(r.files) > 1 && r.sound() {
		r.close()
		r.files = r.files[1:]
	}
	if r.opened == nil {
		opened, err := r.files[0].at.Open(r.files[0].name)
		if err != nil {
			return 0, err
		}
		*r = pieceReader{r.files, opened, sha256.New(), r.files[0].bytes}
	}
	n, err := r.opened.Read(p)
	r.sum.Write(p[:n])
	r.left -= int64(n)
	if ended := r.left <= 0 || err == io.EOF; ended && !r.sound() {
		return 0, errDamaged
	}
	if err == io.EOF && len(r.files) > 1 {
		err = nil
	}
	return n, err
}

func (r *pieceReader) sound() bool { return hex.EncodeToString(r.sum.Sum(nil)) == r.files[0].sha256 }

func (r *pieceReader) close() {
	if r.opened != nil {
		r.opened.Close()
		r.opened = nil
	}
}
