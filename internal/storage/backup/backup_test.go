package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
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
