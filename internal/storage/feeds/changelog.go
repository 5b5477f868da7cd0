package feeds

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

type changeEntry struct {
	Change
	position uint64
	repeated uint64 // the last position of the changes that it stands for
	back     int    // how many entries before it the same producer's last one is
}

// Nearly all samples are newer than every step that was computed before they came. A page of entries
// has its earliest time, so that a search passes over those at once.
const pageEntries = 64

// The newest pages can still change. Those before are packed, since a large shard has a million entries.
const recentPages = 1024

type page struct {
	entries  []changeEntry // nil once it is packed
	packed   []byte        // two bytes for each entry that say where it begins, and then the entries
	position uint64        // of its first entry
	first    int64
	floor    int64  // the earliest first of this page and all later ones
	clock    int64  // at its last entry
	repeated uint64 // the latest of this page and all earlier ones
}

func (p *page) pack() {
	if p.entries == nil {
		return
	}
	packed := make([]byte, 2*pageEntries, 18*pageEntries)
	for i, l := range p.entries {
		binary.LittleEndian.PutUint16(packed[2*i:], uint16(len(packed)))
		producer := int64(l.Producer) << 1
		if l.UnderPartials {
			producer++
		}
		for _, n := range [...]int64{producer, l.First - p.first, l.Last - l.First, int64(l.position - p.position), int64(l.repeated - l.position), int64(l.back)} {
			packed = binary.AppendUvarint(packed, uint64(n))
		}
	}
	p.packed = slices.Clone(packed)
	p.entries = nil
}

// entry returns one of a page's, if need be in some memory.
func (p *page) entry(i int, into *changeEntry) *changeEntry {
	if p.entries != nil {
		return &p.entries[i]
	}
	p.unpack(i, into)
	return into
}

func (p *page) unpack(i int, l *changeEntry) {
	rest := p.packed[binary.LittleEndian.Uint16(p.packed[2*i:]):]
	next := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest = rest[size:]
		return n
	}
	producer := next()
	l.Producer = int32(producer >> 1)
	l.UnderPartials = producer&1 == 1
	l.First = p.first + int64(next())
	l.Last = l.First + int64(next())
	l.position = p.position + next()
	l.repeated = l.position + next()
	l.back = int(next())
}

// A changeLog lists the changes for as long as the raw samples can be read as they were before them.
type changeLog struct {
	mu    sync.RWMutex
	pages []page
	start uint64 // it has every change after this position

	// Entries are numbered from 1.
	dropped int
	newest  []int // by producer
}

func (j *changeLog) addAll(list []changeEntry, clock int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, l := range list {
		j.add(l, clock)
	}
}

// add needs the lock.
func (j *changeLog) add(l changeEntry, clock int64) {
	if j.repeat(l, clock) {
		return
	}
	l.repeated = l.position
	if n := len(j.pages); n == 0 || len(j.pages[n-1].entries) == pageEntries {
		j.pages = append(j.pages, page{entries: make([]changeEntry, 0, pageEntries), position: l.position, first: batch.Forever, floor: batch.Forever})
		if n >= recentPages {
			j.pages[n-recentPages].pack()
		}
	}
	p := &j.pages[len(j.pages)-1]
	j.newest = append(j.newest, make([]int, max(0, int(l.Producer)+1-len(j.newest)))...)
	number := j.dropped + (len(j.pages)-1)*pageEntries + len(p.entries) + 1
	l.back = number - j.newest[l.Producer]
	j.newest[l.Producer] = number
	p.entries = append(p.entries, l)
	p.clock = clock
	p.repeated = l.position
	j.reachBack(len(j.pages)-1, l.First)
	for j.pages[0].clock < clock-rosterview.CutLife.Milliseconds() {
		j.start = j.pages[0].repeated
		j.pages[0], j.pages, j.dropped = page{}, j.pages[1:], j.dropped+pageEntries
	}
}

// reachBack notes that a page has a change from a time on.
func (j *changeLog) reachBack(page int, first int64) {
	j.pages[page].first = min(j.pages[page].first, first)
	for i := page; i >= 0 && j.pages[i].floor > first; i-- {
		j.pages[i].floor = first
	}
}

// These are in milliseconds. A producer's changes of samples that are older than backlogAge share an entry for mergeFor.
const backlogAge, mergeFor = 20_000, 1000

