package share

import (
	"slices"
	"sort"
)

// A Queue holds items by rank, and in the order of arrival among equals. It needs a lock.
type Queue[T any] struct {
	entries []entry[T] // the first to go is last, since that end sees the most change
	bytes   int
}

type entry[T any] struct {
	item  T
	rank  Rank
	bytes int
}

// Len counts the items.
func (q *Queue[T]) Len() int { return len(q.entries) }

// Bytes adds up their sizes.
func (q *Queue[T]) Bytes() int { return q.bytes }

// Push adds an item. Shed keeps the queue in bounds.
func (q *Queue[T]) Push(item T, rank Rank, bytes int) {
	i := sort.Search(len(q.entries), func(i int) bool { return q.entries[i].rank.Compare(rank) <= 0 })
	q.entries, q.bytes = slices.Insert(q.entries, i, entry[T]{item, rank, bytes}), q.bytes+bytes
}

// First returns the item whose turn it is. The queue must not be empty.
func (q *Queue[T]) First() T { return q.entries[len(q.entries)-1].item }

// Pop removes First and returns it.
func (q *Queue[T]) Pop() T {
	last := len(q.entries) - 1
	e := q.entries[last]
	q.entries, q.bytes = slices.Delete(q.entries, last, last+1), q.bytes-e.bytes
	return e.item
}

// Shed hands the items that are last in line to drop, until the rest fit in limit or one is left.
func (q *Queue[T]) Shed(limit int, drop func(T)) {
	for q.bytes > limit && len(q.entries) > 1 {
		e := q.entries[0]
		q.entries[0] = entry[T]{}
		q.entries, q.bytes = q.entries[1:], q.bytes-e.bytes
		drop(e.item)
	}
}

// Remove offers every item to take, and removes those that it accepts.
func (q *Queue[T]) Remove(take func(T) bool) {
	q.entries = slices.DeleteFunc(q.entries, func(e entry[T]) bool {
		taken := take(e.item)
		if taken {
			q.bytes -= e.bytes
		}
		return taken
	})
}
