package server

import (
	"context"
	"fmt"
	"io"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/store"
	"vouch/internal/storage/store/retention"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
)

// A restore keeps no state of its own. The log is founded as if it had been trimmed up to the backup,
// so every part looks for a newer state as it always does, and finds the backup's. That can be
// interrupted and repeated, and a server that lacks the backup waits for a peer's copy.

func (c Config) streams() []string {
	return append(store.Streams(c.Shards), control.Stream, ruler.Stream)
}

// openBackup returns the backup to restore and each stream's position in it, or nothing.
func (c Config) openBackup(ctx context.Context) (*backup.Backup, map[string]uint64, error) {
	if c.Restore == "" {
		return nil, nil, nil
	}
	b, err := backup.Open(ctx, c.Restore)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot --restore: %w; a cluster that has been restored needs the flag no more", err)
	}
	whose := "the backup in " + c.Restore
	theirs := apiv1.Settings{ProducerLabel: b.ProducerLabel, Shards: c.Shards}
	if err := format.Check(b.Format, format.OldestBackup, whose); err != nil {
		return nil, nil, err
	}
	divides := c.originOf("shards") == retention.Given && b.Shards > 0 && c.Shards%b.Shards == 0 // That cannot be undone, so the default does not.
	if c.Shards != b.Shards && !divides {
		return nil, nil, fmt.Errorf("%s has %d shards, and this server was given %d; start it with --shards %[2]d, or a multiple of that", whose, b.Shards, c.Shards)
	}
	if err := agree(c.Settings, theirs, whose); err != nil {
		return nil, nil, err
	}
	bases := map[string]uint64{}
	for i, stream := range c.streams() {
		piece := b.Piece(stream)
		if i < c.Shards {
			piece = store.PieceFor(b, i)
		}
		bases[stream] = piece.Position
		if bases[stream] == 0 {
			return nil, nil, fmt.Errorf("the backup in %s lacks %s; use another", c.Restore, stream)
		}
	}
	return b, bases, nil
}

// A final backup says that nothing was acknowledged after it. That ends as soon as a restored cluster serves, so the claim is good for one
// restore: the founders note it in their history, and void it before they open a shard.

// takesClaim reports whether the backup is final, and this server could void that. One that could not must not begin, or a later
// restore would find the claim standing. It goes on if it has begun already, as under a release that voided none.
func (s *server) takesClaim(hasBegun bool) (bool, error) {
	if !s.restore.IsFinal() {
		return false, nil
	}
	err := s.restore.CheckSpendable()
	if err != nil && !hasBegun {
		return false, fmt.Errorf("cannot --restore: the backup is final, and this server cannot mark it as restored (%w); "+
			"let it write there, or restore it without its final.json, which names the time since as lost", err)
	} else if err != nil {
		s.log.Warn("cannot mark the final backup as restored; delete its final.json, or another restore of it hides a loss", "err", err)
	}
	return err == nil, nil
}

// spendClaim follows the opening of the log, which refuses another cluster's backup.
func (s *server) spendClaim(ctx context.Context) error {
	const retry = time.Second
	for s.holdsClaim {
		if err := s.restore.SpendClaim(); err == nil {
			s.holdsClaim = false
		} else {
			s.log.Error("this server waits until it can mark the final backup as restored; let it write there, or delete its final.json", "err", err)
			if !pause.For(ctx, retry) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// readStates returns the snapshots that the plan's and the rules' streams start from, unless they have newer ones.
func (s *server) readStates(ctx context.Context, log *shardlog.Log) (map[string][]byte, error) {
	if s.restore == nil {
		return nil, nil
	}
	states := map[string][]byte{}
	for _, stream := range []string{control.Stream, ruler.Stream} {
		piece := s.restore.Piece(stream)
		first, err := log.First(ctx, stream)
		if err != nil {
			return nil, err
		}
		if first > piece.Position+1 {
			continue
		}
		err = s.restore.Read(piece, func(r io.Reader) (err error) {
			if stream == ruler.Stream {
				states[stream], err = ruler.Import(r, s.archives)
			} else {
				states[stream], err = io.ReadAll(r)
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("cannot restore %s: %w", stream, err)
		}
	}
	return states, nil
}
