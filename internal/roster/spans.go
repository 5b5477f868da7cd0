package roster

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"vouch/internal/wire/batch"
)

// spans are in order, and apart. None of its methods but with and withAll changes the list.
type spans []batch.Span

// around returns the places of the spans that overlap another.
func (all spans) around(other batch.Span) (first, end int) {
	if len(all) == 1 && all[0].To > other.From && all[0].From < other.To { // A series mostly has one life.
		return 0, 1
	}
	first = sort.Search(len(all), func(i int) bool { return all[i].To > other.From })
	end = sort.Search(len(all), func(i int) bool { return all[i].From >= other.To })
	return first, max(first, end)
}

// within returns the parts that are in another span.
func (all spans) within(other batch.Span) (parts spans) {
	first, end := all.around(other)
	for _, s := range all[first:end] {
		parts = append(parts, batch.Span{From: max(s.From, other.From), To: min(s.To, other.To)})
	}
	return parts
}

func (all spans) without(cut batch.Span) spans {
	if first, end := all.around(cut); first == end {
		return all
	}
	return all.withoutAll([]batch.Span{cut})
}

// withoutAll sorts the cuts, which may overlap.
func (all spans) withoutAll(cuts []batch.Span) (rest spans) {
	if len(cuts) == 0 {
		return all
	}
	if len(cuts) > 1 {
		slices.SortFunc(cuts, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) })
	}
	cutUntil := int64(math.MinInt64)
	for _, s := range all {
		for ; len(cuts) > 0 && cuts[0].From < s.To; cuts = cuts[1:] {
			if cuts[0].From >= cuts[0].To {
				continue
			}
			if from := max(s.From, cutUntil); from < cuts[0].From {
				rest = append(rest, batch.Span{From: from, To: cuts[0].From})
			}
			cutUntil = max(cutUntil, cuts[0].To)
		}
		if from := max(s.From, cutUntil); from < s.To {
			rest = append(rest, batch.Span{From: from, To: s.To})
		}
	}
	return rest
}

// with adds a span, which becomes one with those that it touches.
func (all spans) with(more batch.Span) spans {
	if len(all) == 0 {
		return append(all, more)
	}
	first := 0
	for first < len(all) && all[first].To < more.From {
		first++
	}
	end := first
	for ; end < len(all) && all[end].From <= more.To; end++ {
		more = batch.Span{From: min(more.From, all[end].From), To: max(more.To, all[end].To)}
	}
	return slices.Replace(all, first, end, more)
}

// withAll is with for several.
func (all spans) withAll(more spans) spans {
	for _, s := range more {
		all = all.with(s)
	}
	return all
}

// withinAll returns the parts that are in any of some other spans.
func (all spans) withinAll(others spans) (parts spans) {
	for _, s := range others {
		parts = append(parts, all.within(s)...)
	}
	return parts
}

// outnumber returns the times that are in more of some spans than of others. The spans may overlap, and be in any order.
func outnumber(some, others []batch.Span) (times spans) {
	steps := map[int64]int{}
	for _, s := range some {
		steps[s.From]++
		steps[s.To]--
	}
	for _, s := range others {
		steps[s.From]--
		steps[s.To]++
	}
	lead := 0
	edges := slices.Sorted(maps.Keys(steps))
	for n, t := range edges {
		lead += steps[t]
		if lead > 0 {
			times = times.with(batch.Span{From: t, To: edges[n+1]})
		}
	}
	return times
}
