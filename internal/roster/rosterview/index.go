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
	mostNames = 63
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
	unlisted uint64            // it has series that its catalog lacks, which may have any pair
	shares   [mostNames]uint64 // all its series have one value of that label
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
func (h pairHash) bitsAmong(size uint64) [3]uint64 {
	const width, mask = 21, 1<<21 - 1
	return [3]uint64{uint64(h) & mask * size >> width, uint64(h) >> width & mask * size >> width, uint64(h) >> (2 * width) & mask * size >> width}
}

// holders returns the producers whose filters have the pair.
func (h pairHash) holders(filters []uint64) uint64 {
	at := h.bitsAmong(uint64(len(filters)))
	return filters[at[0]] & filters[at[1]] & filters[at[2]]
}

// A term says that a selected series has one of some values of a label.
type term struct {
	name   string
	values []pairHash
}

func termsOf(matchers []*labels.Matcher) (terms []term) {
	for _, m := range matchers {
		var values []string
		switch m.Type {
		case labels.MatchEqual:
			values = []string{m.Value}
		case labels.MatchRegexp:
			values = m.SetMatches()
		}
		if len(values) == 0 || len(values) > mostValues || slices.Contains(values, "") {
			continue
		}
		t := term{m.Name, make([]pairHash, len(values))}
		for i, value := range values {
			t.values[i] = hashPair(m.Name, value)
		}
		terms = append(terms, t)
	}
	return terms
}

// mayMatch returns those among some producers of a block that any of the selectors may match.
func (x *index) mayMatch(selectors []Selector, block int, among uint64) (found uint64) {
	b := x.blocks[block]
	for i := range selectors {
		left := among &^ found
		for n := 0; n < len(selectors[i].terms) && left != 0; n++ {
			t := &selectors[i].terms[n]
			common, own := uint64(0), b.unlisted
			for _, pair := range t.values {
				common |= pair.holders(b.common[:])
				own |= pair.holders(b.own[:])
			}
			if own&^common&left != 0 {
				if place, known := x.names[t.name]; known {
					own &^= b.shares[place]
				}
			}
			left &= common | own
		}
		found |= left
	}
	return found
}

// candidates returns, in order, producers among which are all that the selectors can match. The caller holds the lock.
func (r *View) candidates(selectors []Selector) (found []int32) {
	for block := range r.index.blocks {
		published := uint64(1)<<min(64, len(r.published)-64*block) - 1
		for some := r.index.mayMatch(selectors, block, published); some != 0; some &= some - 1 {
			found = append(found, int32(64*block+bits.TrailingZeros64(some)))
		}
	}
	return found
}

// isCandidate reports whether candidates would have a producer.
func (r *View) isCandidate(selectors []Selector, producer int32) bool {
	return r.index.mayMatch(selectors, int(producer/64), 1<<(producer%64)) != 0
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
