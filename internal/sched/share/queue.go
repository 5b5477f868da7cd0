package share

import (
	"slices"
	"sort"
)

const (
	// maxRun bounds what one Push has to move. A flood of tiny items would otherwise take time by the square of their number.
	maxRun = 512
	// A run is divided where one rank ends, if that leaves leastRun on each side. Further items of the rank then move none.
	leastRun = 16
	// spareRuns bounds the empty ones that are kept for their memory.
	spareRuns = 4
)

// A Queue holds items by rank, and in the order of arrival among equals. It needs a lock.
type Queue[T any] struct {
	runs       []*run[T] // in order. None is empty
	spare      []*run[T]
	len, bytes int
}

// A run is some neighbours in a queue.
type run[T any] struct {
	entries []entry[T]
	gone    int // from the start of those
}

func (r *run[T]) waiting() []entry[T] { return r.entries[r.gone:] }

type entry[T any] struct {
	item  T
	rank  Rank
	bytes int
}

// Len counts the items.
func (q *Queue[T]) Len() int { return q.len }

// Bytes adds up their sizes.
func (q *Queue[T]) Bytes() int { return q.bytes }

// Push adds an item. Shed keeps the queue in bounds.
func (q *Queue[T]) Push(item T, rank Rank, bytes int) {
	if len(q.runs) == 0 {
		q.insertRun(0)
	}
	n := sort.Search(len(q.runs)-1, func(n int) bool { return q.runs[n+1].waiting()[0].rank.Compare(rank) > 0 })
	r := q.runs[n]
	if len(r.entries) >= maxRun {
		r.entries = slices.Delete(r.entries, 0, r.gone)
		r.gone = 0
	}
	waiting := r.waiting()
	place := len(waiting)
	if place > 0 && waiting[place-1].rank.Compare(rank) > 0 {
		place = sort.Search(place, func(i int) bool { return waiting[i].rank.Compare(rank) > 0 })
	}
	endsRank := leastRun <= place && place <= len(waiting)-leastRun && waiting[place-1].rank == rank
	r.entries = slices.Insert(r.entries, r.gone+place, entry[T]{item, rank, bytes})
	q.len++
	q.bytes += bytes
	switch {
	case endsRank:
		q.divide(n, place+1)
	case len(r.waiting()) >= maxRun:
		q.divide(n, maxRun/2)
	}
}

// divide leaves a run so many items, and gives the rest to a new one.
func (q *Queue[T]) divide(n, kept int) {
	r, next := q.runs[n], q.insertRun(n+1)
	next.entries = append(next.entries, r.waiting()[kept:]...)
	r.entries = slices.Delete(r.entries, r.gone+kept, len(r.entries))
}

func (q *Queue[T]) insertRun(n int) *run[T] {
	if len(q.spare) == 0 {
		q.spare = append(q.spare, new(run[T]))
	}
	last := len(q.spare) - 1
	q.runs = slices.Insert(q.runs, n, q.spare[last])
	q.spare = q.spare[:last]
	return q.runs[n]
}

func (q *Queue[T]) dropIfEmpty(n int) {
	r := q.runs[n]
	if len(r.waiting()) > 0 {
		return
	}
	q.runs = slices.Delete(q.runs, n, n+1)
	if len(q.spare) < spareRuns {
		*r = run[T]{entries: r.entries[:0]}
		q.spare = append(q.spare, r)
	}
}

// First returns the item whose turn it is. The queue must not be empty.
func (q *Queue[T]) First() T { return q.runs[0].waiting()[0].item }

// Pop removes First and returns it.
func (q *Queue[T]) Pop() T {
	r := q.runs[0]
	item := q.take(&r.entries[r.gone])
	r.gone++
	q.dropIfEmpty(0)
	return item
}

// Shed hands the items that are last in line to drop, until the rest fit in limit or one is left.
func (q *Queue[T]) Shed(limit int, drop func(T)) {
	for q.bytes > limit && q.len > 1 {
		n := len(q.runs) - 1
		r := q.runs[n]
		last := len(r.entries) - 1
		item := q.take(&r.entries[last])
		r.entries = r.entries[:last]
		q.dropIfEmpty(n)
		drop(item)
	}
}

func (q *Queue[T]) take(e *entry[T]) T {
	item := e.item
	q.len--
	q.bytes -= e.bytes
	*e = entry[T]{}
	return item
}

// Remove offers every item to take, and removes those that it accepts.
func (q *Queue[T]) Remove(take func(T) bool) {
	for n, r := range slices.Backward(q.runs) {
		kept := slices.DeleteFunc(r.waiting(), func(e entry[T]) bool {
			taken := take(e.item)
			if taken {
				q.take(&e)
			}
			return taken
		})
		r.entries = r.entries[:r.gone+len(kept)]
		q.dropIfEmpty(n)
	}
}
