package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/storage/backup/place"
)

const filesAtOnce = 8

func (b bucketBlock) explain(file string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.New("it has been deleted meanwhile, as by a compactor")
	}
	return fmt.Errorf("cannot copy %s: %w; run the same command again", path.Join(b.name, file), err)
}

// Fitting returns the last time up to which a site's blocks take at most so many bytes, which is before From if none do.
func (s *Site) Fitting(bytes int64) int64 {
	for _, b := range s.blocks {
		if bytes -= b.bytes(); bytes < 0 {
			return b.MinTime - 1
		}
	}
	return s.To
}

// Downloaded counts the bytes that an interrupted Download has left in a folder, and that the next keeps.
func (s *Site) Downloaded(dir string) (bytes int64) {
	for _, b := range s.blocks {
		for file, size := range b.files {
			if b.isIn(dir, file) {
				bytes += size
			}
		}
	}
	return bytes
}

// isIn can go by the size, since a block never changes and a file gets its name only once it is whole.
func (b bucketBlock) isIn(dir, file string) bool {
	info, err := os.Stat(filepath.Join(dir, b.name, file))
	return err == nil && info.Size() == b.files[file]
}

// Download leaves in a folder a site's blocks, and no others. It also writes what it copies to progress, from several goroutines.
func (s *Site) Download(ctx context.Context, from place.Place, dir string, progress io.Writer) error {
	to, err := place.Of(ctx, dir)
	if err != nil {
		return err
	}
	earlier, _ := os.ReadDir(dir) // There is none the first time.
	for _, e := range earlier {
		if blockName.MatchString(e.Name()) && !slices.Contains(s.Blocks, e.Name()) {
			if err := os.RemoveAll(filepath.Join(dir, e.Name())); err != nil {
				return err
			}
		}
	}
	copying, ctx := errgroup.WithContext(ctx)
	copying.SetLimit(filesAtOnce)
	for _, b := range s.blocks {
		if err := os.MkdirAll(filepath.Join(dir, b.name, "chunks"), 0o700); err != nil { // An empty block has no chunks.
			return errors.Join(err, copying.Wait())
		}
		for file := range b.files {
			if !b.isIn(dir, file) {
				copying.Go(func() error { return b.copy(file, from.Within(ctx), to, progress) })
			}
		}
	}
	return copying.Wait()
}

func (b bucketBlock) copy(file string, from, to place.Place, progress io.Writer) error {
	object, err := from.Open(path.Join(b.name, file))
	if err != nil {
		return b.explain(file, err)
	}
	defer object.Close()
	err = to.Put(path.Join(b.name, file), func(w io.Writer) error {
		_, err := io.Copy(io.MultiWriter(w, progress), object)
		return err
	})
	if err != nil {
		return b.explain(file, err)
	}
	return nil
}

// Open reads the folder of a site's Download, and narrows a job to it. The caller must call Close.
func (s *Site) Open(dir string, job Job) (*Source, Job, error) {
	source, err := open(dir, false)
	if err != nil {
		return nil, job, err
	}
	job.Labels, job.From, job.To = s.external, max(job.From, source.First), min(job.To, source.Last)
	return source, job, nil
}
