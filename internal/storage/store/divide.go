package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"vouch/internal/storage/backup"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A backup restores into any multiple of its shards. A producer's shard is its hash modulo their number, so shards
// 3 and 11 of sixteen have just the producers of shard 3 of eight. Each begins with that one's checkpoint, at
// the same position, and less the producers of the other. See journal/decisions/storage/more-shards.md.

// PieceFor returns the piece of a backup that has a shard's producers.
func PieceFor(b *backup.Backup, shard int) backup.Piece {
	return b.Piece(Streams(b.Shards)[shard%b.Shards])
}

// installPart installs this shard's part of a wider shard's snapshot. A crash must not leave all of that as the
// replica's checkpoint, so it is divided in the folder that each start sweeps.
func (r *replica) installPart(ctx context.Context, wide io.Reader) (err error) {
	dir := r.dir + discarded
	defer func() { err = errors.Join(err, r.sweep()) }()
	if err := errors.Join(r.sweep(), rawstore.Install(dir, wide)); err != nil {
		return err
	}
	if err := r.narrow(ctx, dir); err != nil {
		return err
	}
	part, err := rawstore.OpenSnapshot(dir)
	if err != nil {
		return err
	}
	defer part.Close()
	from, to := io.Pipe()
	var sending errgroup.Group
	sending.Go(func() error { return to.CloseWithError(part.Send(to)) })
	return errors.Join(rawstore.Install(r.dir, from), from.Close(), sending.Wait())
}

// narrow leaves only this shard's producers in a folder's checkpoint.
func (r *replica) narrow(ctx context.Context, dir string) (err error) {
	cfg := &r.store.cfg
	db, state, err := rawstore.Open(rawstore.Config{Dir: dir, ProducerLabel: cfg.ProducerLabel, Clock: cfg.Clock})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	stays := func(producer string) bool { return batch.ShardOf(producer, cfg.Shards) == r.handle.index }
	if state.Data, err = shard.Narrow(cfg.ProducerLabel, db, state, stays, fmt.Sprint(" of ", r.stream)); err != nil {
		return err
	}
	if err := db.Narrow(ctx, stays); err != nil {
		return err
	}
	mark, err := db.Mark()
	if err != nil {
		return err
	}
	return mark.Save(state)
}
