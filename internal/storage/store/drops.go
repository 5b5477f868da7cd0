package store

import (
	"context"

	"vouch/internal/roster/quota"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/format"
)

// PutQuotas puts a list in every shard's log, so that it holds for all batches that are sent from now on.
// Otherwise a shard has it only with a later tick, which a stall can put behind those.
func (s *Store) PutQuotas(ctx context.Context, list quota.List) error {
	inUse := s.cfg.InUse.Format()
	if !format.DropsAreLogged.IsOpenIn(inUse) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, logwriter.AppendWait)
	defer cancel()
	return s.inEveryLog(func(stream string) error {
		r := logrecord.Record{NewerFormat: inUse, Flags: logrecord.OnlyQuotas, Time: s.cfg.Clock.Now().UnixMilli(), Limits: shard.Limits{Quotas: list}}
		_, err := s.cfg.Log.Append(ctx, stream, r.AppendHeader(nil))
		return err
	})
}
