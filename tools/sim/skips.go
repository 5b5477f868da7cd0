package sim

import (
	"archive/zip"
	"bytes"
	_ "embed"
	"fmt"
	"io/fs"
	"strings"
)

// The tests' seeds were chosen while the work on summaries drew from the world's own random numbers.
// So that they mean the same events still, this has for each, as a byte for each turn of that work, how many it drew.
//
//go:embed testdata/skips.zip
var skips []byte

// playAs is play for a test, which may have skips for the world's seed.
func (w *world) playAs(test string, happen func()) error {
	archive, err := zip.NewReader(bytes.NewReader(skips), int64(len(skips)))
	if err != nil {
		return err
	}
	test, _, _ = strings.Cut(test, "/")
	w.skips, _ = fs.ReadFile(archive, fmt.Sprint(test, "-", w.seed))
	return w.play(happen)
}

func (w *world) skipDraws() {
	if len(w.skips) > 0 {
		for range w.skips[0] {
			w.random.Uint64()
		}
		w.skips = w.skips[1:]
	}
}