// repeat prolongs a producer's last entry, if that is recent and has the same change, as each piece of a scrape makes, or one of the same
// backlog. A search then finds it between any two positions in its time, which can only cost an evaluation.
func (j *changeLog) repeat(l changeEntry, clock int64) bool {
	const repeatedPages = recentPages / 4
	if int(l.Producer) >= len(j.newest) {
		return false
	}
	n := j.newest[l.Producer] - j.dropped - 1
	if n < 0 || n/pageEntries < len(j.pages)-repeatedPages {
		return false
	}
	p := &j.pages[n/pageEntries]
	last := &p.entries[n%pageEntries]
	isSameBacklog := max(l.Last, last.Last) < clock-backlogAge && clock < p.clock+mergeFor
	if last.Change != l.Change && !isSameBacklog {
		return false
	}
	last.include(l.Change)
	j.reachBack(n/pageEntries, l.First)
	last.repeated = l.position
	for i := n / pageEntries; i < len(j.pages) && j.pages[i].repeated < l.position; i++ {
		j.pages[i].repeated = l.position
	}
	return true
}

func (s Search) finds(l *changeEntry) bool {
	return l.First <= s.Through && s.After < l.repeated && l.position <= s.Last
}

// firstPage returns the first that can have an entry for the search. The caller holds the lock.
func (j *changeLog) firstPage(s Search) int {
	return sort.Search(len(j.pages), func(i int) bool { return j.pages[i].repeated > s.After })
}

// giveWay lets a record that waits be applied in the middle of a search. It returns how many pages that dropped.
func (j *changeLog) giveWay() (pages int) {
	before := j.dropped
	j.mu.RUnlock()
	j.mu.RLock()
	return (j.dropped - before) / pageEntries
}

// reaching yields the pages that can have an entry for the search. The caller holds the lock, which is let go now and then.
func (j *changeLog) reaching(s Search) iter.Seq[*page] {
	return func(yield func(*page) bool) {
		for i := j.firstPage(s); i < len(j.pages) && j.pages[i].floor <= s.Through; i++ {
			if p := &j.pages[i]; p.first <= s.Through && (p.position > s.Last || !yield(p)) {
				return
			}
			if i%32 == 31 {
				i = max(i-j.giveWay(), -1)
			}
		}
	}
}

// costs says how many entries all would look at, and about how many of would for each producer.
func (j *changeLog) costs(s Search) (all, each int, known bool) {
	j.mu.RLock()
	defer j.mu.RUnlock()
	for range j.reaching(s) {
		all += pageEntries
	}
	if all == 0 {
		return 0, 0, s.After >= j.start
	}
	return all, 1 + (len(j.pages)-j.firstPage(s))*pageEntries/len(j.newest), s.After >= j.start
}

// all returns the changes by producer. known is false if the change log does not go back so far.
func (j *changeLog) all(s Search) (changes []Change, known bool) {
	found := changeSets.Get().(*changeSet)
	defer changeSets.Put(found)
	var unpacked changeEntry
	j.mu.RLock()
	for p := range j.reaching(s) {
		for i := range cmp.Or(len(p.entries), pageEntries) {
			if l := p.entry(i, &unpacked); s.finds(l) {
				found.add(l.Change)
			}
		}
	}
	known = s.After >= j.start
	j.mu.RUnlock()
	return found.take(), known
}

// of is all for some producers, so that a depot's views need not read the backlog of another region.
func (j *changeLog) of(feeders []Feeder, s Search) (changes []Change, known bool) {
	var t Trail
	defer t.Drop()
	t.follow(j, feeders, s)
	return t.find(s)
}

// eachOf visits some producers' entries after a position. It returns the position after which it has all.
func (j *changeLog) eachOf(feeders []Feeder, after uint64, visit func(changeEntry)) (start uint64) {
	var unpacked changeEntry
	j.mu.RLock()
	defer j.mu.RUnlock()
	for i, f := range feeders {
		if i%32 == 31 {
			j.giveWay()
		}
		if int(f.Producer) >= len(j.newest) {
			continue
		}
		for n := j.newest[f.Producer] - j.dropped - 1; n >= 0; {
			l := j.pages[n/pageEntries].entry(n%pageEntries, &unpacked)
			if l.repeated <= after {
				break
			}
			visit(*l)
			n -= l.back
		}
	}
	return j.start
}
