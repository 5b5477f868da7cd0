package natsdisk

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/nats-io/nats-server/v2/server"
)

// NATS syncs a replicated stream only at a Raft snapshot. After a crash it cuts the
// stream back to that snapshot, and replays the rest. This file reads what it will replay from.

// syncedThrough gives, for each stream that has a Raft group under dir, the last sequence in its snapshot, or 0.
// It leaves out a group that it cannot read, which is for CheckRaft to report.
func syncedThrough(dir string) map[string]uint64 {
	synced := map[string]uint64{}
	groups, _ := listStores(raftRoot(dir))
	for _, group := range groups {
		path := filepath.Join(raftRoot(dir), group)
		var settings struct{ Metadata struct{ Stream string } }
		text, err := os.ReadFile(filepath.Join(path, "meta.inf"))
		if err != nil || json.Unmarshal(text, &settings) != nil {
			continue
		}
		index, snapshot, err := readSnapshot(path)
		if err == nil && index == 0 {
			synced[settings.Metadata.Stream] = 0
		} else if state, err := server.DecodeStreamState(snapshot); err == nil {
			synced[settings.Metadata.Stream] = state.LastSeq
		}
	}
	return synced
}

// TrimmedBefore returns the furthest that a trim in a group's Raft log reaches, or 0. The server may be running.
func TrimmedBefore(dir, group string) (position uint64) {
	_, _ = checkBlocks(filepath.Join(raftRoot(dir), group), func(record []byte) { // What precedes an error stands.
		position = max(position, trimIn(record))
	})
	return position
}

// A record of a Raft log is a header that ends in the number of its entries (2), and for each:
//
//	length (4), type (1), and for a normal one: operation (1), and for a purge: JSON
const (
	appendHeader   = 42
	purgeOperation = 5
)

func trimIn(record []byte) (before uint64) {
	if len(record) < appendHeader {
		return 0
	}
	rest := record[appendHeader:]
	for range le.Uint16(record[appendHeader-2:]) {
		if len(rest) < 4 || int(le.Uint32(rest)) > len(rest)-4 {
			break
		}
		entry := rest[4 : 4+le.Uint32(rest)]
		rest = rest[4+len(entry):]
		var purge struct {
			Request server.JSApiStreamPurgeRequest
		}
		isPurge := len(entry) > 2 && server.EntryType(entry[0]) == server.EntryNormal && entry[1] == purgeOperation
		if isPurge && json.Unmarshal(entry[2:], &purge) == nil && purge.Request.Subject == "" {
			before = max(before, purge.Request.Sequence)
		}
	}
	return before
}
