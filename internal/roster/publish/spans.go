package publish

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"vouch/internal/wire/batch"
)

// Spans are in order, and apart. None of its methods but With and WithAll changes the list.
type Spans []batch.Span

// around returns the places of the spans that overlap another.
func (all Spans) around(other batch.Span) (first, end int) {
	if len(all) == 1 && all[0].To > other.From && all[0].From < other.To { // A series mostly has one life.
		return 0, 1
	}
	first = sort.Search(len(all), func(i int) bool { return all[i].To > other.From })
	end = sort.Search(len(all), func(i int) bool { return all[i].From >= other.To })
	return first, max(first, end)
}

// Within returns the parts that are in another span.
func (all Spans) Within(other batch.Span) (parts Spans) {
	if other.From >= other.To {
		return nil
	}
	first, end := all.around(other)
	for _, s := range all[first:end] {
		parts = append(parts, batch.Span{From: max(s.From, other.From), To: min(s.To, other.To)})
	}
	return parts
}

// Without returns the parts that are outside another span.
func (all Spans) Without(cut batch.Span) Spans {
	if first, end := all.around(cut); first == end {
		return all
	}
	return all.WithoutAll([]batch.Span{cut})
}

// WithoutAll sorts the cuts, which may overlap.
func (all Spans) WithoutAll(cuts []batch.Span) (rest Spans) {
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

// With adds a span, which becomes one with those that it touches.
func (all Spans) With(more batch.Span) Spans {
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

// WithAll is With for several.
func (all Spans) WithAll(more Spans) Spans {
	for _, s := range more {
		all = all.With(s)
	}
	return all
}

// Has reports whether one of them has a time.
func (all Spans) Has(t int64) bool {
	first, end := all.around(batch.Span{From: t - 1, To: t})
	return first < end
}
