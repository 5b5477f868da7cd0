package rule

import (
	"strings"
	"sync"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/recording/rulebook"
)

// longestShift is as late as a host can be, and still be alerted on. A longer one would only make summaries keep more steps.
const longestShift = 15 * 60_000

// Shifted returns the query that decides an alerting rule's steps beside some recording rules, and how long before each step that is asked.
// So a step of `x offset 2m > 5` is `x > 5` two minutes before, and waits only for the samples that it reads. The shift is
// negative for a rule that reads ahead, but only as far as the query_offset has Prometheus wait too.
func (r *Rule) Shifted(book *rulebook.Book) (expr string, by int64) {
	if due := book.AsDue(r.Expr, r.Group.Offset); due != r.Expr || r.shift == nil { // It has none if it is in no set.
		return r.findShift(due)
	}
	r.shift.once.Do(func() { r.shift.expr, r.shift.by = r.findShift(r.Expr) })
	return r.shift.expr, r.shift.by
}

// A shift is what Shifted has found, which each edit of any file needs again.
type shift struct {
	once sync.Once
	expr string
	by   int64
}

// SummaryStep returns that of the summaries which have the times at which the rule is asked, with a shift.
func (r *Rule) SummaryStep(shift int64) int64 {
	if shift%r.Group.Interval == 0 {
		return r.Group.Interval
	}
	return r.grain()
}

// grain is what a shift is a multiple of: the finest part of the interval whose summaries cost no more than those of an instant query.
func (r *Rule) grain() int64 {
	interval, finest := r.Group.Interval, plan.BaseStep.Milliseconds()
	for grain := finest; grain < min(interval, longestShift); grain += 1000 {
		if interval%grain == 0 {
			return grain
		}
	}
	return interval
}

func (r *Rule) findShift(text string) (expr string, by int64) {
	if !strings.Contains(text, "@") && !strings.Contains(strings.ToLower(text), "offset") {
		return text, 0
	}
	parsed, err := engine.Parse(text)
	if err != nil {
		return text, 0 // Its steps will say so.
	}
	grain, lag := r.grain(), engine.Lag(parsed)
	if lag >= longestShift && r.Group.Interval <= longestShift { // Whole intervals cover all but the latest hosts.
		grain = r.Group.Interval
	}
	steps, towardsNone := min(lag, longestShift)/grain, int64(-1)
	if lag < 0 {
		steps, towardsNone = -min(grain-1-lag, r.Group.Offset)/grain, 1
	}
	// A subquery's own steps may rule out the longest. Sixty tries find one, if its step is at most sixty grains.
	for tries := 0; steps != 0 && tries < 60; steps, tries = steps+towardsNone, tries+1 {
		if shifted, ok := engine.Shift(parsed, steps*grain); ok {
			return engine.Print(shifted), steps * grain
		}
	}
	return text, 0
}

// ShiftedBy returns the query that Shifted has returned with a shift, given that of [rulebook.Book.AsDue].
func ShiftedBy(expr string, by int64) string {
	if by == 0 {
		return expr
	}
	if parsed, err := engine.Parse(expr); err == nil {
		if shifted, ok := engine.Shift(parsed, by); ok {
			return engine.Print(shifted)
		}
	}
	return expr // The rule has been edited since.
}
