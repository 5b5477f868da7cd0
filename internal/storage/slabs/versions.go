package slabs

import "vouch/internal/roster/rosterview"

// versionLife is how long replaced steps stay readable, in milliseconds. A query's cut is older than the newest round when its read arrives.
// While they are few, they stay for as long as a cut can be repeated.
const versionLife = 10_000

// A version is steps that have lost their place to those of a later position.
type version struct {
	extents []extent // pinned; they never change
	until   uint64   // that position
}

// versionQueue has an entry for each version of any view, the oldest first. It is guarded by Summaries.mu.
type versionQueue struct {
	entries []versionEntry
	bytes   int64
}

type versionEntry struct {
	view         *view
	clock, bytes int64
}

func (q *versionQueue) add(v *view, lost version, clock int64, b Budget) {
	if len(lost.extents) == 0 {
		return
	}
	entry := versionEntry{v, clock, extentBytes}
	for _, r := range lost.extents {
		entry.bytes += extentBytes + int64(len(r.Data))
	}
	v.mu.Lock()
	v.versions = append(v.versions, lost)
	v.mu.Unlock()
	q.entries = append(q.entries, entry)
	q.bytes += entry.bytes
	q.expire(clock, b)
}

func (q *versionQueue) expire(clock int64, b Budget) {
	for len(q.entries) > 0 && q.bytes > b.forVersions(clock-q.entries[0].clock) {
		v := q.entries[0].view
		v.mu.Lock()
		v.versions[0] = version{}
		v.versions = v.versions[1:]
		if len(v.versions) == 0 {
			v.versions = nil
		}
		v.mu.Unlock()
		q.bytes -= q.entries[0].bytes
		q.entries[0] = versionEntry{}
		q.entries = q.entries[1:]
	}
}

// forVersions is the room for them, if the oldest has an age.
func (b Budget) forVersions(age int64) int64 {
	switch {
	case age <= versionLife:
		return b.ShardBytes / 16
	case age <= rosterview.CutLife.Milliseconds():
		return b.ShardBytes / 256
	}
	return 0
}

// RecentBytes is the memory of what is kept for some seconds beside the views' steps: those that were replaced, and the outbox.
func (s *Summaries) RecentBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.versions.bytes + s.outbox.size()
}
