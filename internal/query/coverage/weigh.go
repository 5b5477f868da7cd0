package coverage

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// gapsInWindow says that holes count while they are over a tenth of a window. Just after one, a rate is of a window that is nearly
// empty, and says that traffic has dropped. But a result must not be unknown for as long as its window has any of it, which may be days.
const gapsInWindow = 10

// tails returns the times after each of some gaps at which they still count against a window that ends then.
func tails(gaps []batch.Span, window int64) (after []batch.Span) {
	gaps = union(gaps, batch.Forever)
	// From oldest on, the gaps up to the latest are just over a tenth of the window.
	oldest := 0
	sum := int64(0)
	for _, latest := range gaps {
		for sum += latest.To - latest.From; sum-(gaps[oldest].To-gaps[oldest].From) > window/gapsInWindow; oldest++ {
			sum -= gaps[oldest].To - gaps[oldest].From
		}
		if spare := sum - window/gapsInWindow; spare > 0 {
			after = append(after, batch.Span{From: latest.To, To: gaps[oldest].From + spare + window - 1})
		}
	}
	return after
}

// union returns the times up to a limit that are in any of some spans, in order. It uses their memory.
func union(spans []batch.Span, limit int64) []batch.Span {
	slices.SortFunc(spans, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) })
	all := spans[:0]
	for _, s := range spans {
		s.To = min(s.To, limit)
		if s.From >= s.To {
			continue
		} else if n := len(all) - 1; n >= 0 && s.From <= all[n].To {
			all[n].To = max(all[n].To, s.To)
		} else {
			all = append(all, s)
		}
	}
	return all
}

// weighed returns the steps of g at which holes count against the window of a subquery.
func weighed(inner []Withheld, sq *parser.SubqueryExpr, g engine.Grid) (outer []Withheld) {
	reader := source{}
	reader.shift(sq.OriginalOffset.Milliseconds(), sq.Timestamp)
	add := func(w Withheld, span batch.Span) {
		steps := reader.steps(span)
		if first, last := stepsIn(g, steps.From, steps.To); first <= last {
			w.From, w.To = g.At(first), g.At(last)
			outer = append(outer, w)
		}
	}
	inner = slices.SortedFunc(slices.Values(inner), byGroup)
	for first, end := 0, 0; first < len(inner); first = end {
		var gaps []batch.Span
		after := inner[first]
		for ; end < len(inner) && sameGroup(inner[first], inner[end]); end++ {
			w := inner[end]
			gaps = append(gaps, batch.Span{From: w.From - 1, To: w.To})
			add(w, gaps[len(gaps)-1])
		}
		for _, span := range tails(gaps, sq.Range.Milliseconds()) {
			add(after, span)
		}
	}
	return outer
}

func byGroup(a, b Withheld) int {
	bit := func(is bool) int {
		if is {
			return 1
		}
		return 0
	}
	return cmp.Or(a.Pattern.compare(b.Pattern), cmp.Compare(bit(a.Bare), bit(b.Bare)), cmp.Compare(bit(a.Down), bit(b.Down)),
		cmp.Compare(a.Shard.Of, b.Shard.Of), cmp.Compare(a.Shard.Index, b.Shard.Index), cmp.Compare(a.From, b.From))
}

func sameGroup(a, b Withheld) bool {
	return a.Bare == b.Bare && a.Down == b.Down && a.Shard == b.Shard && a.Pattern.compare(b.Pattern) == 0
}
