package feeds

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"vouch/internal/roster/rosterview"
)

func TestBothWaysThroughTheChangeLogFindWhatAListHas(t *testing.T) {
	rng, j, found := rand.New(rand.NewPCG(1, 0)), new(changeLog), 0
	var list []changeEntry
	for i := range int64(20_000) {
		clock := i * 200
		first := clock - rng.Int64N(2000) - rng.Int64N(200)/199*rng.Int64N(600_000)
		list = append(list, changeEntry{Change: Change{rng.Int32N(40), rng.IntN(9) == 0, first, clock}, position: uint64(1 + i/3)})
		j.add(list[i], clock)
		if n := len(j.pages); n > 30 {
			j.pages[n-30].pack()
		}
		if i%10 != 0 {
			continue
		}
		from := list[max(0, i-rng.Int64N(6000))]
		s := Search{from.position, from.position + rng.Uint64N(2500), from.Last - rng.Int64N(60_000)}
		var feeders []Feeder
		for index := rng.Int32N(9); index < 45; index += 1 + rng.Int32N(9) {
			feeders = append(feeders, Feeder{Producer: index})
		}
		merged := map[int32]Change{}
		for _, l := range list {
			if l.First <= s.Through && s.After < l.position && l.position <= s.Last {
				c := cmp.Or(merged[l.Producer], l.Change)
				merged[l.Producer] = Change{l.Producer, c.UnderPartials || l.UnderPartials, min(c.First, l.First), max(c.Last, l.Last)}
			}
		}
		want := slices.SortedFunc(maps.Values(merged), func(a, b Change) int { return cmp.Compare(a.Producer, b.Producer) })
		if got, known := j.all(s); known && !slices.Equal(got, want) || !known && from.Last > clock-800_000 {
			t.Fatalf("%+v: %v (known: %t), want %v", s, got, known, want)
		}
		want = slices.DeleteFunc(want, func(c Change) bool { _, feeds := find(feeders, c.Producer); return !feeds })
		if got, known := j.of(feeders, s); known && !slices.Equal(got, want) {
			t.Fatalf("%+v of some: %v, want %v", s, got, want)
		}
		var trail Trail
		trail.follow(j, feeders, Search{s.After - rng.Uint64N(s.After), s.Last + rng.Uint64N(99), 0})
		if got, known := trail.find(s); !trail.covers(s) || known != (s.After >= j.start) || known && !slices.Equal(got, want) {
			t.Fatalf("%+v on a wider trail: %v (known: %t), want %v", s, got, known, want)
		}
		if trail.covers(Search{After: trail.after - 1, Last: s.Last}) || trail.covers(Search{After: s.After, Last: trail.last + 1}) {
			t.Fatalf("%+v covers more than it has", trail)
		}
		trail.Drop()
		found += len(want)
	}
	if found == 0 || j.dropped == 0 {
		t.Errorf("%d changes were found, and %d lines dropped", found, j.dropped)
	}
}

func TestABacklogTakesAnEntryASecondAndNoSearchMissesAPiece(t *testing.T) {
	const hosts, seconds, began = 100, 20, 3600_000
	rng, j := rand.New(rand.NewPCG(2, 0)), new(changeLog)
	var list []changeEntry
	for i := range int64(seconds * 10_000) {
		at := 2*i + rng.Int64N(100_000) // Its queues are not in step.
		list = append(list, changeEntry{Change: Change{rng.Int32N(hosts), rng.IntN(999) == 0, at, at}, position: uint64(1 + i/50)})
		j.add(list[i], began+i/10)
	}
	if entries := len(j.pages) * pageEntries; entries > 2*hosts*seconds || entries < hosts*seconds/3 {
		t.Errorf("%d pieces have %d entries", len(list), entries)
	}
	for range 2000 {
		l := list[rng.IntN(len(list))]
		s := Search{l.position - 1, l.position + rng.Uint64N(3), l.First}
		all, _ := j.all(s)
		some, _ := j.of([]Feeder{{Producer: l.Producer}}, s)
		for _, found := range [][]Change{all, some} {
			c, ok := Changes{list: found}.of(l.Producer)
			wider := c
			wider.include(l.Change)
			if !ok || wider != c {
				t.Fatalf("%+v finds %+v, which lacks %+v", s, c, l)
			}
		}
	}
}

func TestASearchThatGivesWayMissesNothingOrSaysSo(t *testing.T) {
	const entries, first, last = 20_000, 12_000, 19_000
	j := new(changeLog)
	add := func(i int64) {
		j.addAll([]changeEntry{{Change: Change{Producer: int32(i), First: i, Last: i}, position: uint64(i)}}, i*rosterview.CutLife.Milliseconds()/entries)
	}
	var feeders []Feeder
	for i := range int64(entries) {
		add(i)
		feeders = append(feeders, Feeder{Producer: int32(i)})
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for i := range int64(entries) {
			add(entries + i)
		}
	})
	s := Search{After: first, Last: last, Through: entries}
	for known := true; known; {
		var found []Change
		if found, known = j.all(s); known && len(found) != last-first {
			t.Fatalf("%d changes in all, want %d", len(found), last-first)
		}
		if found, known = j.of(feeders, s); known && len(found) != last-first {
			t.Fatalf("%d changes by producer, want %d", len(found), last-first)
		}
	}
}

// A view of 30 of a shard's 5,000 producers is read while repairs are four minutes behind, so that it has 16 steps to search for.
func BenchmarkChangesOfAViewThatIsBehind(b *testing.B) {
	const producers, interval, step, behind = 5000, 6000, 15_000, 240_000
	f := new(Feeds)
	for i := range int64(producers * behind / interval) {
		clock := i * interval / producers
		sampled := clock
		if i%8 == 0 {
			sampled -= 120_000
		}
		f.changeLog.add(changeEntry{Change: Change{Producer: int32(i % producers), First: sampled, Last: sampled}, position: uint64(1 + clock)}, clock)
	}
	var feeders []Feeder
	for i := range int32(30) {
		feeders = append(feeders, Feeder{Producer: i * 163})
	}
	for b.Loop() {
		var trail Trail
		for t := int64(0); t < behind; t += step {
			f.ChangesOf(Search{After: uint64(t + interval), Last: behind, Through: t}, func() []Feeder { return feeders }, &trail)
		}
		trail.Drop()
	}
}
