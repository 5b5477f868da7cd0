package feeds

import "sync"

// A Trail has the change log's entries of some producers, between two positions. While repairs are behind, each step of a view
// holds at a position of its own, and so needs its own search. With a trail, only the first goes through the log.
//
// The zero value is empty. It is for one goroutine.
type Trail struct {
	entries     *[]changeEntry // nil if it is empty
	after, last uint64
	start       uint64 // the change log's
}

var trailEntries = sync.Pool{New: func() any { return new([]changeEntry) }}

// Drop empties the trail, and gives back its memory.
func (t *Trail) Drop() {
	if t.entries != nil {
		*t.entries = (*t.entries)[:0]
		trailEntries.Put(t.entries)
		t.entries = nil
	}
}

func (t *Trail) follow(j *changeLog, feeders []Feeder, s Search) {
	t.Drop()
	entries := trailEntries.Get().(*[]changeEntry)
	start := j.eachOf(feeders, s.After, func(l changeEntry) {
		if l.position <= s.Last {
			*entries = append(*entries, l)
		}
	})
	*t = Trail{entries: entries, after: s.After, last: s.Last, start: start}
}

func (t *Trail) covers(s Search) bool {
	return t.entries != nil && t.after <= s.After && s.Last <= t.last
}

// find takes a search that the trail covers.
func (t *Trail) find(s Search) (changes []Change, known bool) {
	found := changeSets.Get().(*changeSet)
	defer changeSets.Put(found)
	entries := *t.entries
	for i := range entries {
		if s.finds(&entries[i]) {
			found.add(entries[i].Change)
		}
	}
	return found.take(), s.After >= t.start
}
