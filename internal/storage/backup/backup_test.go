package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

func TestNoFlippedBitChangesWhatAManifestSays(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(dir)
	piece, unadded := w.Add("control", func(io.Writer) (uint64, error) { return 45, nil })
	want, unfinished := w.Finish(Manifest{Format: 4, History: "a/b", Began: time.Unix(1e9, 0).UTC(), Shards: 1, ProducerLabel: "instance", Pieces: []Piece{piece}})
	path := filepath.Join(dir, manifestFile)
	sound, unread := os.ReadFile(path)
	_, unopened := Open(dir)
	if err := errors.Join(err, unadded, unfinished, unread, unopened); err != nil {
		t.Fatal(err)
	}
	for at := range sound {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 1
		if err := os.WriteFile(path, damaged, 0o666); err != nil {
			t.Fatal(err)
		}
		if b, err := Open(dir); err == nil {
			b.SHA256 = want.SHA256
			if !reflect.DeepEqual(b.Manifest, want) {
				t.Fatalf("with byte %d flipped it says %+v", at, b.Manifest)
			}
		}
	}
}
