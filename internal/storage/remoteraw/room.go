package remoteraw

import (
	"cmp"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/refusal"
)

const (
	// maxRoom bounds the replies to one querier or evaluation, and maxHeld those of a whole client.
	maxRoom = 128 << 20
	maxHeld = 1 << 30

	errTooLarge = promql.ErrTooManySamples("reading another server's raw samples")
)

// A room accounts for the bytes of the replies that are in use together.
type room struct {
	own    atomic.Int64
	client *Client
}

func (r *room) take(bytes int) error {
	limit := min(cmp.Or(r.client.MaxHeld, maxHeld), maxHeld)
	switch own, all := r.own.Add(int64(bytes)), r.client.held.Add(int64(bytes)); {
	case own > min(maxRoom, limit):
		return errTooLarge
	case all > limit:
		return refusal.New(refusal.Overloaded,
			"queries hold %d MiB of other servers' raw samples, which is the limit; retry shortly, or narrow this one", limit>>20)
	}
	return nil
}

func (r *room) vacate() { r.client.held.Add(-r.own.Swap(0)) }
