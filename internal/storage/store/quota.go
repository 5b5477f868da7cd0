package store

import (
	"runtime"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
)

// newOverQuotaTurns leaves a quarter of the cores, and at least one, to queries. Go has no priorities, and
// looks at the network mostly when a core is idle: with all busy, each request waits in line many times.
func newOverQuotaTurns() chan struct{} {
	cores := runtime.GOMAXPROCS(0)
	return make(chan struct{}, max(1, cores-max(1, cores/4)))
}

// applyInTurn applies a record, after waiting for a turn if it has over-quota data.
func (f *follower) applyInTurn(e shardlog.Entry) error {
	if !logrecord.IsOverQuota(e.Data) {
		return f.applyRecord(e)
	}
	// The wait counts, since it is for other shards' over-quota data, and holds up this one's usual batches as much.
	defer func(began time.Duration) { f.writer.Measure(len(e.Data), now()-began) }(now())
	select {
	case f.store.overQuotaTurns <- struct{}{}:
		defer func() { <-f.store.overQuotaTurns }()
	case <-time.After(logwriter.OverQuotaTimeout): // Another shard is stuck, and this one has ticks to apply.
	}
	if err := f.applyRecord(e); err != nil {
		return err
	}
	f.reportDue = true // Its writer waits to hear of it.
	return f.core.Publish()
}
