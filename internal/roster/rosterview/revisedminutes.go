package rosterview

import (
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// The list of revisions is short-lived, and is in no checkpoint. A results cache that is too old for it starts afresh, but
// the steps of recording rules cannot. So the shard also keeps how far back revisions have reached, a minute of them at a time, and without
// their producers. Nothing that the roster decides depends on that.

// maxRevisedMinutes counts only those that had a revision. Beyond it two are merged, which only ever covers more.
const maxRevisedMinutes = 64

// A RevisedMinute sums up the revisions of one minute of log time.
type RevisedMinute struct {
	minute      int64
	first, last uint64 // their positions
	from        int64  // the earliest
}

// NoteRevisedMinute adds a revision to the list, which it changes.
func NoteRevisedMinute(all []RevisedMinute, position uint64, clock, from int64) []RevisedMinute {
	if from == Unrevised {
		return all
	}
	minute := clock / 60_000
	if n := len(all) - 1; n >= 0 && all[n].minute == minute {
		all[n].last = position
		all[n].from = min(all[n].from, from)
		return all
	}
	if len(all) == maxRevisedMinutes {
		i := closestMinutes(all, minute)
		all[i+1].first = all[i].first
		all[i+1].from = min(all[i].from, all[i+1].from)
		all = slices.Delete(all, i, i+1)
	}
	return append(all, RevisedMinute{minute, position, position, from})
}

// closestMinutes returns the first of the two neighbours that span the least time for their age. So whoever
// last looked an hour ago is not told of last month's import.
func closestMinutes(all []RevisedMinute, now int64) int {
	spread := func(i int) float64 {
		return float64(all[i+1].minute-all[i-1].minute) / float64(max(1, now-all[i+1].minute))
	}
	closest := 1
	for i := 2; i+1 < len(all); i++ {
		if spread(i) < spread(closest) {
			closest = i
		}
	}
	return closest
}

// FirstEverAdded is FirstAdded for a position of any age. Of the revisions that are no longer listed, everybody's count.
func (r *View) FirstEverAdded(s *Scope, after uint64) int64 {
	first := r.FirstAdded(s, after)
	if first != batch.Never {
		return first
	}
	listed := r.FirstAdded(s, r.LastUnlisted()) // In this order, a revision that leaves the list meanwhile is still found.
	return min(listed, r.FirstUnlisted(after))
}

// FirstUnlisted returns the earliest time of the revisions after a position that are no longer listed, whoever's they
// were, or batch.Forever. It may take in others of the same minutes.
func (r *View) FirstUnlisted(after uint64) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	first := Unrevised
	for _, m := range r.shownMinutes {
		if after < min(m.last, r.unlisted) && m.first <= r.unlisted {
			first = min(first, m.from)
		}
	}
	return first
}

// FirstOfAnybody is FirstUnlisted for all revisions, listed or not.
func (r *View) FirstOfAnybody(after uint64) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	first := Unrevised
	for _, m := range r.shownMinutes {
		if after < m.last {
			first = min(first, m.from)
		}
	}
	return first
}

func PutRevisedMinutes(e *encoding.Encbuf, all []RevisedMinute) {
	e.PutUvarint(len(all))
	for _, m := range all {
		e.PutVarint64(m.minute)
		e.PutUvarint64(m.first)
		e.PutUvarint64(m.last - m.first)
		e.PutVarint64(m.minute*60_000 - m.from)
	}
}

func ReadRevisedMinutes(d *codec.Decoder) (all []RevisedMinute) {
	for range d.UpTo(maxRevisedMinutes) {
		m := RevisedMinute{minute: d.Varint64(), first: d.Uvarint64()}
		m.last, m.from = m.first+d.Uvarint64(), m.minute*60_000-d.Varint64()
		all = append(all, m)
	}
	return all
}
