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

	"vouch/internal/sched/pause"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/store/inventory"
)

// snapshotStall is how long a transfer may make no progress. It has no limit as a whole.
const snapshotStall = 10 * time.Second

// serveSnapshot sends a shard's checkpoint, if a log that starts at the position "first" follows on from it.
// The request's body names the segments to leave out, in eight bytes each.
func serveSnapshot(w http.ResponseWriter, req *http.Request, r *replica) {
	first, err := strconv.ParseUint(req.FormValue("first"), 10, 64)
	body, unread := io.ReadAll(http.MaxBytesReader(w, req.Body, maxPeerBody))
	has := make([]uint64, len(body)/8)
	if _, malformed := binary.Decode(body, binary.BigEndian, has); errors.Join(err, unread, malformed) != nil {
		http.Error(w, "want first=POSITION", http.StatusBadRequest)
		return
	}
	if !r.handle.kept.Load() {
		http.Error(w, errNotHere.Error(), http.StatusNotFound)
		return
	}
	snapshot, err := rawstore.OpenSnapshot(r.dir)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer snapshot.Close()
	if snapshot.Position == 0 || snapshot.Position+1 < first {
		r.wanted.Store(max(first, 2) - 1) // The peer will ask again, and may be of no use until then.
		http.Error(w, fmt.Sprintf("its checkpoint is at %d, and the log starts at %d", snapshot.Position, first), http.StatusNotFound)
		return
	}
	if err := r.send(snapshot, w, has...); err != nil {
		r.logger.Warn("cannot send a snapshot to a peer, which will ask again; if this recurs, check the network between them", "err", err)
	}
}

// fetchSnapshot replaces the closed shard's checkpoint with one that the log follows on from.
func (r *replica) fetchSnapshot(ctx context.Context) error {
	s := r.store
	limited, cancel := context.WithTimeout(ctx, snapshotStall)
	defer cancel()
	first, err := s.cfg.Log.First(limited, r.stream)
	if err != nil {
		return fmt.Errorf("cannot find the start of the log: %w", err)
	}
	// Never an older one than ours: we may have been counted as one of the two that allow a trim.
	first = max(first, r.checkpointed()+2)

	restored, err := r.restore(ctx, first)
	if restored {
		return nil
	}
	errs := []error{err, errors.New("the log has been trimmed, and no peer gave a checkpoint; start one that has it, or restore the cluster from a backup")}
	// The log may be trimmed past a large snapshot while that is on its way. From the same peer, the
	// next is only what has changed, and so gets here in time.
	if r.source == "" {
		r.awaitInventories(ctx)
	}
	names := slices.Clone(s.route(r.handle.index))
	best := names[:s.directory.KeepingMostFirst(names, r.handle.index)]
	_, isOpen := s.directory.ReplicaOf(r.source, r.handle.index)
	if isOpen && slices.Contains(best, r.source) && r.refiller(ctx, first)(r.source) == nil {
		return nil
	}
	if err := s.copyFromBest(ctx, names, r.handle.index, r.refiller(ctx, first)); err != nil {
		return errors.Join(append(errs, err)...)
	}
	return nil
}

// refiller returns a function that installs a peer's checkpoint.
func (r *replica) refiller(ctx context.Context, first uint64) func(name string) error {
	return func(name string) error {
		began := now()
		if err := r.download(ctx, name, first); err != nil {
			return err
		}
		r.source = name
		r.logger.Info("installed a peer's checkpoint", "peer", name, "took", now()-began)
		return nil
	}
}

// awaitInventories gives a store that has just started the time to hear what the shard's other owners have.
// It counts turns, since a store that is held up hears nothing meanwhile.
func (r *replica) awaitInventories(ctx context.Context) {
	s := r.store
	unheard := func(name string) bool {
		_, fresh := s.directory.ReplicaOf(name, r.handle.index)
		return !fresh && name != s.cfg.Name
	}
	const turn = inventory.Every / 4
	for range inventory.Life / turn {
		if !slices.ContainsFunc(s.cfg.Log.Owners(r.stream), unheard) || !pause.For(ctx, turn) {
			return
		}
	}
}

func (r *replica) download(ctx context.Context, name string, first uint64) error {
	has, err := rawstore.Segments(r.dir)
	if err != nil {
		return err
	}
	body, _ := binary.Append(nil, binary.BigEndian, has) // Plain numbers cannot fail.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(snapshotStall, func() { cancel(fmt.Errorf("nothing came for %s", snapshotStall)) })
	defer watchdog.Stop()

	snapshot, err := r.store.open(ctx, name, http.MethodGet, fmt.Sprintf("shards/%d/snapshot?first=%d", r.handle.index, first), body)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return rawstore.Install(r.dir, &stallReader{snapshot, watchdog, snapshotStall, snapshotStall}, has...)
}
