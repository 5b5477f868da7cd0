package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/durable"
)

// A Writer makes a backup.
type Writer struct{ dir string }

// Create starts a backup in a folder that is new or empty, so that it can spoil no other.
func Create(dir string) (Writer, error) {
	if err := checkFolder(dir); err != nil {
		return Writer{}, err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return Writer{}, err
	}
	found, err := os.ReadDir(dir)
	if err == nil && len(found) > 0 {
		err = fmt.Errorf("%s is not empty; choose another folder, or delete it", dir)
	}
	return Writer{dir}, err
}

// Add saves what fill writes as a stream's piece, in place of any earlier attempt. Fill returns the
// piece's position. Different streams may be added at once.
func (w Writer) Add(stream string, fill func(io.Writer) (uint64, error)) (Piece, error) {
	p, sum := Piece{Stream: stream}, sha256.New()
	err := w.write(stream, func(f *os.File) (err error) {
		if p.Position, err = fill(io.MultiWriter(f, sum)); err == nil {
			p.Bytes, err = f.Seek(0, io.SeekCurrent)
		}
		return err
	})
	p.SHA256 = hex.EncodeToString(sum.Sum(nil))
	return p, err
}

// Finish makes the folder a backup, durably.
func (w Writer) Finish(m Manifest) (Manifest, error) {
	m.Version = version
	m.SHA256 = m.checksum()
	return m, w.write(manifestFile, func(f *os.File) error {
		out := json.NewEncoder(f)
		out.SetIndent("", "  ")
		return out.Encode(m)
	})
}

func (w Writer) write(name string, fill func(*os.File) error) error {
	path := filepath.Join(w.dir, name)
	f, err := os.Create(path + ".part")
	if err != nil {
		return err
	}
	if err := errors.Join(fill(f), f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return fileutil.Rename(f.Name(), path)
}
