package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"vouch/internal/storage/backup/place"
)

func TestNoFlippedBitChangesWhatAManifestSays(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(t.Context(), dir)
	piece, unadded := w.Add("control", func(*PieceWriter) (uint64, error) { return 45, nil })
	want, unfinished := w.Finish(Manifest{Format: 4, History: "a/b", Began: time.Unix(1e9, 0).UTC(), Shards: 1, ProducerLabel: "instance", Pieces: []Piece{piece}})
	path := filepath.Join(dir, manifestFile)
	sound, unread := os.ReadFile(path)
	_, unopened := Open(t.Context(), dir)
	if err := errors.Join(err, unadded, unfinished, unread, unopened); err != nil {
		t.Fatal(err)
	}
	for at := range sound {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 1
		if err := os.WriteFile(path, damaged, 0o666); err != nil {
			t.Fatal(err)
		}
		if b, err := Open(t.Context(), dir); err == nil {
			b.SHA256 = want.SHA256
			if !reflect.DeepEqual(b.Manifest, want.Manifest) {
				t.Fatalf("with byte %d flipped it says %+v", at, b.Manifest)
			}
		}
	}
}

func TestAURLIsNotTakenForAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, url := range []string{"s3:/bucket/monday", "gs://bucket", "S3:/bucket", "file:///backups"} {
		_, uncreated := Create(t.Context(), url)
		_, unopened := Open(t.Context(), url)
		if got := fmt.Sprint(uncreated, unopened); strings.Count(got, "is a URL") != 2 {
			t.Errorf("%s gives %s", url, got)
		}
	}
	if made, _ := os.ReadDir("."); len(made) > 0 {
		t.Errorf("it has made %v", made)
	}
	if _, err := Create(t.Context(), "monday-03:15"); err != nil {
		t.Error(err)
	}
}

// A cramped place refuses a large file, as a bucket does.
type cramped struct{ place.Place }

func (cramped) MostBytes() int64 { return 16_000 }

func (c cramped) Put(name string, fill func(io.Writer) error) error {
	var size counter
	err := c.Place.Put(name, func(w io.Writer) error { return fill(io.MultiWriter(w, &size)) })
	if int64(size) > c.MostBytes() {
		return fmt.Errorf("%s has %d bytes", name, size)
	}
	return err
}

func TestAShardMayBeLargerThanAnyFile(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	w.at = cramped{w.at}
	want := []byte("manifest")
	piece, unadded := w.Add("shard-0", func(to *PieceWriter) (uint64, error) {
		_, err := to.Write(want)
		for id := range uint64(50) {
			segment := bytes.Repeat([]byte{byte(id)}, 900)
			want = append(want, segment...)
			err = errors.Join(err, to.Segment(id, func(w io.Writer) error { _, err := w.Write(segment); return err }))
		}
		return 7, err
	})
	_, unfinished := w.Finish(Manifest{Shards: 1, Pieces: []Piece{piece}})
	moved := filepath.Join(t.TempDir(), "copy")
	if err := errors.Join(unadded, unfinished, os.Rename(dir, moved)); err != nil {
		t.Fatal(err)
	}
	b, err := Open(t.Context(), moved)
	var got []byte
	if err == nil {
		err = b.Read(b.Piece("shard-0"), func(r io.Reader) (err error) { got, err = io.ReadAll(r); return err })
	}
	if err != nil || !bytes.Equal(got, want) || b.Bytes() != int64(len(want)) {
		t.Fatalf("it reads %d bytes of %d: %v", len(got), len(want), err)
	}
}
