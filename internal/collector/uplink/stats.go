package uplink

import (
	"errors"
	"slices"
	"sync/atomic"

	"vouch/internal/wire/batch"
)

// Stats is what an uplink has done since it started.
type Stats struct {
	Requests uint64 // to servers, replicas and failures included

	// Batches, counted at each try.
	Decided    uint64 // their shards gave a verdict
	TurnedAway uint64 // there was no room for them
	InDoubt    uint64 // no verdict came

	Failing bool // the last request found no server that answered
}

type counters struct{ requests, decided, turnedAway, inDoubt atomic.Uint64 }

func (c *counters) count(batches int, verdicts []batch.Verdict, err error) {
	for i := range batches {
		switch {
		case errors.Is(err, ErrOverloaded), err == nil && verdicts[i].Outcome == batch.Busy:
			c.turnedAway.Add(1)
		case err != nil, verdicts[i].Outcome == batch.Unknown:
			c.inDoubt.Add(1)
		default:
			c.decided.Add(1)
		}
	}
}

// Stats may be called at any time.
func (u *Uplink) Stats() Stats {
	u.mu.Lock()
	defer u.mu.Unlock()
	c, failing := &u.counters, slices.ContainsFunc(u.routes, func(r *route) bool { return r.failing.Load() })
	return Stats{c.requests.Load(), c.decided.Load(), c.turnedAway.Load(), c.inDoubt.Load(), failing}
}
