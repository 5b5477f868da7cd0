package store

import (
	"hash/maphash"
	"slices"

	"vouch/internal/wire/batch"
)

// A gain follows some of a shard's late producers, to tell whether their backlog shrinks. An upload of history, or a drain that
// will soon be over, must cost readers nothing however busy it keeps the cores. It is for one goroutine.
type gain struct {
	followed map[uint64]lastAdvance // by the hashes of their names

	began          int64 // the count of the next two
	advanced, took int64 // by their samples' times, and by the cluster's
	slowUntil      int64
}

// A lastAdvance is a producer's newest sample, and when that was written.
type lastAdvance struct{ newest, at int64 }

// These are in milliseconds, but for the first two.
const (
	mostFollowed = 64
	// leastPace is how many times faster than it was made a backlog must come. It is then over in no more time than the fault took.
	leastPace  = 2
	countEvery = 2000
	// slowFor outlasts the quick pace that rations bring about, or they would end themselves.
	slowFor = 30_000
	// followedFor is the pause after which a producer's next late sample is of another backlog.
	followedFor = 60_000
)

var gainSeed = maphash.MakeSeed()

// note takes a late batch, which was written at a time of the cluster's.
func (g *gain) note(b *batch.Batch, written int64) {
	if written >= g.began+countEvery {
		g.count(written)
	}
	key := maphash.String(gainSeed, b.Producer)
	last, isFollowed := g.followed[key]
	if !isFollowed && len(g.followed) >= mostFollowed {
		return
	}
	newest := slices.Max(b.Samples.Times)
	if isFollowed && newest <= last.newest {
		return
	} else if isFollowed {
		g.advanced += newest - last.newest
		g.took += written - last.at
	}
	g.followed[key] = lastAdvance{newest, written}
}

func (g *gain) count(now int64) {
	if g.advanced < leastPace*g.took {
		g.slowUntil = g.began + countEvery + slowFor
	}
	g.began, g.advanced, g.took = now, 0, 0
	if g.followed == nil {
		g.followed = map[uint64]lastAdvance{}
	}
	for key, last := range g.followed {
		if now > last.at+followedFor {
			delete(g.followed, key)
		}
	}
}

// isSlow reports whether the backlog has lately come at less than leastPace.
func (g *gain) isSlow(now int64) bool { return now < g.slowUntil }
