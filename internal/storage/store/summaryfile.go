package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"vouch/internal/storage/shard"
)

// summariesFile is in the replica's folder, but no part of its checkpoint: it can be lost.
const summariesFile = "summaries"

// saveSummaries comes before a checkpoint is committed, so that the file is never older than that. It could
// be lost at no cost but time. But that time is what a cluster needs to come back from a power cut, so it is synced.
func (r *replica) saveSummaries(core *shard.Shard) {
	if core.Tables().Version() == 0 { // What it loaded is still waiting for a plan.
		return
	}
	path := filepath.Join(r.dir, summariesFile)
	f, err := os.Create(path + ".new")
	if err == nil {
		err = errors.Join(core.Tables().Save(f, r.store.history), writeHorizon(f, r.store.Horizon()), f.Sync(), f.Close())
	}
	if err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(path + ".new")
		r.logger.Warn("cannot save the summaries; after a restart they will be copied or computed again; check that the disk is sound and has room", "err", err)
	}
}

func (r *replica) loadSummaries(core *shard.Shard) {
	saved, err := os.ReadFile(filepath.Join(r.dir, summariesFile))
	if err == nil {
		err = errors.New("they do not say how far the retention had come")
		if summaries, horizon, ok := cutHorizon(saved); ok {
			r.store.directory.raiseHorizon(horizon)
			err = core.Tables().Load(summaries, r.store.history)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("cannot use all the saved summaries; the rest will be copied or computed again", "err", err)
	}
}

// writeHorizon ends the file of summaries. They may have been copied from a replica that had dropped more samples than this
// one, and which is gone by the next start, so they must bring their own horizon. It is written again inverted, as a check.
func writeHorizon(w io.Writer, horizon int64) error {
	return binary.Write(w, binary.BigEndian, [2]int64{horizon, ^horizon})
}

func cutHorizon(saved []byte) (summaries []byte, horizon int64, ok bool) {
	var end [2]int64
	at := max(0, len(saved)-binary.Size(end))
	_, err := binary.Decode(saved[at:], binary.BigEndian, &end)
	return saved[:at], end[0], err == nil && end[0] == ^end[1]
}
