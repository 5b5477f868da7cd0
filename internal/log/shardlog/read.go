package shardlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"vouch/internal/log/consensus"
	"vouch/internal/log/mesh"
	"vouch/internal/wire/codec"
)

const (
	// fetchWait is how long a peer holds a fetch for which it has nothing yet.
	fetchWait = 500 * time.Millisecond
	// fetchGrace is how much longer the reader waits for it. That doubles while no peer answers, or a slow one could never deliver a large entry.
	fetchGrace, maxFetchGrace = 500 * time.Millisecond, 16 * time.Second
	lookAgain                 = 25 * time.Millisecond
)

// A page is a replica's answer to a read.
type page struct {
	entries []Entry
	trimmed bool
}

// Read returns committed entries with consecutive positions, starting at from (0 is taken as 1). It
// waits until there is at least one, and returns a few megabytes at most unless one entry is larger.
func (l *Log) Read(ctx context.Context, name string, from uint64) ([]Entry, error) {
	stream, err := l.stream(name)
	if err != nil {
		return nil, err
	}
	from = max(from, 1)
	for turn, grace := 0, fetchGrace; ; turn++ {
		p, sources, err := l.readOwn(ctx, stream, from)
		if err == nil && len(sources) > 0 {
			var answered bool
			p, answered = l.fetch(ctx, sources[turn%len(sources)], stream, from, grace)
			if !answered && turn%len(sources) == len(sources)-1 {
				grace = min(2*grace, maxFetchGrace)
			}
		}
		switch {
		case err != nil:
			return nil, err
		case p.trimmed:
			return nil, fmt.Errorf("cannot read %s at %d: %w", name, from, ErrTrimmed)
		case len(p.entries) > 0:
			return p.entries, nil
		}
		if err := l.pause(ctx, lookAgain); err != nil {
			return nil, err
		}
	}
}

// readOwn waits for this member's replica, unless that is of no use. It then names the peers to ask, if it knows any.
func (l *Log) readOwn(ctx context.Context, stream int, from uint64) (p page, sources []string, err error) {
	for {
		l.mu.Lock()
		own := l.node.Read(stream, from)
		closed := l.open.Err() != nil
		if len(own.Refs) == 0 && l.advanced[stream] == nil {
			l.advanced[stream] = make(chan struct{})
		}
		advanced := l.advanced[stream]
		l.mu.Unlock()
		if closed {
			return p, nil, ErrClosed
		}
		if len(own.Refs) > 0 || own.Trimmed || own.Distant {
			return page{l.load(stream, own.Refs), own.Trimmed}, own.Sources, nil
		}
		if _, err := await(ctx, l, advanced); err != nil {
			return p, nil, err
		}
	}
}

// load reads what is not in memory, and stops short at damage.
func (l *Log) load(stream int, refs []consensus.Ref) []Entry {
	entries := make([]Entry, 0, len(refs))
	for _, ref := range refs {
		if ref.At != (consensus.Location{}) {
			record, err := l.wal.Read(ref.At)
			if err == nil {
				ref.Data, err = ref.Payload(record)
			}
			if err != nil { // The node logs why, as it tries for itself.
				l.do(func() { l.node.Damaged(stream, ref) })
				break
			}
		}
		entries = append(entries, Entry{ref.Position, ref.Data})
	}
	return entries
}

// fetch reads a peer's replica. All numbers are uvarints.
//
//	fetch:  id  stream  from
//	page:   id  from  1 if trimmed  [length data]...
func (l *Log) fetch(ctx context.Context, peer string, stream int, from uint64, grace time.Duration) (_ page, answered bool) {
	id := rand.Uint64()
	reply := make(chan page, 1)
	l.do(func() { l.fetches[id] = reply })
	defer l.do(func() { delete(l.fetches, id) })
	l.mesh.Send(peer, mesh.Urgent, func(dst []byte) []byte { return appendNumbers(l.wrap(dst, fetchFrame), id, uint64(stream), from) })
	ctx, cancel := context.WithTimeout(ctx, fetchWait+grace)
	defer cancel()
	p, err := await(ctx, l, reply)
	return p, err == nil
}

func (l *Log) serveFetch(peer string, request []byte) {
	d := codec.NewDecoder(request)
	id, stream, from := d.Uvarint64(), int(d.UpTo(uint64(len(l.streams)-1))), d.Uvarint64()
	if d.End() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(l.life, fetchWait)
	defer cancel()
	p, _, _ := l.readOwn(ctx, stream, from) // An empty page says it all.
	l.mesh.Send(peer, mesh.Bulky, func(dst []byte) []byte {
		dst = append(appendNumbers(l.wrap(dst, pageFrame), id, from), 0)
		if p.trimmed {
			dst[len(dst)-1] = 1
		}
		for _, e := range p.entries {
			dst = append(appendNumbers(dst, uint64(len(e.Data))), e.Data...)
		}
		return dst
	})
}

func (l *Log) takePage(reply []byte) {
	d := codec.NewDecoder(reply)
	id := d.Uvarint64()
	position := d.Uvarint64()
	p := page{trimmed: d.Byte() == 1}
	for ; d.Len() > 0 && d.Err() == nil; position++ {
		p.entries = append(p.entries, Entry{position, d.Bytes()})
	}
	l.do(func() {
		if waiter := l.fetches[id]; waiter != nil && d.Err() == nil {
			waiter <- p
			delete(l.fetches, id)
		}
	})
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// First returns the oldest position that has not been trimmed, by the word of the replicas in touch.
// If the stream is empty, that is the position that its next entry will get.
func (l *Log) First(ctx context.Context, name string) (first uint64, err error) {
	stream, err := l.stream(name)
	for ; err == nil; err = l.pause(ctx, lookAgain) {
		l.do(func() { first = l.node.First(stream) })
		if first > 0 && l.open.Err() == nil {
			return first, nil
		}
	}
	return 0, fmt.Errorf("cannot find the start of %s: %w", name, err)
}
