package share

import (
	"slices"
	"sort"
)

// maxRun bounds what one Push has to move. A flood of tiny items would otherwise take time by the square of their number.
const maxRun = 512

// A Queue holds items by rank, and in the order of arrival among equals. It needs a lock.
type Queue[T any] struct {
	// The first to go is last, since that end sees the most change. No run is empty, unless it is the only one.
	runs       [][]entry[T]
	len, bytes int
}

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
		q.runs = append(q.runs, nil)
	}
	r := sort.Search(len(q.runs)-1, func(r int) bool { return q.runs[r][len(q.runs[r])-1].rank.Compare(rank) <= 0 })
	i := sort.Search(len(q.runs[r]), func(i int) bool { return q.runs[r][i].rank.Compare(rank) <= 0 })
	run := slices.Insert(q.runs[r], i, entry[T]{item, rank, bytes})
	if len(run) > maxRun {
		q.runs = slices.Insert(q.runs, r+1, slices.Clone(run[maxRun/2:]))
		run = slices.Delete(run, maxRun/2, len(run))
	}
	q.runs[r], q.len, q.bytes = run, q.len+1, q.bytes+bytes
}

// First returns the item whose turn it is. The queue must not be empty.
func (q *Queue[T]) First() T {
	run := q.runs[len(q.runs)-1]
	return run[len(run)-1].item
}

// Pop removes First and returns it.
func (q *Queue[T]) Pop() T {
	last := len(q.runs) - 1
	return q.take(last, len(q.runs[last])-1)
}

// Shed hands the items that are last in line to drop, until the rest fit in limit or one is left.
func (q *Queue[T]) Shed(limit int, drop func(T)) {
	for q.bytes > limit && q.len > 1 {
		drop(q.take(0, 0))
	}
}

func (q *Queue[T]) take(r, i int) T {
	e := q.runs[r][i]
	q.runs[r], q.len, q.bytes = slices.Delete(q.runs[r], i, i+1), q.len-1, q.bytes-e.bytes
	if len(q.runs[r]) == 0 && len(q.runs) > 1 {
		q.runs = slices.Delete(q.runs, r, r+1)
	}
	return e.item
}

// Remove offers every item to take, and removes those that it accepts.
func (q *Queue[T]) Remove(take func(T) bool) {
	for r := range q.runs {
		q.runs[r] = slices.DeleteFunc(q.runs[r], func(e entry[T]) bool {
			taken := take(e.item)
			if taken {
				q.len, q.bytes = q.len-1, q.bytes-e.bytes
			}
			return taken
		})
	}
	if len(q.runs) > 1 {
		q.runs = slices.DeleteFunc(q.runs, func(run []entry[T]) bool { return len(run) == 0 })
	}
}
