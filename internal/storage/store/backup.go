package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/rawstore"
)

const (
	// checkpointWait allows for a checkpoint that is under way and the one after it, on a slow disk.
	checkpointWait = 2 * time.Minute
	checkpointPoll = 20 * time.Millisecond
)

// Backup sends an image of a shard with all that was acknowledged before the call. It comes from any
// one of the shard's copies, so another call may do better. After an error nothing has been sent; an
// image that breaks off is no error, as its receiver can tell.
func (s *Store) Backup(ctx context.Context, stream string, w http.ResponseWriter) error {
	index := slices.Index(Streams(len(s.seats)), stream)
	if index < 0 {
		return errors.New("there is no such shard")
	}
	holders, errs := s.cfg.Log.Holders(stream), []error{}
	for _, i := range rand.Perm(len(holders)) {
		err := s.backupFrom(ctx, holders[i], index, w)
		if err == nil {
			return nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", holders[i], err))
	}
	return errors.Join(errs...)
}

func (s *Store) backupFrom(ctx context.Context, name string, index int, w http.ResponseWriter) error {
	if name == s.cfg.Name {
		return s.seats[index].replica.backup(ctx, w)
	}
	if c, fresh := s.directory.copyOf(name, index); !fresh || !c.Serving {
		return errNotHere
	}
	ctx, cancel := s.directory.whileAlive(ctx, name)
	defer cancel()
	image, err := s.open(ctx, name, http.MethodGet, fmt.Sprintf("shards/%d/backup", index), nil)
	if err != nil {
		return err
	}
	defer image.Close()
	_, _ = io.Copy(impatientWriter{w}, image)
	return nil
}

func serveBackup(w http.ResponseWriter, req *http.Request, r *replica) {
	if err := r.backup(req.Context(), w); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (r *replica) backup(ctx context.Context, w http.ResponseWriter) error {
	image, err := r.freshImage(ctx)
	if err != nil {
		return err
	}
	defer image.Close()
	_ = image.Send(impatientWriter{w})
	return nil
}

// freshImage appends a barrier, and has the follower take a checkpoint that covers it.
func (r *replica) freshImage(ctx context.Context) (*rawstore.Image, error) {
	if !r.serving() {
		return nil, errNotHere
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointWait)
	defer cancel()
	barrier := record{flags: fromMirror} // It must not move the producers' timers.
	position, err := r.store.cfg.Log.Append(ctx, r.stream, barrier.appendHeader(nil))
	if err != nil {
		return nil, err
	}
	for r.serving() && pause.For(ctx, checkpointPoll) {
		if r.checkpointed() < position {
			r.wanted.Store(position)
		} else if image, err := rawstore.OpenImage(r.dir); err == nil && image.Position >= position {
			return image, nil
		} else if err == nil {
			image.Close()
		}
	}
	return nil, errors.Join(errors.New("the shard could not be checkpointed"), ctx.Err())
}

// restore installs the backup's image, if this cluster has one and a log that starts at first follows on from it.
func (r *replica) restore(first uint64) (restored bool, err error) {
	b := r.store.cfg.Restore
	if b == nil || b.Piece(r.stream).Position+1 < first {
		return false, nil
	}
	piece, began := b.Piece(r.stream), now()
	r.logger.Info("restoring from the backup", "bytes", piece.Bytes)
	if err := b.Read(piece, func(image io.Reader) error { return rawstore.Install(r.dir, image) }); err != nil {
		return false, err
	}
	r.logger.Info("restored from the backup", "took", now()-began)
	return true, nil
}
