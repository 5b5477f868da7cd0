package store

import (
	"context"
	"sync"

	"vouch/internal/roster"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
)

// AdmitGathered is for a reader of samples up to a time who keeps to no watermark. It has every shard store the pieces of
// scrapes that it has acknowledged and is still gathering. A shard that cannot will lose its lease, and then refuses the read.
func (s *Store) AdmitGathered(ctx context.Context, through int64) {
	order := logrecord.Record{Flags: logrecord.EndsGathering | logrecord.FromMirror, Time: s.cfg.Clock.Now().UnixMilli()}
	if through < order.Time-roster.GatheredWithin {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	var shards sync.WaitGroup
	for i, t := range s.handles {
		shards.Go(func() {
			position, err := s.cfg.Log.Append(ctx, t.stream, order.AppendHeader(nil))
			isBehind := func() bool {
				reader := (*s.readers.Load())[i]
				return err == nil && reader != nil && reader.Position() < position
			}
			for isBehind() && pause.For(ctx, logwriter.PeerPoll) {
			}
		})
	}
	shards.Wait()
}
