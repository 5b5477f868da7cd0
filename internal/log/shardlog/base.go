package shardlog

import (
	"fmt"
	"strconv"

	"github.com/nats-io/nats.go/jetstream"
)

// A stream of a cluster that was restored from a backup carries on from the backup's position, its
// base. To its users it looks as if all up to there had been trimmed. NATS still counts from 1, and
// so does this package but for its exported methods. The base is part of the stream's settings, so
// it is fixed as the stream is made, and members that join later learn it there.

const baseKey = "base"

func describe(base uint64, lineage string) map[string]string {
	return map[string]string{baseKey: strconv.FormatUint(base, 10), lineageKey: lineage}
}

func (s *stream) learnBase(handle jetstream.Stream) {
	base, _ := strconv.ParseUint(handle.CachedInfo().Config.Metadata[baseKey], 10, 64) // None is 0.
	s.base.Store(base)
}

// Base is the position in the backup that a stream began with, or 0.
func (l *Log) Base(stream string) uint64 { return l.streams[stream].base.Load() }

func (l *Log) checkBases() error {
	for name, want := range l.cfg.Bases {
		if base := l.streams[name].base.Load(); base != want {
			return fmt.Errorf("this cluster did not begin with that backup (%s follows on from %d, not %d); "+
				"to restore it, stop all servers, empty their folders and give each of them --restore", name, base, want)
		}
	}
	return nil
}
