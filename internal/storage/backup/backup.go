// Package backup is the format of a backup: a folder with a piece for each stream of the log, which
// holds that stream's state at one position.
//
//	shard-N       a shard's checkpoint, as package rawstore sends it to a peer
//	control       the plan's sets and learned queries
//	alerts        the rule files, the state of their alerts, and the archives of recording rules
//	backup.json   the Manifest; written last, so a folder without it is not a backup
package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const (
	version      = 1
	manifestFile = "backup.json"
)

// A Manifest describes a whole backup.
type Manifest struct {
	Version       int       `json:"version"`
	Format        int       `json:"format"`            // of the servers that made the pieces
	History       string    `json:"history,omitempty"` // of the log, as cluster/id; every piece is from it
	Began         time.Time `json:"began"`             // all that was acknowledged by then is in it
	Shards        int       `json:"shards"`
	ProducerLabel string    `json:"producer_label"`
	Pieces        []Piece   `json:"pieces"`
	SHA256        string    `json:"sha256,omitempty"` // of the rest; backups before version 0.3 have none
}

func (m Manifest) checksum() string {
	m.SHA256 = ""
	text, _ := json.Marshal(m) // What has been parsed, or is about to be written, cannot fail.
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// A Piece is one stream's file.
type Piece struct {
	Stream   string `json:"stream"`
	Position uint64 `json:"position"` // of the last record that it covers
	Bytes    int64  `json:"bytes"`
	SHA256   string `json:"sha256"`
}

// Bytes is the size of all pieces.
func (m Manifest) Bytes() (total int64) {
	for _, p := range m.Pieces {
		total += p.Bytes
	}
	return total
}

// A Backup is a folder that was written to its end.
type Backup struct {
	Manifest
	dir string
}

// Open reads a backup's manifest, and checks that its pieces are there. Reading one checks its contents.
func Open(dir string) (*Backup, error) {
	if err := checkFolder(dir); err != nil {
		return nil, err
	}
	b := &Backup{dir: dir}
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err == nil {
		err = json.Unmarshal(text, &b.Manifest)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no %s, so it is not a backup, or one that was interrupted", dir, manifestFile)
	case b.Version != version && b.Version != 0:
		return nil, fmt.Errorf("the backup in %s has format %d, and this version of Vouch reads %d; use the version that made it", dir, b.Version, version)
	case err != nil:
		return nil, fmt.Errorf("cannot read the backup in %s: %w", dir, err)
	case b.SHA256 != "" && b.SHA256 != b.checksum():
		return nil, fmt.Errorf("the %s in %s is damaged, and fails its checksum; copy the backup again, or use another", manifestFile, dir)
	}
	for _, p := range b.Pieces {
		if info, err := os.Stat(b.path(p)); err != nil || info.Size() != p.Bytes {
			return nil, fmt.Errorf("%s is missing, or does not have %d bytes; copy the backup again, or use another", b.path(p), p.Bytes)
		}
	}
	return b, nil
}

func (b *Backup) path(p Piece) string { return filepath.Join(b.dir, filepath.Base(p.Stream)) }

// Piece finds a stream's piece. Its Position is zero if there is none.
func (b *Backup) Piece(stream string) Piece {
	if i := slices.IndexFunc(b.Pieces, func(p Piece) bool { return p.Stream == stream }); i >= 0 {
		return b.Pieces[i]
	}
	return Piece{Stream: stream}
}

// Read passes a piece to use. If it is damaged, use gets an error in place of its last bytes.
func (b *Backup) Read(p Piece, use func(io.Reader) error) error {
	f, err := os.Open(b.path(p))
	if err != nil {
		return err
	}
	defer f.Close()
	if err := use(&checkedReader{f, sha256.New(), p.Bytes, p.SHA256}); err != nil {
		return fmt.Errorf("cannot use %s: %w", f.Name(), err)
	}
	return nil
}

type checkedReader struct {
	r    io.Reader
	sum  hash.Hash
	left int64
	want string
}

func (c *checkedReader) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	c.sum.Write(p[:n])
	if c.left -= int64(n); (c.left <= 0 || err == io.EOF) && hex.EncodeToString(c.sum.Sum(nil)) != c.want {
		return 0, errors.New("it is damaged, and fails its checksum; copy the backup again, or use another")
	}
	return n, err
}

// urlStart also matches a URL whose two slashes have been cleaned to one.
var urlStart = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]+:/`)

// checkFolder refuses a URL, which the file system would take for a folder called "s3:" or the like.
func checkFolder(dir string) error {
	if urlStart.MatchString(dir) {
		return fmt.Errorf("%s is a URL, and a backup is a folder on this machine; use a folder, and copy it to or from the bucket with the bucket's own tools", dir)
	}
	return nil
}
