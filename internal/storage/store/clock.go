package store

import (
	"context"
	"slices"
	"time"

	"vouch/internal/sched/pause"
)

// A shard's clock never goes back, so one record dated next week would have it refuse the present until
// then. The log dates records by its leader's clock alone. So each record also bears the time by most
// servers' clocks, and counts as no further from that than clockSlack.
const (
	clockSlack = 1000 // ms
	// clockWait is how long a starting store waits to hear what time the others have.
	clockWait = 3 * time.Second
)

// within returns a record's time, given the log's and its writer's.
func within(logTime, agreed int64) int64 {
	return min(max(logTime, agreed-clockSlack), agreed+clockSlack)
}

// agreedTime is in Unix milliseconds.
func (d *directory) agreedTime() int64 { return d.epoch.Load() + now().Milliseconds() }

// agree takes the median of the stores' clocks, once it has heard from enough of them. Of two, it
// takes the earlier, which does no lasting harm. The caller holds the lock.
func (d *directory) agree() {
	var epochs []int64
	for _, l := range d.stores {
		if l.alive.Err() == nil {
			epochs = append(epochs, l.epoch)
		}
	}
	slices.Sort(epochs)
	if len(epochs) >= d.quorum {
		d.epoch.Store(epochs[(len(epochs)-1)/2])
	}
}

// awaitAgreement keeps a store from writing by its own clock alone, unless it has to.
func (s *Store) awaitAgreement(ctx context.Context) {
	for began := now(); s.directory.epoch.Load() == 0 && pause.For(ctx, 5*time.Millisecond); {
		if now()-began > clockWait {
			s.directory.epoch.CompareAndSwap(0, s.cfg.Now().UnixMilli()-now().Milliseconds())
		}
	}
}
