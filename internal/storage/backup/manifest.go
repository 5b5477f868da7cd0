package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"vouch/internal/clock"
	"vouch/internal/storage/backup/place"
)

const (
	version      = 1
	manifestFile = "backup.json"
)

// A Manifest describes a whole backup.
type Manifest struct {
	Version       int         `json:"version"`
	Format        int         `json:"format"`            // of the servers that made the pieces
	History       string      `json:"history,omitempty"` // of the log, as cluster/id; every piece is from it
	Began         time.Time   `json:"began"`             // all that was acknowledged by then is in it
	Leaps         clock.Leaps `json:"leaps,omitzero"`    // of the cluster's time, since format 7
	Shards        int         `json:"shards"`
	ProducerLabel string      `json:"producer_label"`
	Pieces        []Piece     `json:"pieces"`
	SHA256        string      `json:"sha256,omitempty"` // of the rest; backups before version 0.3 have none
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
	// Segments follow the file, in a backup of a [Series], or if they would make it too large.
	Segments []Segment `json:"segments,omitempty"`
}

// A Segment is a file of samples that several backups of a series may share.
type Segment struct {
	ID     uint64 `json:"id,string"` // as in the shard's checkpoint
	Name   string `json:"name"`      // in the series' folder of segments
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	Beside bool   `json:"beside,omitempty"` // it is in its backup's own folder instead
}

// Bytes is the size of all pieces, with their segments.
func (m Manifest) Bytes() (total int64) {
	for _, p := range m.Pieces {
		total += p.Bytes
		for _, s := range p.Segments {
			total += s.Bytes
		}
	}
	return total
}

func readManifest(at place.Place) (m Manifest, _ error) {
	text, err := readFile(at, manifestFile)
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return m, noBackupIn(at)
	case m.Version != version && m.Version != 0:
		return m, fmt.Errorf("the backup in %s has format %d, and this version of Vouch reads %d; use the version that made it", at, m.Version, version)
	case err != nil:
		return m, fmt.Errorf("cannot read the backup in %s: %w", at, err)
	case m.SHA256 != "" && m.SHA256 != m.checksum():
		return m, fmt.Errorf("the %s in %s is damaged, and fails its checksum; copy the backup again, or use another", manifestFile, at)
	}
	return m, nil
}

func noBackupIn(at place.Place) error {
	files, _ := at.List() // That only makes the message better.
	if names := finished(files); len(names) > 0 {
		return fmt.Errorf("%s holds a series of backups; name one, such as the newest, %s", at, at.At(names[0]))
	}
	return fmt.Errorf("%s has no %s, so it is not a backup, or one that was interrupted", at, manifestFile)
}

func readFile(at place.Place, name string) ([]byte, error) {
	f, err := at.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}
