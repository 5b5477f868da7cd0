package rawstore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"vouch/internal/storage/rawstore/catalog"
)

// Names within a shard's folder.
const (
	manifestFile  = "manifest"
	draftPrefix   = "draft-"
	segmentPrefix = "segment-"
	freedSuffix   = ".freed"
	damagedDir    = "damaged"

	firstFormatPrefix = "checkpoint-"
)

// listSegments returns their paths.
func listSegments(dir string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), segmentPrefix) {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths, err
}

// prepare gives a new folder an empty checkpoint, so that segments without a manifest mean damage.
func prepare(dir, producerLabel string) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	has := func(prefix string) bool {
		return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return strings.HasPrefix(e.Name(), prefix) })
	}
	if has(manifestFile) || has(segmentPrefix) {
		return nil
	} else if has(firstFormatPrefix) {
		return wrongVersion("vouch checkpoint 1")
	}
	none, _ := catalog.New(producerLabel).Snapshot(0, nil)
	return manifest{Horizon: math.MinInt64}.commit(dir, none)
}

// loadManifest returns the first sound one of the two copies in the file.
func loadManifest(dir string) (m manifest, encoded []byte, err error) {
	contents, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return m, nil, asDamage(err)
	}
	half := max(0, len(contents)-crc32.Size) / 2
	for _, encoded = range [][]byte{contents[:half], contents[half : 2*half], contents} { // Other versions may not write two.
		if m, err = decodeManifest(encoded); !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return m, encoded, err
}

// asDamage tells a lost or unreadable file from a passing trouble, such as too many open files.
func asDamage(err error) error {
	for _, harm := range []error{fs.ErrNotExist, syscall.EIO, io.EOF, catalog.ErrMalformed} {
		if errors.Is(err, harm) {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return err
}

// commitManifest makes a manifest, whose files are synced, the shard's checkpoint.
func commitManifest(dir string, encoded []byte) error {
	if err := syncDirs(dir); err != nil { // The files' names must last if the manifest does.
		return err
	}
	if err := replace(filepath.Join(dir, manifestFile), func(w io.Writer) error {
		_, err := w.Write(twice(encoded)) // Without it, no segment can be read.
		return err
	}); err != nil {
		return err
	}
	// The folders above may be new too.
	return syncDirs(dir, filepath.Dir(dir), filepath.Dir(filepath.Dir(dir)))
}

// twice is for what no other replica could give us piece by piece.
func twice(sealed []byte) []byte { return seal(slices.Concat(sealed, sealed)) }

// replace gives a file new contents, whole and synced, or leaves it as it was.
func replace(path string, write func(io.Writer) error) error {
	draft, err := os.Create(filepath.Join(filepath.Dir(path), draftPrefix+filepath.Base(path)))
	if err != nil {
		return err
	}
	if err := errors.Join(write(draft), draft.Sync(), draft.Close()); err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return os.Rename(draft.Name(), path)
}

// sweep deletes the segments that the manifest does not list.
func sweep(dir string, listed []file) error {
	paths, err := listSegments(dir)
	drafts, _ := filepath.Glob(filepath.Join(dir, draftPrefix+"*")) // A name that spoils the pattern only leaves them there.
	paths = append(paths, drafts...)
	for _, f := range listed {
		paths = slices.DeleteFunc(paths, func(path string) bool { return strings.TrimSuffix(path, freedSuffix) == f.in(dir) })
	}
	// Without the sync, a power cut could bring back an older manifest.
	if err = errors.Join(err, syncDirs(dir)); err != nil {
		return err
	}
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// setAside leaves a shard's folder without a checkpoint, and keeps its files for inspection. They get a folder of
// their own, since what was set aside before may be the only copy too.
func setAside(dir string) error {
	damaged := filepath.Join(dir, damagedDir, fmt.Sprintf("checkpoint-%016x", rand.Uint64()))
	segments, err := listSegments(dir)
	if err = errors.Join(err, os.MkdirAll(damaged, 0o777)); err != nil {
		return err
	}
	for _, path := range append(segments, filepath.Join(dir, manifestFile)) {
		if err := os.Rename(path, filepath.Join(damaged, filepath.Base(path))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func syncDirs(dirs ...string) error {
	for _, dir := range dirs {
		f, err := os.Open(dir)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return nil
}
