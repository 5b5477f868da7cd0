package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
)

const (
	// DefaultScrubRate, in bytes a second, gets through 100 GB in four hours.
	DefaultScrubRate = 8 << 20
	// scrubRest comes after each segment, so that a small store is not read over and over.
	scrubRest = time.Second
	// borrowWait lets replicas that all meet damage at one record come to it, and help each other.
	borrowWait    = 3 * time.Second
	borrowBackoff = 100 * time.Millisecond
)

// scrub checks one segment of each shard after another until ctx ends.
func (s *Store) scrub(ctx context.Context) {
	s.inTurn(ctx, scrubRest*time.Duration(len(s.handles)), func(r *replica, ctx context.Context) {
		db := r.db.Load()
		if db == nil {
			return
		}
		err := db.Scrub(ctx, func(bytes int) {
			r.scrubbed.Add(uint64(bytes))
			pause.For(ctx, time.Duration(bytes)*time.Second/time.Duration(s.cfg.ScrubRate))
		})
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot read back a file of samples to look for damage; check the disk", "err", err)
		}
	})
}

// repair replaces the segments in which a read or the scrubber has met damage.
func (r *replica) repair(ctx context.Context) {
	db := r.db.Load()
	core := r.core.Load()
	if db == nil || core == nil || !r.serving() { // Peers cannot answer as of a position that is long past.
		return
	}
	n, err := db.Repair(ctx)
	if err != nil && ctx.Err() == nil && !errors.Is(err, rawstore.ErrClosed) {
		r.logger.Error("damaged segments are waiting for another replica; see VouchDataDamaged in the runbook", "err", err)
	}
	if n > 0 {
		r.repaired.Add(uint64(n))
		r.logger.Warn("repaired damaged segments; check the disk", "segments", n)
		r.wanted.Store(core.Position() + 1)
	}
}

// send writes a snapshot, and has any damage that it meets repaired before the receiver tries again.
func (r *replica) send(snapshot *rawstore.Snapshot, w http.ResponseWriter, has ...uint64) error {
	err := snapshot.Send(stallWriter{w}, has...)
	if db := r.db.Load(); db != nil {
		db.Suspect(err)
	}
	return err
}

// repairPeers are a replica's rawstore.Peers.
type repairPeers struct{ *replica }

// applying returns the core that the log is being applied to, or nil.
func (l repairPeers) applying() *shard.Shard {
	if replay := l.replaying.Load(); replay != nil {
		return replay.core
	}
	return l.core.Load()
}

func (l repairPeers) Position() uint64 {
	if core := l.applying(); core != nil {
		return core.Position()
	}
	return 0
}

func (l repairPeers) Through(series labels.Labels, position uint64) (int64, error) {
	core := l.applying()
	if core == nil || core.Position() < position {
		return 0, errNotHere
	}
	mask, err := core.WorkingRoster().Mask(series.Get(l.store.cfg.ProducerLabel), position)
	if err != nil {
		return 0, err
	}
	return mask.ThroughOf(series), nil
}

func (l repairPeers) Ask(ctx context.Context, position uint64, request []byte, take func([]byte) (bool, error)) error {
	s, deadline := l.store, now()+borrowWait
	if len(s.cfg.Log.Owners(l.stream)) == 0 {
		return errors.New("it is not known yet who has one")
	}
	path := fmt.Sprintf("shards/%d/lend?position=%d", l.handle.index, position)
	names := slices.Clone(s.route(l.handle.index))
	for _, name := range s.cfg.Log.Owners(l.stream) {
		if name != s.cfg.Name && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for {
		var silent []string
		var failures error
		for _, name := range names {
			limited, cancel := context.WithTimeout(ctx, borrowWait)
			reply, err := s.exchange(limited, name, http.MethodPost, path, request)
			cancel()
			enough := false
			if err == nil {
				enough, err = take(reply)
			}
			if err != nil {
				silent, failures = append(silent, name), errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			} else if enough {
				return nil
			}
		}
		names = silent
		if len(names) == 0 || now() > deadline || !pause.For(ctx, borrowBackoff) {
			return failures
		}
	}
}

func serveRepair(w http.ResponseWriter, req *http.Request, r *replica) {
	exchanges(func(ctx context.Context, request []byte) ([]byte, error) {
		position, err := strconv.ParseUint(req.URL.Query().Get("position"), 10, 64)
		if err != nil {
			return nil, errors.New("want position=POSITION")
		}
		if replay := r.replaying.Load(); replay != nil && replay.core.Position() >= position {
			return replay.db.ServeRepair(request, replay.core.MaskAt(position))
		}
		core := r.store.replicaAt(ctx, shard.Place{Shard: r.handle.index, Position: position}, rawWait)
		db := r.db.Load()
		if core == nil || db == nil || r.core.Load() != core { // Were it reopened meanwhile, db might be behind.
			return nil, errNotHere
		}
		return db.ServeRepair(request, core.MaskAt(position))
	})(w, req)
}
