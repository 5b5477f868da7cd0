package publish

import (
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A stranger is a series that a live sender has at times when an import does not; see aliases.go.
type stranger struct {
	column int32
	lane   Lane
	lives  Spans

	// These are set once it is indexed.
	last     int64 // the time of its sender's newest sample
	imported Spans // when the import has it
}

// strangers are those of one member and metric. A host may have many thousands, and as many series that are filled, so each of those
// looks up its few candidates.
type strangers struct {
	all      []stranger
	byBound  map[boundKey][]*stranger
	byTarget map[*target][]*stranger
	groups   []*labelGroup
}

// A labelGroup is the strangers that have the same names of labels.
type labelGroup struct {
	names   []string
	members []*stranger
	indexes []labelIndex
}

// A labelIndex finds a group's members by the hash of some of their labels.
type labelIndex struct {
	names  []string
	byHash map[uint64][]*stranger
}

func (s *strangers) index(f *filler) {
	if s.byBound != nil {
		return
	}
	s.byBound, s.byTarget = map[boundKey][]*stranger{}, map[*target][]*stranger{}
	for n := range s.all {
		one := &s.all[n]
		one.last = f.standingOf(one.lane, one.column).Last
		one.imported = f.claims.of(f.lane).Lives(one.column).Within(batch.Span{From: batch.Never, To: f.standingOf(f.lane, one.column).Last})
		name, t := f.source.Labels(one.column), f.targetOf(one.column)
		if bound, isBounded := boundKeyOf(name); isBounded {
			s.byBound[bound] = append(s.byBound[bound], one)
		}
		s.byTarget[t] = appendUnlike(s.byTarget[t], one)
		names := labelNamesOf(name)
		place := slices.IndexFunc(s.groups, func(g *labelGroup) bool { return slices.Equal(g.names, names) })
		if place < 0 {
			place, s.groups = len(s.groups), append(s.groups, &labelGroup{names: names})
		}
		s.groups[place].members = append(s.groups[place].members, one)
	}
}

// appendUnlike leaves a stranger out if the last two have the same times. One of those may be the series in hand.
func appendUnlike(some []*stranger, one *stranger) []*stranger {
	differs := func(other *stranger) bool {
		isSentAlike := other.lane == one.lane && other.last == one.last && slices.Equal(other.lives, one.lives)
		return !isSentAlike || !slices.Equal(other.imported, one.imported)
	}
	if len(some) >= 2 && !slices.ContainsFunc(some[len(some)-2:], differs) {
		return some
	}
	return append(some, one)
}

// byAddedLabels yields those that have all of a series' labels and more, or only some of them.
func (s *strangers) byAddedLabels(f *filler, own labels.Labels) iter.Seq[*stranger] {
	return func(yield func(*stranger) bool) {
		names := labelNamesOf(own)
		for _, g := range s.groups {
			fewer, more := names, g.names
			if len(fewer) > len(more) {
				fewer, more = more, fewer
			}
			if len(fewer) == len(more) || slices.ContainsFunc(fewer, func(name string) bool { return !slices.Contains(more, name) }) {
				continue
			}
			hash, _ := own.HashForLabels(nil, fewer...)
			for _, other := range g.indexBy(f, fewer)[hash] {
				if DifferByAddedLabels(own, f.source.Labels(other.column)) && !yield(other) {
					return
				}
			}
		}
	}
}

func (g *labelGroup) indexBy(f *filler, names []string) map[uint64][]*stranger {
	for _, index := range g.indexes {
		if slices.Equal(index.names, names) {
			return index.byHash
		}
	}
	byHash := map[uint64][]*stranger{}
	for _, one := range g.members {
		hash, _ := f.source.Labels(one.column).HashForLabels(nil, names...)
		byHash[hash] = append(byHash[hash], one)
	}
	g.indexes = append(g.indexes, labelIndex{names, byHash})
	return byHash
}

func labelNamesOf(name labels.Labels) (names []string) {
	name.Range(func(l labels.Label) { names = append(names, l.Name) })
	return names
}
