package via

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

const (
	// life is about how long a Prometheus keeps what it could not send.
	life = 2 * 3600_000
	// maxTurns bounds a feed, of which the newest recentTurns are always kept.
	maxTurns, recentTurns = 24, 6
	// mostFolded bounds those that one turn stands for, so that a slow drift leaves none far from its place.
	mostFolded = 1024
	// maxFeeds bounds a shard's. The stalest go.
	maxFeeds = 1 << 15
)

// A feed is some turns of one target, in order. It has the first and the last of each run of one outcome.
// Those in between are folded into the next if they keep a schedule, so that a late marker can still be told of its own.
type feed []batch.Turn

// Feeds are the targets of one shard that may have other producers' series: those that state more samples than they
// have, and those that have failed lately. The zero value is ready, and safe for concurrent use.
type Feeds struct {
	mu    sync.RWMutex
	feeds map[uint64]feed
	// byPhase lists at least the targets that have a turn at each millisecond of the second. A scraper keeps each target to one.
	byPhase map[int64][]uint64
}

func phaseOf(at int64) int64 { return at % 1000 }

// file lists a turn's target under its phase, unless one of some other turns has done so.
func (f *Feeds) file(t batch.Turn, filed feed) {
	phase := phaseOf(t.At)
	if !slices.ContainsFunc(filed, func(other batch.Turn) bool { return phaseOf(other.At) == phase }) {
		f.byPhase[phase] = append(f.byPhase[phase], t.Target)
	}
}

// refile leaves out the turns that have been dropped.
func (f *Feeds) refile() {
	clear(f.byPhase)
	for _, turns := range f.feeds {
		for i, t := range turns {
			f.file(t, turns[:i])
		}
	}
}

// Add takes turns in any order.
func (f *Feeds) Add(turns []batch.Turn) {
	if len(turns) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.feeds == nil {
		f.feeds = map[uint64]feed{}
		f.byPhase = map[int64][]uint64{}
	}
	for _, t := range turns {
		known := f.feeds[t.Target]
		f.file(t, known)
		f.feeds[t.Target] = known.with(t)
	}
	if len(f.feeds) > maxFeeds {
		f.dropStalest()
	}
}

func (f feed) search(at int64) (int, bool) {
	return slices.BinarySearchFunc(f, at, func(t batch.Turn, at int64) int { return cmp.Compare(t.At, at) })
}

func (f feed) last() batch.Turn { return f[len(f)-1] }

func (f feed) with(t batch.Turn) feed {
	i, known := f.search(t.At)
	switch {
	case known:
		f[i].Binds = f[i].Binds || t.Binds
		if t.Between > f[i].Between && t.Outcome == f[i].Outcome {
			f[i].Since, f[i].Between = t.Since, t.Between
		}
		return f
	case i < len(f) && t.Between == 0 && t.Outcome == f[i].Outcome && standsFor(f[i], t.At):
		return f
	}
	f = slices.Insert(f, i, t)
	if len(f) <= maxTurns {
		return f
	}
	least := 0 // the turn that is missed least
	for i := 1; i < len(f)-recentTurns; i++ {
		if f[i-1].Outcome != f[i].Outcome || f[i].Outcome != f[i+1].Outcome {
			continue
		}
		if f.fold(i) {
			return slices.Delete(f, i, i+1)
		}
		least = cmp.Or(least, i)
	}
	return slices.Delete(f, least, least+1)
}

// fold has the next turn stand for one too, and reports true, if no scrape around that one is missing or out of step.
func (f feed) fold(i int) bool {
	both := f[i+1]
	both.Since = cmp.Or(f[i].Since, f[i-1].At)
	both.Between += f[i].Between + 1
	step := stepOf(both)
	for n := max(i-1, 1); n <= i+2; n++ {
		gap := f[n].At - f[n-1].At
		if f[n].Between > 0 {
			gap = stepOf(f[n])
		}
		if own := n == i || n == i+1; own && max(gap-step, step-gap) > absence.Jitter(step) || gap < step*2/3 {
			return false
		}
	}
	if !standsFor(both, f[i].At) || both.Between > mostFolded {
		return false
	}
	f[i+1] = both
	return true
}

func stepOf(t batch.Turn) int64 { return (t.At - t.Since) / int64(t.Between+1) }

// nearest counts the steps up to the scrape that is nearest to a time, among those that a turn stands for.
func nearest(t batch.Turn, at int64) int64 {
	return ((at-t.Since)*int64(t.Between+1) + (t.At-t.Since)/2) / (t.At - t.Since)
}

func timeOf(t batch.Turn, n int64) int64 { return t.Since + n*(t.At-t.Since)/int64(t.Between+1) }

func reaches(t batch.Turn, at int64) bool { return t.Between > 0 && t.Since < at && at < t.At }

// standsFor reports whether a scrape that is folded into a turn may have had just some time.
func standsFor(t batch.Turn, at int64) bool {
	if !reaches(t, at) {
		return false
	}
	n := nearest(t, at)
	off := at - timeOf(t, n)
	return 0 < n && n <= int64(t.Between) && max(off, -off) <= absence.Jitter(stepOf(t))
}

// unfolded returns the feed with those of its folded turns that are next to a marker.
func (f feed) unfolded(marker int64) feed {
	i, _ := f.search(marker)
	if i == len(f) || !reaches(f[i], marker) {
		return f
	}
	t := f[i]
	if standsFor(t, marker) {
		return slices.Concat(f[:i], feed{{Target: t.Target, At: marker, Outcome: t.Outcome}}, f[i:])
	}
	var near feed
	for n := max(nearest(t, marker)-2, 1); n <= min(nearest(t, marker)+1, int64(t.Between)); n++ {
		if at := timeOf(t, n); i == 0 || at > f[i-1].At {
			near = append(near, batch.Turn{Target: t.Target, At: at, Outcome: t.Outcome})
		}
	}
	return slices.Concat(f[:i], near, f[i:])
}

func (f *Feeds) dropStalest() {
	byAge := slices.SortedFunc(maps.Values(f.feeds), func(a, b feed) int { return cmp.Compare(a.last().At, b.last().At) })
	for _, stale := range byAge[:len(byAge)-maxFeeds*3/4] {
		delete(f.feeds, stale[0].Target)
	}
	f.refile()
}

// Expire drops the feeds that no stale marker can be on its way for.
func (f *Feeds) Expire(now int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.feeds, func(_ uint64, turns feed) bool {
		return turns.last().At < now-life && turns.last().Outcome != batch.ScrapeFailed
	})
	f.refile()
}

// All returns the turns from which Add makes the same feeds, in a fixed order.
func (f *Feeds) All() (turns []batch.Turn) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, target := range slices.Sorted(maps.Keys(f.feeds)) {
		turns = append(turns, f.feeds[target]...)
	}
	return turns
}

// around returns the turns that decide what a stale marker means: two before it, and each change of outcome until a scrape has succeeded.
func (f feed) around(marker int64) (turns []batch.Turn) {
	i, exact := f.search(marker)
	if exact && f[i].Outcome == batch.ScrapeOK {
		return append(turns, f[i])
	}
	turns = append(turns, f[max(i-2, 0):i]...)
	for n := i; n < len(f); n++ {
		if n == i || f[n].Outcome != f[n-1].Outcome {
			turns = append(turns, f[n])
		}
		if f[n].Outcome == batch.ScrapeOK {
			break
		}
	}
	return turns
}
