package recording

import (
	"cmp"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/coverage"
)

// forever is later than any step, and -forever earlier. Both leave room for arithmetic.
const forever = 1 << 56

// A span is the times from one to another, both included.
type span struct{ from, to int64 }

var always = span{-forever, forever}

func (s span) empty() bool        { return s.from > s.to }
func (s span) within(o span) span { return span{max(s.from, o.from), min(s.to, o.to)} }

// steps narrows a span to its first and last multiple of an interval.
func (s span) steps(interval int64) span {
	return span{floor(s.from+interval-1, interval), floor(s.to, interval)}
}

// split returns the parts of s that are in some spans, and the others. Both are in order.
func (s span) split(spans []span) (inside, outside []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, o := range spans {
		if o = o.within(s); o.empty() {
			continue
		}
		if o.from > s.from {
			outside = append(outside, span{s.from, o.from - 1})
		}
		if n := len(inside) - 1; n >= 0 && o.from == s.from {
			inside[n].to = o.to
		} else {
			inside = append(inside, o)
		}
		s.from = o.to + 1
	}
	if !s.empty() {
		outside = append(outside, s)
	}
	return inside, outside
}

func floor(t, step int64) int64 { return partial.Floor(t, step) }

// wanted are the steps of one rule that a selector reads.
type wanted struct {
	span                 // the first and the last of them
	interval int64       // the rule's
	at       engine.Grid // the ends of the selector's windows
	width    int64       // of each. That of an instant selector is the interval, so that it has just the last step

	totals bool                // will do for their points,
	gaps   []coverage.Withheld // unless some of these are to be left out
}

func (w wanted) within(s span) wanted {
	w.span = w.span.within(s).steps(w.interval)
	return w
}

// dense reports whether every step in the span is wanted. A graph of a month wants one in hundreds.
func (w wanted) dense() bool { return w.at.Step <= w.width }

// firstEnd returns that of the first window which has a time, or comes after it.
func (w wanted) firstEnd(t int64) int64 {
	return w.at.Start + max(0, floor(t-w.at.Start+w.at.Step-1, w.at.Step))
}

// next returns a time from t on, before which no further step is wanted.
func (w wanted) next(t int64) int64 {
	if w.dense() {
		return t
	}
	return max(t, min(w.firstEnd(t)-w.width+1, w.to))
}

// stepsOf returns those in the tile with a start.
func (w wanted) stepsOf(start int64) stepSet {
	if w.dense() {
		return stepsIn(start, w.interval, w.span)
	}
	steps := stepsIn(start, w.interval, span{w.to, w.to}) // It may stand for longer than its interval.
	last := min(w.at.End, start+TileSteps*w.interval+w.width)
	for end := w.firstEnd(start); end <= last; end += w.at.Step {
		steps = steps.or(stepsIn(start, w.interval, w.span.within(span{end - w.width + 1, end})))
	}
	return steps
}

// nearSteps is how many steps may be evaluated in vain, to make one query of those on either side.
const nearSteps = 8

// firstGrid returns a grid of at most so many steps that has the first of some times, and as many of the next as is worth it.
func firstGrid(times []int64, interval int64, most int) engine.Grid {
	even := 1
	for even < min(len(times), most) && times[even]-times[even-1] == times[1]-times[0] {
		even++
	}
	near := 1
	for near < len(times) && times[near]-times[near-1] <= nearSteps*interval && times[near]-times[0] < int64(most)*interval {
		near++
	}
	if even > 1 && even >= min(near, nearSteps) {
		return engine.Grid{Start: times[0], End: times[even-1], Step: times[1] - times[0]}
	}
	return engine.Grid{Start: times[0], End: times[near-1], Step: interval}
}

// len is about the number of the steps.
func (w wanted) len() int64 {
	all := (w.to-w.from)/w.interval + 1
	if w.dense() {
		return all
	}
	return min(all, int64(w.at.Len())*(w.width/w.interval+1))
}
