package rawstore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Names within a shard's folder, a checkpoint, and the TSDB's folder.
const (
	liveDir          = "live"
	draftDir         = "draft"
	damagedDir       = "damaged"
	checkpointPrefix = "checkpoint-"

	manifestFile = "manifest"

	walDir = "wal"
	wblDir = "wbl" // the out-of-order samples' log
)

// generations lists the numbers of the checkpoints in a shard's folder, oldest first. There are
// two only for a moment, or after a crash in that moment.
func generations(dir string) ([]uint64, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var all []uint64
	for _, e := range entries {
		digits, ok := strings.CutPrefix(e.Name(), checkpointPrefix)
		if n, err := strconv.ParseUint(digits, 10, 64); ok && err == nil {
			all = append(all, n)
		}
	}
	slices.Sort(all)
	return all, nil
}

func generationDir(dir string, n uint64) string {
	return filepath.Join(dir, fmt.Sprint(checkpointPrefix, n))
}

// commitDraft makes the draft, whose files are synced, the shard's only checkpoint.
func commitDraft(dir string, manifest []byte) (string, error) {
	draft := filepath.Join(dir, draftDir)
	if err := os.WriteFile(filepath.Join(draft, manifestFile), manifest, 0o666); err != nil {
		return "", err
	}
	if err := syncPaths(filepath.Join(draft, manifestFile), draft); err != nil {
		return "", err
	}
	older, err := generations(dir)
	if err != nil {
		return "", err
	}
	newest := generationDir(dir, slices.Max(append(older, 0))+1)
	if err := os.Rename(draft, newest); err != nil {
		return "", err
	}
	// The folders above may be new too.
	if err := syncPaths(dir, filepath.Dir(dir), filepath.Dir(filepath.Dir(dir))); err != nil {
		return "", err
	}
	return newest, removeGenerations(dir, older)
}

func removeGenerations(dir string, all []uint64) error {
	for _, n := range all {
		if err := os.RemoveAll(generationDir(dir, n)); err != nil {
			return err
		}
	}
	return nil
}

// setAside leaves a shard's folder without a checkpoint, and keeps the newest for inspection.
func setAside(dir string) error {
	all, err := generations(dir)
	if err != nil || len(all) == 0 {
		return err
	}
	damaged := filepath.Join(dir, damagedDir)
	if err := errors.Join(os.RemoveAll(damaged), removeGenerations(dir, all[:len(all)-1])); err != nil {
		return err
	}
	return os.Rename(generationDir(dir, all[len(all)-1]), damaged)
}

func makeEmpty(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.MkdirAll(dir, 0o777)
}

func syncPaths(paths ...string) error {
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

func sameFile(a, b string) bool {
	infoA, errA := os.Stat(a)
	infoB, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(infoA, infoB)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A checksum is a CRC-32C that can carry on from an earlier value, as a log segment grows.
type checksum uint32

func (c *checksum) Write(p []byte) (int, error) {
	*c = checksum(crc32.Update(uint32(*c), castagnoli, p))
	return len(p), nil
}

// extendChecksum carries crc on over the bytes [from, to) of a file.
func extendChecksum(crc uint32, path string, from, to int64) (uint32, error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	sum := checksum(crc)
	_, err = io.CopyN(&sum, io.NewSectionReader(f, from, to-from), to-from)
	return uint32(sum), err
}
