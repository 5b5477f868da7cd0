package store

import (
	"context"
	"slices"
	"time"
)

const (
	// graceCheckpoints is how many of our checkpoints a store may fall behind and still find what it
	// needs in the log. Each stands for about two minutes, and at most for checkpointBytes.
	graceCheckpoints = 5
	trimWait         = 5 * time.Second
)

// A claim is what we know of one store's checkpoint.
type claim struct {
	position uint64
	fresh    bool
}

// trimPosition returns the position behind which a log may be trimmed, given a claim for every
// store. It spares what the slowest store needs, but not from before grace.
func trimPosition(claims []claim, grace uint64) uint64 {
	var fresh []uint64
	slowest := claims[0].position
	for _, c := range claims {
		slowest = min(slowest, c.position)
		if c.fresh {
			fresh = append(fresh, c.position)
		}
	}
	replicas := min(2, len(claims))
	if len(fresh) < replicas {
		return 0
	}
	slices.Sort(fresh)
	return min(fresh[len(fresh)-replicas], max(slowest, grace))
}

func (r *replica) trim(ctx context.Context) {
	// A replica that is moving away does not count, as it is about to be deleted.
	owners := r.store.cfg.Log.Owners(r.stream)
	if !slices.Contains(owners, r.store.cfg.Name) {
		return
	}
	var claims []claim
	for _, name := range owners {
		c, fresh := r.store.directory.ReplicaOf(name, r.handle.index)
		claims = append(claims, claim{c.Checkpoint, fresh})
	}
	grace, _ := r.checkpointRange()
	position := trimPosition(claims, grace)
	if position <= r.trimmed.Load() {
		return
	}
	limited, cancel := context.WithTimeout(ctx, trimWait)
	defer cancel()
	if err := r.store.cfg.Log.Trim(limited, r.stream, position); err == nil {
		r.trimmed.Store(position)
	} else if ctx.Err() == nil {
		r.logger.Warn("cannot trim the log, so it keeps growing; if this lasts, see `vouch status`", "err", err)
	}
}
