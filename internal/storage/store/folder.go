package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/log/shardlog"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/rawstore"
)

const (
	// historyPrefix begins the name of an empty file in the store's folder. Unlike contents, a name does not rot.
	historyPrefix = "history-"
	// otherHistory is the folder for replicas that were set aside.
	otherHistory = "other-history"
)

// adoptFolder sets aside the replicas that the log does not follow on from, and only then marks the
// folder as this history's. It can be interrupted and repeated.
func adoptFolder(ctx context.Context, cfg Config) error {
	marks, err := fs.Glob(os.DirFS(cfg.Dir), historyPrefix+"*")
	if err != nil {
		return err
	}
	var was shardlog.History
	if len(marks) == 1 {
		was.Cluster, was.ID, _ = strings.Cut(strings.TrimPrefix(marks[0], historyPrefix), "-")
	}
	is := cfg.Log.History()
	if was == is {
		return nil
	}
	for _, stream := range Streams(cfg.Shards) {
		if err := adoptReplica(ctx, cfg, stream, was); err != nil {
			return err
		}
	}
	old := filepath.Join(cfg.Dir, "history.new")
	if len(marks) == 1 {
		old = filepath.Join(cfg.Dir, marks[0])
	}
	return errors.Join(os.WriteFile(old, nil, 0o600), fileutil.Rename(old, filepath.Join(cfg.Dir, markOf(is))))
}

func adoptReplica(ctx context.Context, cfg Config, stream string, was shardlog.History) error {
	dir := filepath.Join(cfg.Dir, stream)
	is := cfg.Log.History()
	if files, err := os.ReadDir(dir); errors.Is(err, fs.ErrNotExist) || err == nil && len(files) == 0 {
		return nil
	}
	if was == (shardlog.History{}) && cfg.Dispensable != nil && len(cfg.Log.Members()) > 1 {
		// The mark is lost, so nobody can tell which history the replica is of. It may be the only copy until the others are ready.
		for !cfg.Dispensable() {
			cfg.Logger.Error("the store's folder has lost the file that names its history; waiting until all other servers are ready, and can refill it; "+
				"or, if you are sure that it is of the present history, make that file and restart", "file", filepath.Join(cfg.Dir, markOf(is)))
			if !pause.For(ctx, maxReopenBackoff) {
				return ctx.Err()
			}
		}
		return setAside(cfg, stream, was)
	}
	if was.Cluster != is.Cluster { // To carry on without it would show a cluster that has lost its logs as empty.
		return fmt.Errorf("%s holds samples of the cluster %q, and the log is that of %q; correct --members or --dir, "+
			"restore a backup if the logs are lost, or empty this server's folder if its samples are not wanted", cfg.Dir, was.Cluster, is.Cluster)
	}
	if err := awaitHistory(ctx, cfg, was); err != nil {
		return err
	}
	position, err := rawstore.Position(dir)
	for ; err != nil; position, err = rawstore.Position(dir) { // It may be the only copy, so an error decides nothing.
		cfg.Logger.Error("cannot read a checkpoint; still trying; check the disk, and if other servers have the shard, its folder can be deleted", "folder", dir, "err", err)
		if !pause.For(ctx, maxReopenBackoff) {
			return ctx.Err()
		}
	}
	if cfg.Log.Inherits(was, stream, position) {
		return nil
	}
	return setAside(cfg, stream, was)
}

// awaitHistory keeps a folder that may be newer than the log, and so the only copy, until it is known which of the two is out of date.
func awaitHistory(ctx context.Context, cfg Config, was shardlog.History) error {
	for tries := 1; cfg.Restore == nil && cfg.Log.MayPrecede(was); tries++ {
		err := fmt.Errorf("%s is of a history that the log has never heard of, so the log may be old; start the other servers, or bring back the newer log; "+
			"failing that, rename its file %s to %s and use --force-join, or delete the folder if its samples are not wanted", cfg.Dir, markOf(was), markOf(cfg.Log.History()))
		if len(cfg.Log.Members()) == 1 {
			return err
		}
		if tries%100 == 20 {
			cfg.Logger.Error("the store cannot be opened yet; start the other servers", "err", err)
		}
		select {
		case <-time.After(minReopenBackoff):
		case <-cfg.Log.Superseded():
			return shardlog.ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func markOf(h shardlog.History) string { return historyPrefix + h.Cluster + "-" + h.ID }

func setAside(cfg Config, stream string, was shardlog.History) error {
	dir := filepath.Join(cfg.Dir, stream)
	aside := filepath.Join(cfg.Dir, otherHistory, cmp.Or(was.ID, "unknown")+"-"+stream)
	is := cfg.Log.History()
	cfg.Logger.Warn("setting aside a replica from another history; it can be deleted", "was", was, "is", is, "folder", aside)
	return errors.Join(os.MkdirAll(filepath.Dir(aside), 0o700), os.RemoveAll(aside), fileutil.Rename(dir, aside))
}
