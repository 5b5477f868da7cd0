package spool

import (
	"errors"
	"os"

	"vouch/internal/wire/batch"
)

// A Queue is one producer's batches, oldest first.
type Queue struct {
	spool    *Spool
	folder   string
	producer string
	segments []segment
	lost     *batch.Span
}

// Append adds an encoded batch whose samples lie in span.
func (q *Queue) Append(encoded []byte, span batch.Span) {
	s := q.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(q.segments); n == 0 || !q.segments[n-1].open {
		q.segments = append(q.segments, segment{id: s.nextID, name: segmentName(s.nextID, span.From), span: span, open: true})
		s.nextID++
	}
	last, record := &q.segments[len(q.segments)-1], encodeRecord(encoded, span)
	if err := q.write(last.name, record, os.O_APPEND); err != nil {
		s.warn(err)
		q.lose(span)
		last.open = false // nothing can be read after half a record
		if last.records == 0 {
			_ = os.Remove(q.path(last.name)) // it may never have been created
			q.segments = q.segments[:len(q.segments)-1]
		}
		return
	}
	last.records++
	last.bytes += int64(len(record))
	last.span, last.open = hull(last.span, span), last.bytes < s.segmentBytes
	s.bytes += int64(len(record))
	s.shrink()
}

// Oldest returns the oldest batches, and an ID to Remove them by. It reports false if there are none.
// If they cannot be read just now, it reports true and returns none.
func (q *Queue) Oldest() (id uint64, encoded [][]byte, ok bool) {
	q.spool.mu.Lock()
	defer q.spool.mu.Unlock()
	for len(q.segments) > 0 {
		oldest := &q.segments[0]
		oldest.open = false
		records, _, err := q.read(oldest.name)
		if err != nil {
			q.spool.warn(err)
			return 0, nil, true
		}
		if len(records) < oldest.records {
			q.lose(oldest.span)
		}
		for _, r := range records {
			encoded = append(encoded, r.batch)
		}
		if len(encoded) > 0 {
			return oldest.id, encoded, true
		}
		q.removeOldest()
	}
	return 0, nil, false
}

// Remove forgets what Oldest returned, unless it has been dropped since. Unless all of it
// was saved, its times count as lost.
func (q *Queue) Remove(id uint64, saved bool) {
	q.spool.mu.Lock()
	defer q.spool.mu.Unlock()
	if len(q.segments) == 0 || q.segments[0].id != id {
		return
	}
	if !saved {
		q.lose(q.segments[0].span)
	}
	q.removeOldest()
}

// Empty reports whether the queue holds no batch.
func (q *Queue) Empty() bool {
	q.spool.mu.Lock()
	defer q.spool.mu.Unlock()
	return len(q.segments) == 0
}

// Lost covers every sample that was given up since the last Clear, by this run or an earlier one.
func (q *Queue) Lost() []batch.Span {
	q.spool.mu.Lock()
	defer q.spool.mu.Unlock()
	if q.lost == nil {
		return nil
	}
	return []batch.Span{*q.lost}
}

// Lose adds to what Lost covers.
func (q *Queue) Lose(span batch.Span) {
	q.spool.mu.Lock()
	defer q.spool.mu.Unlock()
	if q.lost == nil || hull(span, *q.lost) != *q.lost {
		q.lose(span)
	}
}

// Clear forgets the batches and the losses.
func (q *Queue) Clear() {
	q.spool.mu.Lock()
	defer q.spool.mu.Unlock()
	if q.spool.queues[q.folder] == nil {
		return
	}
	for len(q.segments) > 0 {
		q.removeOldest()
	}
	q.lost = nil
	q.spool.warn(os.RemoveAll(q.path("")))
	delete(q.spool.queues, q.folder)
}

func (q *Queue) removeOldest() {
	if err := os.Remove(q.path(q.segments[0].name)); !errors.Is(err, os.ErrNotExist) {
		q.spool.warn(err)
	}
	q.spool.bytes -= q.segments[0].bytes
	q.segments = q.segments[1:]
}

// lose widens the one lost span. That may cover samples that were saved, which errs on the side of naming the producer.
func (q *Queue) lose(span batch.Span) {
	if q.lost != nil {
		span = hull(span, *q.lost)
	}
	q.lost = &span
	err := q.write(lostName+".new", encodeRecord(nil, span), os.O_TRUNC)
	if err == nil {
		err = os.Rename(q.path(lostName+".new"), q.path(lostName))
	}
	q.spool.warn(err)
}

func hull(a, b batch.Span) batch.Span {
	return batch.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}
