package receive

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"

	"vouch/internal/wire/batch"
)

// A piece is one producer's part of a push, from one replica and stream. It becomes one batch.
//
// A Prometheus deals each scrape's series over its queues by their hashes, and fills each request with whichever targets come next.
// So its requests never repeat, but their pieces do. A piece is recognized by its fingerprint, and its labels are read only if it is new.
type piece struct {
	pieceKey
	sender      string // the value of its replica label
	series      []series
	fingerprint uint64   // of the series' hashes, in order
	borrows     bool     // series is in the room of the push's runs, and
	spare       []series // this is its own memory
	guessed     bool     // some of its series were skimmed, and may be others' or no series at all

	digest        batch.Digest // of its series list, or zero if that is not known
	unlabelled    int          // how many of its series came by a known shape of OTLP, and so have no labels
	describeAgain bool         // it is known, and due to repeat its metadata
	described     bool

	metadata []batch.Metadata // that came apart from any series
	turns    []batch.Turn     // of the ups that its team may not write

	exemplars     []batch.Exemplar
	exemplarBytes int
}

func (g *piece) isKnown() bool { return g.digest != batch.Digest{} }

// borrow spares a copy to memory that has mostly left the processor's caches since the last push. The piece must have no series.
func (g *piece) borrow(all []series) {
	g.spare, g.series, g.borrows = g.room(), slices.Clip(all), true
}

// room returns the piece's own memory for series, emptied.
func (g *piece) room() []series {
	if g.borrows {
		return g.spare
	}
	return g.series[:0]
}

// ownSeries returns its series, to be appended to.
func (g *piece) ownSeries() []series {
	if g.borrows {
		g.series, g.borrows = append(g.spare, g.series...), false
	}
	return g.series
}

type pieceKey struct {
	producer string
	replica  batch.HAReplica
	stream   batch.Stream
}

func (k pieceKey) inAnyStream() pieceKey { return pieceKey{producer: k.producer, replica: k.replica} }

// A series is one entry of a push.
type series struct {
	wire     []byte // what the push's dialect needs to give its labels
	hash     uint64 // of its labels, scope and metadata
	from, to int32  // in the push's columns
	about    int32  // the dialect's own number for its scope and metadata

	// Prometheus repeats a series for each of its samples. The first entry then leads a chain of the others, by their places in the piece.
	next, last int32 // 0 if there is none
	skipped    bool  // it is in another's chain, or is refused
}

// A dialect is how a protocol gives what is needed only of a new piece.
type dialect interface {
	// labelsOf returns them in the wire form of remote write 1.0, unchecked. They are valid until the next call.
	labelsOf(*series) []byte
	// scopeOf returns the value of batch.ScopeLabel, or "".
	scopeOf(*series) string
	// metadataOf returns the zero value if the series came without.
	metadataOf(*series) batch.Metadata
}

// The seeds keep senders from choosing labels whose fingerprints collide.
var (
	seed     = maphash.MakeSeed()
	foldSeed = rand.Uint64()
)

// fold extends the hash of a list by an item's, which must have been made with seed.
func fold(list, item uint64) uint64 {
	high, low := bits.Mul64(list^foldSeed, item)
	return high ^ low
}

// chainRepeats leaves one of the entries that are written alike, and reports whether there were such. It fills firsts, which must be empty.
func (g *piece) chainRepeats(firsts map[uint64]int32) (found bool) {
	g.fingerprint = 0
	for i := range g.series {
		if hash := g.series[i].hash; g.chainIfRepeat(int32(i), hash, firsts) {
			found = true
		} else {
			g.fingerprint = fold(g.fingerprint, hash)
		}
	}
	return found
}

// chainIfRepeat puts an entry, and its own chain, behind the first that had the same key.
func (g *piece) chainIfRepeat(i int32, key uint64, firsts map[uint64]int32) bool {
	first, isRepeat := firsts[key]
	if !isRepeat {
		firsts[key] = i
		return false
	}
	g.series[g.endOfChain(first)].next = i
	g.series[first].last = g.endOfChain(i)
	g.series[i].skipped = true
	return true
}

// nextInChain returns nil at the end.
func (g *piece) nextInChain(s *series) *series {
	if s.next == 0 {
		return nil
	}
	return &g.series[s.next]
}

func (g *piece) endOfChain(first int32) int32 { return max(first, g.series[first].last) }

// emptied returns a map to use again. Clearing takes time by the most that a map has held, so one large piece would slow all after it.
func emptied[K comparable, V any](m map[K]V) map[K]V {
	if m == nil || len(m) > 1024 {
		return map[K]V{}
	}
	clear(m)
	return m
}
