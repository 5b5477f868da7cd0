package place

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/durable"
)

type folder string

func (f folder) String() string { return string(f) }

func (f folder) At(path string) Place { return folder(f.file(path)) }

func (folder) MostBytes() int64 { return math.MaxInt64 }

func (f folder) file(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) Open(name string) (io.ReadCloser, error) { return os.Open(f.file(name)) }

func (f folder) Within(context.Context) Place { return f }

func (f folder) ReadAt(name string, p []byte, offset int64) error {
	opened, err := os.Open(f.file(name))
	if err != nil {
		return err
	}
	defer opened.Close()
	if _, err := opened.ReadAt(p, offset); err != io.EOF {
		return err
	}
	return ErrShort
}

func (f folder) Put(name string, fill func(io.Writer) error) error {
	if err := durable.MkdirAll(filepath.Dir(f.file(name)), 0o700); err != nil {
		return err
	}
	part, err := os.Create(f.file(name) + ".part")
	if err != nil {
		return err
	}
	if err := errors.Join(fill(part), part.Sync(), part.Close()); err != nil {
		return errors.Join(err, os.Remove(part.Name()))
	}
	return fileutil.Rename(part.Name(), f.file(name))
}

func (f folder) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fs.WalkDir(os.DirFS(string(f)), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == "lost+found" { // The root of a volume has that, and only root may read it.
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = os.Stat(f.file(name)); err == nil {
				sizes[name] = info.Size()
			}
		}
		return unlessMissing(err)
	})
}

func (f folder) Remove(name string) error {
	err := os.Remove(f.file(name))
	if dir := path.Dir(name); dir != "." {
		_ = os.Remove(f.file(dir)) // That fails until the folder is empty.
	}
	return unlessMissing(err)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
