package tables

import (
	"math/bits"
	"sort"
	"sync"

	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// A change says that a producer added samples from one time to another.
type change struct {
	producer int32
	// underPartials means that its collector may already have sent partials for steps that read them.
	underPartials bool
	first, last   int64
}

type line struct {
	change
	position uint64
}

// Nearly all samples are newer than every step that was computed before they came. A page of lines
// has its earliest time, so that a search passes over those at once.
const pageLines = 64

type page struct {
	lines []line
	first int64
	clock int64 // at its last line
}

// A journal lists the changes for as long as the raw samples can be read as they were before them.
type journal struct {
	mu    sync.RWMutex
	pages []page
	start uint64 // it has every change after this position
}

func (j *journal) add(l line, clock int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if n := len(j.pages); n == 0 || len(j.pages[n-1].lines) == pageLines {
		j.pages = append(j.pages, page{lines: make([]line, 0, pageLines), first: batch.Forever})
	}
	p := &j.pages[len(j.pages)-1]
	p.lines, p.first, p.clock = append(p.lines, l), min(p.first, l.first), clock
	for j.pages[0].clock < clock-roster.CutLife.Milliseconds() {
		j.start = j.pages[0].lines[pageLines-1].position
		j.pages[0], j.pages = page{}, j.pages[1:]
	}
}

// between returns, by producer, the changes between two positions that reach back to a time. known is
// false if the journal does not go back so far.
func (j *journal) between(a, b uint64, through int64) (changes []change, known bool) {
	if a == b {
		return nil, true
	}
	after, last := min(a, b), max(a, b)
	found := tallies.Get().(*tally)
	defer tallies.Put(found)
	j.mu.RLock()
	known = after >= j.start
	first := sort.Search(len(j.pages), func(i int) bool { return j.pages[i].lines[len(j.pages[i].lines)-1].position > after })
	for i := first; i < len(j.pages) && j.pages[i].lines[0].position <= last; i++ {
		if j.pages[i].first > through {
			continue
		}
		for _, l := range j.pages[i].lines {
			if l.first <= through && after < l.position && l.position <= last {
				found.add(l.change)
			}
		}
	}
	j.mu.RUnlock()
	return found.take(), known
}

// A tally merges changes by producer. A returning backlog is thousands of lines from hundreds of producers,
// and every read meets them, so it must not sort.
type tally struct {
	seen    []uint64 // a bit for each producer
	changes []change // by producer, where that is set
	count   int
}

var tallies = sync.Pool{New: func() any { return new(tally) }}

func (t *tally) add(c change) {
	word, bit := int(c.producer/64), uint64(1)<<(c.producer%64)
	for word >= len(t.seen) {
		t.seen, t.changes = append(t.seen, 0), append(t.changes, make([]change, 64)...)
	}
	m := &t.changes[c.producer]
	if t.seen[word]&bit == 0 {
		t.seen[word], *m, t.count = t.seen[word]|bit, c, t.count+1
	} else {
		m.first, m.last, m.underPartials = min(m.first, c.first), max(m.last, c.last), m.underPartials || c.underPartials
	}
}

// take returns the changes in order, and empties the tally.
func (t *tally) take() []change {
	if t.count == 0 {
		return nil
	}
	merged := make([]change, 0, t.count)
	for word, set := range t.seen {
		for ; set != 0; set &= set - 1 {
			merged = append(merged, t.changes[64*word+bits.TrailingZeros64(set)])
		}
	}
	clear(t.seen)
	t.count = 0
	return merged
}
