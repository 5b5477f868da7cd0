package shardlog

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/nats-io/nats.go"
)

// A fetch reads a chosen peer's replica, which the direct get of NATS cannot:
// it always prefers the local one.
//
//	request: from (8 bytes), stream name
//	reply:   1 if trimmed, 2 if short (1 byte), then for each entry: time (8), length (4), data
const (
	entryHeader  = 12
	fetchTimeout = time.Second
	// The timeout doubles while no peer answers within it, or a slow one could never deliver a large entry.
	maxFetchDoublings = 4
)

func fetchSubject(member string) string { return "fetch." + hex.EncodeToString([]byte(member)) }

// fetch asks each peer that may have a copy in turn, until one has the entry at from.
func (l *Log) fetch(ctx context.Context, s *stream, from uint64) (result page) {
	peers := l.peersOf(s)
	start := int(s.source.Load())
	var late, answered bool
	for i := range peers {
		source := (start + i) % len(peers)
		p := l.fetchFrom(ctx, peers[source], s, from)
		if len(p.entries) > 0 {
			s.source.Store(uint32(source))
			s.lateFetches.Store(0)
			return p
		}
		result.trimmed = result.trimmed || p.trimmed
		late, answered = late || p.late, answered || p.trimmed || p.short
	}
	if late && !answered && ctx.Err() == nil {
		s.lateFetches.Add(1)
	} else {
		s.lateFetches.Store(0)
	}
	return result
}

func (l *Log) peersOf(s *stream) []string {
	return slices.DeleteFunc(slices.Clone(l.Layout().Stream(s.name).Group()), func(name string) bool { return name == l.cfg.Name })
}

// fetchFrom returns an empty page if the peer does not answer.
func (l *Log) fetchFrom(ctx context.Context, peer string, s *stream, from uint64) page {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout<<min(s.lateFetches.Load(), maxFetchDoublings))
	defer cancel()
	reply, err := l.conn.RequestWithContext(ctx, fetchSubject(peer), append(binary.BigEndian.AppendUint64(nil, from), s.name...))
	if err != nil {
		return page{late: ctx.Err() != nil}
	}
	return decodePage(reply.Data, from)
}

func (l *Log) serveFetches() error {
	_, err := l.conn.Subscribe(fetchSubject(l.cfg.Name), func(m *nats.Msg) {
		var p page
		if len(m.Data) > 8 {
			if s := l.streams[string(m.Data[8:])]; s != nil {
				p = l.readReplica(s, max(1, binary.BigEndian.Uint64(m.Data)))
			}
		}
		_ = m.Respond(p.encode()) // The reader asks again.
	})
	return err
}

func (p page) encode() []byte {
	out := []byte{0}
	if p.trimmed {
		out[0] = 1
	} else if p.short {
		out[0] = 2
	}
	for _, e := range p.entries {
		if len(out)+entryHeader+len(e.Data) > maxPayload {
			break
		}
		out = binary.BigEndian.AppendUint64(out, uint64(e.Time))
		out = binary.BigEndian.AppendUint32(out, uint32(len(e.Data)))
		out = append(out, e.Data...)
	}
	return out
}

// decodePage returns an empty page for a malformed reply.
func decodePage(reply []byte, from uint64) page {
	if len(reply) == 0 {
		return page{}
	}
	p := page{trimmed: reply[0] == 1, short: reply[0] == 2}
	for rest := reply[1:]; len(rest) > 0; from++ {
		if len(rest) < entryHeader {
			return page{}
		}
		end := entryHeader + uint64(binary.BigEndian.Uint32(rest[8:]))
		if end > uint64(len(rest)) {
			return page{}
		}
		p.entries = append(p.entries, Entry{from, int64(binary.BigEndian.Uint64(rest)), rest[entryHeader:end:end]})
		rest = rest[end:]
	}
	return p
}
