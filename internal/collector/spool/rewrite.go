package spool

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"vouch/internal/wire/batch"
)

// Lost has that of every queue.
func (s *Spool) Lost() (spans []batch.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, q := range s.queues {
		if q.lost != nil {
			spans = append(spans, *q.lost)
		}
	}
	return spans
}

// Rewrite takes every batch out, and passes it with its segment's number to a function that appends what is to replace it.
// Each queue's come in order, and those of different queues by their times. No queue may be in use.
func (s *Spool) Rewrite(replace func(segment uint64, encoded []byte)) {
	var readers []*reader
	s.mu.Lock()
	for _, q := range s.queues {
		readers, q.segments = append(readers, &reader{queue: q, segments: q.segments}), nil
	}
	s.bytes = 0
	s.mu.Unlock()
	for {
		if readers = slices.DeleteFunc(readers, (*reader).isDone); len(readers) == 0 {
			return
		}
		r := slices.MinFunc(readers, func(a, b *reader) int { return cmp.Compare(a.records[0].span.To, b.records[0].span.To) })
		replace(r.current.id, r.records[0].batch)
		r.records = r.records[1:]
	}
}

// A reader goes through the segments that have been taken from a queue.
type reader struct {
	queue    *Queue
	segments []segment
	current  segment
	records  []record // what is left of that
}

// isDone moves on to the next segment if need be. One that cannot be read counts as lost.
func (r *reader) isDone() bool {
	for q := r.queue; len(r.records) == 0; {
		if r.current.name != "" {
			if err := os.Remove(q.path(r.current.name)); !errors.Is(err, os.ErrNotExist) {
				q.spool.warn(err)
			}
		}
		if len(r.segments) == 0 {
			return true
		}
		var err error
		r.current, r.segments = r.segments[0], r.segments[1:]
		r.records, _, err = q.read(r.current.name)
		q.spool.warn(err)
		if len(r.records) < r.current.records {
			q.Lose(r.current.span)
		}
	}
	return false
}
