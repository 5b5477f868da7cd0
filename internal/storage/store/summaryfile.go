package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/shelf"
)

// summariesFile is in the replica's folder, but no part of its checkpoint: it can be lost.
const summariesFile = "summaries"

// A summaryFile is what a checkpointer knows of that file. The zero value begins a new one.
type summaryFile struct {
	size  int64
	shelf *shelf.Shelf // nil until it is needed
}

// save comes before a checkpoint is committed, so that the file is never older than that. It could
// be lost at no cost but time. But that time is what a cluster needs to come back from a power cut, so it is synced.
func (f *summaryFile) save(r *replica, summaries *slabs.Summaries) {
	const leastWaste = 1 << 20
	if summaries.Version() == 0 { // What it loaded is still waiting for a plan.
		return
	}
	path := filepath.Join(r.dir, summariesFile)
	info, err := os.Stat(path)
	asWritten := err == nil && f.size > 0 && info.Size() == f.size
	if asWritten && f.size < 2*summaries.Status().Bytes+leastWaste {
		err = f.write(path, os.O_APPEND, func(to io.Writer) error { return summaries.SaveChanges(to, r.store.Horizon) })
	} else {
		defer os.Remove(path + ".new")
		err = f.write(path+".new", os.O_CREATE|os.O_TRUNC, func(to io.Writer) error { return summaries.Save(to, r.store.history, r.store.Horizon) })
		if err == nil {
			err = os.Rename(path+".new", path)
		}
	}
	if err != nil {
		f.size = 0
		r.logger.Warn("cannot save the summaries; after a restart they will be copied or computed again; check that the disk is sound and has room", "err", err)
	}
	if err := f.shelve(r.dir, summaries); err != nil {
		r.logger.Warn("cannot move older summaries out of memory; check that the disk is sound and has room", "err", err)
	}
}

// shelve does nothing if that would free little memory, or take room that samples may need.
func (f *summaryFile) shelve(dir string, summaries *slabs.Summaries) error {
	const leastBytes, leastRoom = 8 << 20, 1 << 30
	bytes := summaries.Status().Bytes
	if f.shelf == nil {
		f.shelf = shelf.New(dir)
	}
	f.shelf.Expire(summaries.Clock())
	if bytes < leastBytes {
		return nil
	}
	if room, err := rawstore.FreeBytes(dir); err != nil || room < leastRoom+2*bytes {
		return err
	}
	return summaries.Shelve(f.shelf)
}

func (f *summaryFile) write(path string, flags int, save func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o666)
	if err != nil {
		return err
	}
	if err = save(file); err == nil {
		f.size, err = file.Seek(0, io.SeekEnd)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// loadSummaries takes their horizon too. They may have been copied from a replica that had dropped more samples than this one, and which is gone by now.
func (r *replica) loadSummaries(core *shard.Shard) {
	saved, err := os.ReadFile(filepath.Join(r.dir, summariesFile))
	r.summarized.Store(int64(len(saved)))
	if err == nil {
		var horizon int64
		horizon, err = core.Summaries().Load(saved, r.store.history)
		r.store.directory.RaiseHorizon(horizon)
	}
	if errors.Is(err, slabs.ErrDialect) {
		r.logger.Info("the saved summaries will be copied or computed again", "reason", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("cannot use all the saved summaries; the rest will be copied or computed again", "err", err)
	}
}
