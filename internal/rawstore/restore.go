package rawstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// quickVerifyBytes bounds how much of the blocks an ordinary Open reads. Older blocks have their
// sizes checked; damage inside one fails the query that meets it, by the TSDB's own checksums.
const quickVerifyBytes = 1 << 30

// A checkpoint is a folder of files and their manifest. The zero value is an empty TSDB.
type checkpoint struct {
	dir      string
	manifest []byte // as loaded, for sending
	files    []file // by path, which puts blocks in order of age
}

func loadNewest(dir string) (checkpoint, State, error) {
	all, err := generations(dir)
	if err != nil || len(all) == 0 {
		return checkpoint{}, State{}, err
	}
	newest := generationDir(dir, all[len(all)-1])
	manifest, err := os.ReadFile(filepath.Join(newest, manifestFile))
	if err != nil {
		return checkpoint{}, State{}, asDamage(err)
	}
	files, state, err := decodeManifest(manifest)
	return checkpoint{dir: newest, manifest: manifest, files: files}, state, err
}

// asDamage tells a lost or unreadable file from a passing trouble, such as too many open files.
func asDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (c checkpoint) verify(thorough bool) error {
	budget := int64(quickVerifyBytes)
	for _, f := range slices.Backward(c.files) {
		path := f.in(c.dir)
		info, err := os.Stat(path)
		if err != nil {
			return asDamage(err)
		}
		if info.Size() < f.Size {
			return fmt.Errorf("%w: %s has %d bytes of the %d that were synced", ErrDamaged, path, info.Size(), f.Size)
		}
		if !f.isLog() && !thorough {
			if budget -= f.Size; budget < 0 {
				continue
			}
		}
		crc, err := extendChecksum(0, path, 0, f.Size)
		if err != nil {
			return asDamage(err)
		}
		if crc != f.CRC {
			return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, path)
		}
	}
	return nil
}

// restore fills an empty folder with the TSDB as it was. It has no chunks_head: those files are
// never synced, and the TSDB rebuilds them from its logs.
func (c checkpoint) restore(live string) error {
	for _, f := range c.files {
		path := filepath.Join(live, f.Path)
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			return err
		}
		if err := os.Link(f.in(c.dir), path); err != nil {
			return err
		}
		if err := os.Truncate(path, f.Size); err != nil {
			return err
		}
	}
	return nil
}

// checkNotRepaired catches a log that was bad before its checksum was taken. The TSDB opens such
// a log without an error, having replaced the segment by its readable part.
func (c checkpoint) checkNotRepaired(live string) error {
	for _, f := range c.files {
		if f.isLog() && !sameFile(f.in(c.dir), filepath.Join(live, f.Path)) {
			return fmt.Errorf("%w: the TSDB cannot read all of %s", ErrDamaged, f.in(c.dir))
		}
	}
	return nil
}
