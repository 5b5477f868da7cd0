package tile

import (
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/coverage"
)

// Wanted are the steps of one rule that a selector reads.
type Wanted struct {
	Span                 // the first and the last of them
	Interval int64       // the rule's
	At       engine.Grid // the ends of the selector's windows
	Width    int64       // of each. That of an instant selector is the interval, so that it has just the last step

	Totals bool                // will do for their points,
	Gaps   []coverage.Withheld // unless some of these are to be left out
}

func (w Wanted) Within(s Span) Wanted {
	w.Span = w.Span.Within(s).Steps(w.Interval)
	return w
}

// dense reports whether every step in the span is wanted. A graph of a month wants one in hundreds.
func (w Wanted) dense() bool { return w.At.Step <= w.Width }

// firstEnd returns that of the first window which has a time, or comes after it.
func (w Wanted) firstEnd(t int64) int64 {
	return w.At.Start + max(0, partial.Floor(t-w.At.Start+w.At.Step-1, w.At.Step))
}

// next returns a time from t on, before which no further step is wanted.
func (w Wanted) next(t int64) int64 {
	if w.dense() {
		return t
	}
	return max(t, min(w.firstEnd(t)-w.Width+1, w.To))
}

// stepsOf returns those in the tile with a start.
func (w Wanted) stepsOf(start int64) StepSet {
	if w.dense() {
		return stepsIn(start, w.Interval, w.Span)
	}
	steps := stepsIn(start, w.Interval, Span{w.To, w.To}) // It may stand for longer than its interval.
	last := min(w.At.End, start+Steps*w.Interval+w.Width)
	for end := w.firstEnd(start); end <= last; end += w.At.Step {
		steps = steps.or(stepsIn(start, w.Interval, w.Span.Within(Span{end - w.Width + 1, end})))
	}
	return steps
}

// nearSteps is how many steps may be evaluated in vain, to make one query of those on either side.
const nearSteps = 8

// FirstGrid returns a grid of at most so many steps that has the first of some times, and as many of the next as is worth it.
func FirstGrid(times []int64, interval int64, most int) engine.Grid {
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

// Len is about the number of the steps.
func (w Wanted) Len() int64 {
	all := (w.To-w.From)/w.Interval + 1
	if w.dense() {
		return all
	}
	return min(all, int64(w.At.Len())*(w.Width/w.Interval+1))
}
