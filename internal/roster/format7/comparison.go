package format7

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A Comparison is the series of one metric and target, and several lanes that each have a view of those.
type Comparison struct {
	Lanes   []Lane
	Columns []int32
}

// Comparisons lists those of the wanted groups, in an order that every replica agrees on. Most series have been in every lane since
// its first scrape, or since before a settled time. One of those stands for them all, unless it is among some that a lane has missed.
func (s *Splice) Comparisons(wanted func(columns []int32) bool, missed absence.Set, settled int64) (all []Comparison) {
	for _, key := range slices.Sorted(maps.Keys(s.groups)) {
		g := s.groups[key]
		if !wanted(g.columns) {
			continue
		}
		columns := s.distinct(g, missed, settled)
		var rest laneSet
		for _, i := range columns {
			rest |= s.columns[i].lanes()
		}
		for rest != 0 {
			readers := s.readersOfOneTarget(g, rest)
			rest &^= readers
			if lanes := readers.list(); len(lanes) > 1 {
				all = append(all, Comparison{lanes, s.sentByAny(columns, readers)})
			}
		}
	}
	return all
}

func (s *Splice) distinct(g *group, missed absence.Set, settled int64) (columns []int32) {
	oldest := batch.Forever
	for _, w := range g.writers {
		oldest = min(oldest, w.first)
	}
	var example *column
	for _, i := range g.columns {
		c := &s.columns[i]
		if c.first <= max(oldest, settled) && !missed.Has(i) && c.isUnbrokenLike(cmp.Or(example, c), settled) {
			if example != nil {
				continue
			}
			example = c
		}
		columns = append(columns, i)
	}
	return columns
}

// isUnbrokenLike reports whether nobody has ended a column, and it began when another did, in answers and in the same lanes.
func (c *column) isUnbrokenLike(other *column, settled int64) bool {
	if c.breaks != nil || c.last == batch.Never || len(c.tracks) != len(other.tracks) || max(c.first, settled) != max(other.first, settled) {
		return false
	}
	for n := range c.tracks {
		own := &c.tracks[n]
		theirs := other.track(own.lane)
		if theirs == nil || !own.isUnbrokenSince(settled) || max(own.first, settled) != max(theirs.first, settled) {
			return false
		}
	}
	return true
}

func (t *track) isUnbrokenSince(settled int64) bool {
	return t.since <= max(t.first, settled) && t.closed < t.since
}

// readersOfOneTarget returns the first of some lanes, and those that may read the same target.
func (s *Splice) readersOfOneTarget(g *group, among laneSet) laneSet {
	queue := among.list()[:1]
	readers := laneSet(1) << queue[0]
	for ; len(queue) > 0; queue = queue[1:] {
		for _, other := range (among &^ readers).list() {
			if s.areRivals(queue[0], other) || s.areAlike(g, queue[0], other) {
				readers |= 1 << other
				queue = append(queue, other)
			}
		}
	}
	return readers
}

// areAlike reports whether one scraper's series are another's with more labels. No label then says that their targets differ.
func (s *Splice) areAlike(g *group, a, b Lane) bool {
	if !s.source.Sender(a).Scrapes || !s.source.Sender(b).Scrapes {
		return false
	}
	resembles := func(i int32, others []int32) bool {
		one := s.source.Labels(i)
		return slices.ContainsFunc(others, func(j int32) bool { return DifferByAddedLabels(one, s.source.Labels(j)) })
	}
	ofA := s.sentByAny(g.columns, 1<<a)
	ofB := s.sentByAny(g.columns, 1<<b)
	return resembles(ofA[0], ofB) || resembles(ofB[0], ofA)
}

// DifferByAddedLabels reports whether either of two series has all the other's labels.
func DifferByAddedLabels(a, b labels.Labels) bool { return includes(a, b) || includes(b, a) }

func includes(whole, part labels.Labels) bool {
	all := true
	part.Range(func(l labels.Label) { all = all && whole.Get(l.Name) == l.Value })
	return all
}

func (s *Splice) sentByAny(columns []int32, lanes laneSet) []int32 {
	return slices.DeleteFunc(slices.Clone(columns), func(i int32) bool { return s.columns[i].lanes()&lanes == 0 })
}

func (c *column) lanes() (lanes laneSet) {
	for _, t := range c.tracks {
		lanes |= 1 << t.lane
	}
	return lanes
}

func (set laneSet) list() (lanes []Lane) {
	for ; set != 0; set &= set - 1 {
		lanes = append(lanes, Lane(bits.TrailingZeros64(uint64(set))))
	}
	return lanes
}

// EndedAt returns the time of the End that has followed a lane's last sample of a column, or batch.Forever.
func (s *Splice) EndedAt(lane Lane, i int32) int64 {
	if !s.WasEnded(lane, i) {
		return batch.Forever
	}
	return s.columns[i].track(lane).closed
}

// WasEnded reports whether an End has followed a lane's last sample of a column.
func (s *Splice) WasEnded(lane Lane, i int32) bool {
	own := s.columns[i].track(lane)
	return own != nil && own.closed >= own.last
}
