package rule

import (
	"strings"
	"sync"

	"vouch/internal/promql/engine"
)

// longestShift is as late as a host can be, and still be alerted on. A longer one would only make summaries keep more steps.
const longestShift = 15 * 60_000

// Shifted returns the query that decides an alerting rule's steps, and how long before each step that is asked. So a step of
// `x offset 2m > 5` is `x > 5` two minutes before, and waits only for the samples that it reads. The shift is a multiple of the
// interval, on which summaries are kept. It is negative for a rule that reads ahead, but only as far as the query_offset
// has Prometheus wait too.
func (r *Rule) Shifted() (expr string, by int64) {
	if r.shift == nil { // It is in no set.
		return r.findShift()
	}
	r.shift.once.Do(func() { r.shift.expr, r.shift.by = r.findShift() })
	return r.shift.expr, r.shift.by
}

// A shift is what Shifted has found, which each edit of any file needs again.
type shift struct {
	once sync.Once
	expr string
	by   int64
}

func (r *Rule) findShift() (expr string, by int64) {
	if !strings.Contains(r.Expr, "@") && !strings.Contains(strings.ToLower(r.Expr), "offset") {
		return r.Expr, 0
	}
	parsed, err := engine.Parse(r.Expr)
	if err != nil {
		return r.Expr, 0 // Its steps will say so.
	}
	interval, lag := r.Group.Interval, engine.Lag(parsed)
	steps, towardsNone := min(lag, longestShift)/interval, int64(-1)
	if lag < 0 {
		steps, towardsNone = -min(interval-1-lag, r.Group.Offset)/interval, 1
	}
	// A subquery's own steps may rule out the longest. Sixty tries find one, if its step is at most sixty intervals.
	for tries := 0; steps != 0 && tries < 60; steps, tries = steps+towardsNone, tries+1 {
		if shifted, ok := engine.Shift(parsed, steps*interval); ok {
			return engine.Print(shifted), steps * interval
		}
	}
	return r.Expr, 0
}

// ShiftedBy returns the query that Shifted has returned with a shift.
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
