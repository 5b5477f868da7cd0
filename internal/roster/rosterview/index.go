package rosterview

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/memory"
)

// A look at a producer's catalog takes several cache misses, and most selectors match a few producers in a thousand. So each producer
// has a Bloom filter of the label pairs in its series. The filters lie crosswise: one word has the same bit of 64 producers, and
// a few ANDs rule out nearly all who do not match. That takes 512 bytes for each producer, whatever its series and the selectors are.
// See journal/decisions/completeness/matching-producers.md.

const (
	// commonBits are for the pairs that all of a producer's series have, and ownBits for the others.
	commonBits, ownBits = 1024, 3008
	// mostNames is how many label names the index knows to be common. With others it only finds more candidates.
	mostNames = 62
	// mostValues bounds the alternatives of a matcher that are looked up.
	mostValues = 256
)

// An index finds the producers that a selector may match, at the newest position. The view's lock guards it.
type index struct {
	blocks []*indexBlock
	names  map[string]int // their places in indexBlock.shares
}

// An indexBlock has a bit in each word for each of 64 producers.
type indexBlock struct {
	unlisted uint64                // it has series that its catalog lacks, which may have any pair
	shares   [mostNames + 1]uint64 // all its series have one value of that label. The last is empty
	common   [commonBits]uint64
	own      [ownBits]uint64
}

// A pairHash stands for a label's name and value.
type pairHash uint64

var pairSeed = maphash.MakeSeed()

func hashPair(name, value string) pairHash {
	return pairHash(maphash.Comparable(pairSeed, labels.Label{Name: name, Value: value}))
}

// bitsAmong returns the three that the pair has in a filter of some size.
func (h pairHash) bitsAmong(size pairHash) [3]uint16 {
	const width, mask = 21, 1<<21 - 1
	return [3]uint16{uint16(h & mask * size >> width), uint16(h >> width & mask * size >> width), uint16(h >> (2 * width) & mask * size >> width)}
}

// A search is some selectors as the index looks for them. It is made for each use, as there are too many selectors to keep theirs.
type search []alternative

// An alternative is one value that a matcher allows. Those of a matcher come together, and so do the matchers of a selector.
type alternative struct {
	common, own  [3]uint16 // its bits
	shares       uint8     // the label's place in indexBlock.shares, or mostNames
	endsMatcher  bool
	endsSelector bool // it stands for no value
}

// appendSearch takes the matchers that list their values, unless a series without the label would pass. The caller holds the lock.
func (x *index) appendSearch(s search, selectors []Selector) search {
	for i := range selectors {
		for _, m := range selectors[i].matchers {
			var values []string
			switch m.Type {
			case labels.MatchEqual:
				values = []string{m.Value}
			case labels.MatchRegexp:
				values = m.SetMatches()
			}
			if len(values) > mostValues || slices.Contains(values, "") {
				continue
			}
			place, known := x.names[m.Name]
			if !known {
				place = mostNames
			}
			for n, value := range values {
				pair := hashPair(m.Name, value)
				s = append(s, alternative{common: pair.bitsAmong(commonBits), own: pair.bitsAmong(ownBits), shares: uint8(place), endsMatcher: n == len(values)-1})
			}
		}
		s = append(s, alternative{endsSelector: true})
	}
	return s
}

// mayMatch returns those among some producers of the block that any of the selectors may match.
func (b *indexBlock) mayMatch(s search, among uint64) (found uint64) {
	left, allowed := among, uint64(0)
	for i := range s {
		switch v := &s[i]; {
		case v.endsSelector:
			found |= left
			left = among &^ found
		case left != 0:
			allowed |= b.common[v.common[0]] & b.common[v.common[1]] & b.common[v.common[2]]
			if varies := left &^ b.shares[v.shares]; varies != 0 {
				allowed |= varies & (b.unlisted | b.own[v.own[0]]&b.own[v.own[1]]&b.own[v.own[2]])
			}
			if v.endsMatcher {
				left, allowed = left&allowed, 0
			}
		}
	}
	return found
}

// candidates returns, in order, producers among which are all that the selectors can match. The caller holds the lock.
func (r *View) candidates(selectors []Selector) (found []int32) {
	s := r.index.appendSearch(make(search, 0, 16), selectors)
	for i, block := range r.index.blocks {
		published := uint64(1)<<min(64, len(r.published)-64*i) - 1
		for some := block.mayMatch(s, published); some != 0; some &= some - 1 {
			found = append(found, int32(64*i+bits.TrailingZeros64(some)))
		}
	}
	return found
}

// isCandidate reports whether a search finds a producer.
func (x *index) isCandidate(s search, producer int32) bool {
	return x.blocks[producer/64].mayMatch(s, 1<<(producer%64)) != 0
}

// A posting is what a new catalog changes in the index. It is worked out before readers are locked out.
type posting struct {
	unlisted bool
	common   []labels.Label
	afresh   bool // the producer's own pairs so far are void
	own      [ownBits / 64]uint64
}

// postingOf takes the producer's last catalog, which may be nil. Unless series were forgotten or common labels changed, it looks only at new series.
func postingOf(old, c *Catalog) *posting {
	p := &posting{unlisted: c.hasUnlisted(), afresh: !c.extends(old)}
	var shared labels.Labels // Under churn most producers have no series left, and no selector can match those.
	if c.names.Len() > 0 {
		shared = c.Common
	} else if p.unlisted {
		shared = c.absences[slices.IndexFunc(c.absences, (*Absence).HasUnlisted)].Unlisted.Common()
	}
	shared.Range(func(l labels.Label) {
		if c.shared(l.Name) == l.Value {
			p.common = append(p.common, l)
		}
	})
	shapes := c.names.Shapes()
	if !p.afresh {
		shapes = shapes[old.names.Len():]
	}
	for _, shape := range shapes {
		shape.Range(func(l labels.Label) {
			for _, at := range hashPair(l.Name, l.Value).bitsAmong(ownBits) {
				p.own[at/64] |= 1 << (at % 64)
			}
		})
	}
	return p
}

// post comes for each producer when it is new, and whenever other selectors may match it. The caller holds the lock.
func (x *index) post(producer int, p *posting) {
	if producer/64 == len(x.blocks) {
		x.blocks = append(x.blocks, new(indexBlock))
		memory.ChargeWhileAlive(x.blocks[producer/64], int64(unsafe.Sizeof(indexBlock{})))
	}
	b, self := x.blocks[producer/64], uint64(1)<<(producer%64)
	leave := func(words []uint64) {
		for i := range words {
			words[i] &^= self
		}
	}
	b.unlisted = b.unlisted&^self | self*uint64(bit(p.unlisted))
	leave(b.shares[:])
	leave(b.common[:])
	for _, l := range p.common {
		for _, at := range hashPair(l.Name, l.Value).bitsAmong(commonBits) {
			b.common[at] |= self
		}
		if place, known := x.placeOf(l.Name); known {
			b.shares[place] |= self
		}
	}
	if p.afresh {
		leave(b.own[:])
	}
	for i, word := range p.own {
		for ; word != 0; word &= word - 1 {
			b.own[64*i+bits.TrailingZeros64(word)] |= self
		}
	}
}

// placeOf gives a name one, while there are any.
func (x *index) placeOf(name string) (place int, known bool) {
	if place, known = x.names[name]; known || len(x.names) == mostNames {
		return place, known
	} else if x.names == nil {
		x.names = map[string]int{}
	}
	place = len(x.names)
	x.names[strings.Clone(name)] = place
	return place, true
}
