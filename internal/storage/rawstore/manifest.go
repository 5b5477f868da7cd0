package rawstore

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/catalog"
)

// A manifest's file is this line, a zstd frame of its gob, the owner's state and the catalog, and a
// checksum of both. The version covers the segments too. Every version must keep the line and the
// checksum, by which another format is told from damage.
const (
	manifestVersion = "vouch checkpoint 5\n"
	// firstRelease's backups must restore. Its files are what later ones would be without aggregates and spare copies.
	firstRelease = "vouch checkpoint 4\n"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A manifest describes a checkpoint.
type manifest struct {
	Position   uint64
	Format     int // as in State, like the next
	Halt       string
	Horizon    int64
	Floor      int64
	WholeFrom  int64
	Thinned    int64
	Dropped    []int64 // as in names; a list of one, since gob cannot tell zero from missing
	Files      []file  // oldest written first
	Tombstones tombstones
	DataBytes  int

	data    []byte // the owner's
	catalog []byte // set only by decoding
}

// A file holds a segment or a cold index. Its ID is random, so the same name on a peer means the same contents.
type file struct {
	ID   uint64
	Size int64
	CRC  uint32

	Names             bool              // it is a cold index
	Samples, Heaviest int64             // as in its index; zero in files from before they were here
	SpareIndex        int64             // where it ends; zero in files from before there was one
	Span              bundle.Span       // of its samples, and of those that are lost; set if SpareIndex is
	Lost              []bundle.LostSpan // what was damaged on every replica, in a file that this one replaced
}

func (f file) in(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%s%016x", segmentPrefix, f.ID))
}

// lostFrom returns the lost spans that the retention would have kept; see keptFrom.
func (f *file) lostFrom(kept int64) (spans []bundle.LostSpan) {
	for _, lost := range f.Lost {
		if lost.Span.Last >= kept {
			spans = append(spans, lost)
		}
	}
	return spans
}

// copy passes the file's contents from r to w, and checks them.
func (f file) copy(w io.Writer, r io.Reader) error {
	sum := crc32.New(castagnoli)
	_, err := io.CopyN(io.MultiWriter(w, sum), r, f.Size)
	if err == nil && sum.Sum32() != f.CRC {
		return fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	return err
}

func (m manifest) encode(series *catalog.Snapshot) ([]byte, error) {
	out := bytes.NewBufferString(manifestVersion)
	m.DataBytes = len(m.data)
	err := compress(out, func(w io.Writer) error {
		err := gob.NewEncoder(w).Encode(m)
		_, unwritten := w.Write(m.data)
		return errors.Join(err, unwritten, series.Encode(w))
	})
	return seal(out.Bytes()), err
}

func compress(out io.Writer, write func(io.Writer) error) error {
	w, err := zstd.NewWriter(out, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true))
	if err != nil {
		return err
	}
	return errors.Join(write(w), w.Close())
}

// decompress sets no limit on size: the log is trimmed behind whatever Save wrote, so that must be read.
func decompress(frame []byte) ([]byte, error) {
	r, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return r.DecodeAll(frame, nil)
}

func seal(body []byte) []byte {
	return binary.BigEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))
}

func unseal(sealed []byte) (body []byte, sound bool) {
	end := len(sealed) - crc32.Size
	return sealed[:max(0, end)], end >= 0 && crc32.Checksum(sealed[:end], castagnoli) == binary.BigEndian.Uint32(sealed[end:])
}

func decodeManifest(encoded []byte) (m manifest, err error) {
	body, sound := unseal(encoded)
	if !sound {
		return m, fmt.Errorf("%w: its manifest fails its checksum", ErrDamaged)
	}
	frame, ok := bytes.CutPrefix(body, []byte(manifestVersion))
	if !ok {
		frame, ok = bytes.CutPrefix(body, []byte(firstRelease))
	}
	if !ok {
		line, _, _ := bytes.Cut(body, []byte{'\n'})
		return m, wrongVersion(string(line))
	}
	plain, err := decompress(frame)
	rest := bytes.NewBuffer(plain)
	if err == nil {
		err = gob.NewDecoder(rest).Decode(&m)
	}
	if err != nil {
		return manifest{}, fmt.Errorf("%w: manifest: %w", ErrDamaged, err)
	}
	if m.DataBytes < 0 || m.DataBytes > rest.Len() || slices.ContainsFunc(m.Files, func(f file) bool { return f.Size < 0 }) {
		return manifest{}, fmt.Errorf("%w: its manifest has an impossible size", ErrDamaged)
	}
	if m.DataBytes > 0 {
		m.data = slices.Clip(rest.Next(m.DataBytes))
	}
	m.catalog = rest.Bytes()
	return m, nil
}

func wrongVersion(found string) error {
	return fmt.Errorf("%w: its format is %.40q, and this one reads %q; run that version, or delete the shard's folder to fetch it from a peer",
		ErrVersion, found, manifestVersion[:len(manifestVersion)-1])
}
