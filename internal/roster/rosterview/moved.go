package rosterview

import (
	"vouch/internal/roster/moved"
	"vouch/internal/wire/batch"
)

// Moved returns the shard's days in a bucket, or nil. They may be a moment ahead of the last position.
func (r *View) Moved() *moved.Days { return r.moved.Load() }

// NoteMoved must come before a day's samples leave the disk. To a read at an earlier position that is a deletion, since it
// may miss the samples in both places. It is for the goroutine that publishes.
func (r *View) NoteMoved(days *moved.Days) {
	if r.moved.Swap(days) != days {
		r.deletedAt.Store(max(r.deletedAt.Load(), days.Changed))
		r.deletionsNoted.Add(1)
	}
}

// movedAround covers the days that meet a span and have moved after a position. From is after To if there are none.
func (r *View) movedAround(span batch.Span, after uint64) batch.Span {
	all := never
	if days := r.Moved(); days != nil && days.Changed > after {
		for _, d := range days.During(span) {
			if d.Listed > after {
				all = batch.Span{From: min(all.From, d.Date.Span().From), To: d.Date.Span().To}
			}
		}
	}
	return all
}

// movedThrough is the last millisecond that a moved day may have, or batch.Never. Any producer may have had samples up to then.
func (r *View) movedThrough() int64 {
	if days := r.Moved(); days != nil {
		return days.Until - 1
	}
	return batch.Never
}
