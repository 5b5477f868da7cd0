// Package sublist finds a new list of series in the lists that its shard already has, so that a gateway need not send the labels.
//
// A queue of a Prometheus has the same series of a target at each scrape, in the same order. But its requests end wherever they are
// full, and series come and go:
//
//	first scrape    a b c d | e f g h      two lists, with all their labels
//	second scrape   a b | c d e X g h      the first two of one; the rest of that, one of the other, X with its labels, and two more
//
// Series are known only by the hashes of their labels. Nothing here is needed for a right result but those: a shard that
// lacks a list says so, and is then sent the labels.
package sublist

import (
	"maps"
	"slices"
	"sync"

	"vouch/internal/wire/batch"
)

const (
	// maxSeries is 40,000 hosts' from a pair of 16 queues. Each takes about 10 bytes.
	maxSeries = 36_000_000
	// listOverhead is what a list counts for besides its series.
	listOverhead = 12
	// maxLists is as many as a shard keeps for one producer.
	maxLists = 512
)

// A Library has the lists that shards have saved. The zero value is ready, and safe for concurrent use.
type Library struct {
	mu      sync.Mutex // guards the rest, and the lists
	byOwner map[uint64][]*List
	series  int
}

// A List is one that a shard may have.
type List struct {
	owner  uint64
	digest batch.Digest
	words  []uint64 // the hashes of its series, and then a Bloom filter of those
	series int32
	moved  int32 // how many of them have been copied to newer lists
	used   bool  // since the last sweep
}

// NewList copies the hashes. owner stands for a producer and one of its senders.
func NewList(owner uint64, digest batch.Digest, hashes []uint64) *List {
	l := &List{owner: owner, digest: digest, words: make([]uint64, len(hashes)+len(hashes)/8+1), series: int32(len(hashes)), used: true}
	copy(l.words, hashes)
	for _, hash := range hashes {
		word, bits := l.filterFor(hash)
		*word |= bits
	}
	return l
}

func (l *List) hashes() []uint64 { return l.words[:l.series] }

func (l *List) filterFor(hash uint64) (word *uint64, bits uint64) {
	filter := l.words[l.series:]
	return &filter[(hash>>32)*uint64(len(filter))>>32], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

// placeOf returns -1 for a series that the list lacks.
func (l *List) placeOf(hash uint64) int {
	if word, bits := l.filterFor(hash); *word&bits != bits {
		return -1
	}
	return slices.Index(l.hashes(), hash)
}

// isSpent reports whether so few series are only in this list that they are cheaper to send again than it is to search. Most have ended.
func (l *List) isSpent() bool { return l.moved >= l.series-l.series/16 }

// Add follows the saving of a list.
func (b *Library) Add(l *List) {
	b.mu.Lock()
	defer b.mu.Unlock()
	lists := b.byOwner[l.owner]
	var oldest *List
	if len(lists) == maxLists {
		oldest = lists[0]
	}
	b.drop(l.owner, func(old *List) bool { return old.digest == l.digest || old.isSpent() || old == oldest })
	if b.series >= maxSeries {
		return
	}
	if b.byOwner == nil {
		b.byOwner = map[uint64][]*List{}
	}
	b.byOwner[l.owner] = append(b.byOwner[l.owner], l)
	b.series += int(l.series) + listOverhead
}

func (b *Library) drop(owner uint64, chosen func(*List) bool) {
	kept := slices.DeleteFunc(b.byOwner[owner], func(l *List) bool {
		goes := chosen(l)
		if goes {
			b.series -= int(l.series) + listOverhead
		}
		return goes
	})
	if len(kept) == 0 {
		delete(b.byOwner, owner)
	} else {
		b.byOwner[owner] = kept
	}
}

// Forget is for some sublists of which a shard lacked one.
func (b *Library) Forget(owner uint64, sublists []batch.Sublist) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.drop(owner, func(l *List) bool {
		return slices.ContainsFunc(sublists, func(e batch.Sublist) bool { return e.Digest == l.digest })
	})
}

// Sweep drops the lists that have given no sublist since the last call, unless they still recur as they are.
func (b *Library) Sweep(recurs func(hashes []uint64) bool) {
	b.mu.Lock()
	owners := slices.Collect(maps.Keys(b.byOwner))
	b.mu.Unlock()
	for _, owner := range owners {
		b.mu.Lock()
		b.drop(owner, func(l *List) bool {
			used := l.used
			l.used = false
			return !used && !recurs(l.hashes())
		})
		b.mu.Unlock()
	}
}

// Find returns the sublists that make up some series, or nil if they would save little. They will become a list if any is
// unknown, and with toKeep in any case.
func (b *Library) Find(owner uint64, hashes []uint64, toKeep bool) []batch.Sublist {
	b.mu.Lock()
	defer b.mu.Unlock()
	lists := b.byOwner[owner]
	if len(hashes) > batch.MaxSublisted || !mayHaveMost(lists, hashes) {
		return nil
	}
	var sublists []batch.Sublist
	sources := make([]*List, 0, 16)
	unknown, mostSublists := 0, min(batch.MaxSublists, 2+len(hashes)/4)
	for rest := hashes; len(rest) > 0; {
		source, e := longestAtStart(lists, rest)
		rest = rest[e.Count:]
		if source == nil {
			unknown++
		}
		if last := len(sources) - 1; source == nil && last >= 0 && sources[last] == nil {
			sublists[last].Count++
		} else {
			sublists = append(sublists, e)
			sources = append(sources, source)
		}
		if len(sublists) > mostSublists || 2*unknown > len(hashes) {
			return nil
		}
	}
	for i, source := range sources {
		if source == nil {
			continue
		}
		source.used = true
		if toKeep || unknown > 0 {
			source.moved += int32(sublists[i].Count)
		}
	}
	return sublists
}

// MayHave reports whether some series are likely to be in the owner's lists.
func (b *Library) MayHave(owner uint64, hashes []uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return mayHaveMost(b.byOwner[owner], hashes)
}

// mayHaveMost tries three of some series, so that a list which is wholly new takes no long search.
func mayHaveMost(lists []*List, hashes []uint64) bool {
	last := len(hashes) - 1
	return last >= 0 && slices.ContainsFunc(lists, func(l *List) bool {
		return l.placeOf(hashes[0]) >= 0 || l.placeOf(hashes[last/2]) >= 0 || l.placeOf(hashes[last]) >= 0
	})
}

// longestAtStart returns as many of the first series as are in a row in the newest list that has the first. If none has, it is that one alone.
func longestAtStart(lists []*List, hashes []uint64) (*List, batch.Sublist) {
	for _, l := range slices.Backward(lists) {
		from := l.placeOf(hashes[0])
		if from < 0 {
			continue
		}
		known, n := l.hashes()[from:], 1
		for n < min(len(known), len(hashes)) && known[n] == hashes[n] {
			n++
		}
		return l, batch.Sublist{Digest: l.digest, From: uint32(from), Count: uint32(n)}
	}
	return nil, batch.Sublist{Count: 1}
}
