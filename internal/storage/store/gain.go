package store

import (
	"hash/maphash"
	"maps"
	"slices"

	"vouch/internal/wire/batch"
)

// A gain follows a shard's late producers, to tell whether their backlog shrinks. An upload of history, or a drain that
// will soon be over, must cost readers nothing however busy it keeps the cores. It is for one goroutine.
type gain struct {
	followed map[uint64]lastAdvance // by the hashes of their names

	began          int64 // the count of the next five
	batches        int
	advanced, took int64 // by their samples' times, and by the cluster's
	advances, lag  int64 // in all

	wellAt     int64 // when there last was no backlog, or a quick one
	slowUntil  int64
	shortUntil int64
}

// A lastAdvance is a producer's newest sample, and when that was written.
type lastAdvance struct{ newest, at int64 }

const (
	mostFollowed = 4096
	// leastPace is how many times faster than it was made a backlog must come. It is then over in no more time than the fault took.
	leastPace = 2
	// One that comes at amplePace can do without what readers have given up, though it was slow before.
	amplePace = 2 * leastPace
)

// These are in milliseconds.
const (
	countEvery = 2000
	// slowAfter is what a usual scrape takes at that pace. A backlog that has not shown it by then is slow, however little has come.
	slowAfter = 15_000 / leastPace
	// slowFor outlasts the quick pace that rations bring about, or they would end themselves.
	slowFor = 30_000
	// A backlog is short if it reaches back no further than longestShort. With all the cores it would be over in under a minute.
	longestShort = 4 * 60_000
	// followedFor is the pause after which the next late sample is of another backlog.
	followedFor = 60_000
)

var gainSeed = maphash.MakeSeed()

// note takes a late batch, which was written at a time of the cluster's.
func (g *gain) note(b *batch.Batch, written int64) {
	if written >= g.began+countEvery {
		g.count(written)
	}
	g.batches++
	key, newest := maphash.String(gainSeed, b.Producer), slices.Max(b.Samples.Times)
	switch last, isFollowed := g.followed[key]; {
	case isFollowed && newest > last.newest:
		g.advanced += newest - last.newest
		g.took += written - last.at
		g.advances++
		g.lag += written - newest
	case isFollowed, len(g.followed) >= mostFollowed:
		return
	}
	g.followed[key] = lastAdvance{newest, written}
}

func (g *gain) count(now int64) {
	isBacklog := g.batches > mostStragglers && now < g.began+slowFor
	if isQuick := g.advanced > 0 && g.advanced >= leastPace*g.took; isQuick || !isBacklog {
		g.wellAt = now
		if isQuick && g.advanced >= amplePace*g.took {
			g.slowUntil = 0
		}
	} else if now >= g.wellAt+slowAfter {
		g.slowUntil = now + slowFor
	}
	if shrinks := g.advanced > 0 && 2*g.advanced >= 3*g.took; isBacklog && shrinks && g.lag <= g.advances*longestShort {
		g.shortUntil = now + slowAfter
	}
	g.began, g.batches, g.advanced, g.took, g.advances, g.lag = now, 0, 0, 0, 0, 0
	maps.DeleteFunc(g.followed, func(_ uint64, last lastAdvance) bool { return now > last.at+followedFor })
	if len(g.followed) == 0 {
		g.followed = map[uint64]lastAdvance{}
	}
}

// isSlow reports whether the backlog has lately come at less than leastPace.
func (g *gain) isSlow(now int64) bool { return now < g.slowUntil }

// isShort reports whether it is that, and has lately come half as fast again as it was made. Senders that are always late do not.
func (g *gain) isShort(now int64) bool { return now < g.shortUntil }
