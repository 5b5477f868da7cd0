package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"vouch/internal/storage/rawstore"
)

// imageStall is how long a transfer may make no progress. It has no limit as a whole.
const imageStall = 10 * time.Second

// serveImage sends a shard's checkpoint, if a log that starts at the position "first" follows on from it.
// The request's body names the segments to leave out, in eight bytes each.
func serveImage(w http.ResponseWriter, req *http.Request, r *replica) {
	first, err := strconv.ParseUint(req.FormValue("first"), 10, 64)
	body, unread := io.ReadAll(http.MaxBytesReader(w, req.Body, maxPeerBody))
	has := make([]uint64, len(body)/8)
	if _, malformed := binary.Decode(body, binary.BigEndian, has); errors.Join(err, unread, malformed) != nil {
		http.Error(w, "want first=POSITION", http.StatusBadRequest)
		return
	}
	if !r.seat.kept.Load() {
		http.Error(w, errNotHere.Error(), http.StatusNotFound)
		return
	}
	image, err := rawstore.OpenImage(r.dir)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer image.Close()
	if image.Position == 0 || image.Position+1 < first {
		http.Error(w, fmt.Sprintf("its checkpoint is at %d, and the log starts at %d", image.Position, first), http.StatusNotFound)
		return
	}
	if err := image.Send(impatientWriter{w}, has...); err != nil {
		r.logger.Warn("cannot send an image to a peer", "err", err)
	}
}

// fetchImage replaces the closed shard's checkpoint with one that the log follows on from.
func (r *replica) fetchImage(ctx context.Context) error {
	s := r.store
	limited, cancel := context.WithTimeout(ctx, imageStall)
	defer cancel()
	first, err := s.cfg.Log.First(limited, r.stream)
	if err != nil {
		return fmt.Errorf("cannot find the start of the log: %w", err)
	}
	// Never an older one than ours: we may have been counted as one of the two that allow a trim.
	first = max(first, r.checkpointed()+2)

	restored, err := r.restore(first)
	if restored {
		return nil
	}
	errs := []error{err, errors.New("the log has been trimmed, and no peer gave a checkpoint; start one that has it, or restore the cluster from a backup")}
	// The log may be trimmed past a large image while that is on its way. From the same peer, the
	// next is only what has changed, and so gets here in time.
	names := slices.Clone(s.route(r.seat.index))
	slices.SortStableFunc(names, func(a, b string) int { return trueFirst(a == r.source, b == r.source) })
	for _, name := range names {
		began := now()
		err := r.download(ctx, name, first)
		if err == nil {
			r.source = name
			r.logger.Info("installed a peer's checkpoint", "peer", name, "took", now()-began)
			return nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", name, err))
	}
	return errors.Join(errs...)
}

func (r *replica) download(ctx context.Context, name string, first uint64) error {
	has, err := rawstore.Segments(r.dir)
	if err != nil {
		return err
	}
	body, _ := binary.Append(nil, binary.BigEndian, has) // Plain numbers cannot fail.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(imageStall, func() { cancel(fmt.Errorf("nothing came for %s", imageStall)) })
	defer watchdog.Stop()

	image, err := r.store.open(ctx, name, http.MethodGet, fmt.Sprintf("shards/%d/image?first=%d", r.seat.index, first), body)
	if err != nil {
		return err
	}
	defer image.Close()
	return rawstore.Install(r.dir, &impatientReader{image, watchdog, imageStall, imageStall}, has...)
}
