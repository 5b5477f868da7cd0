package check

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// A hole is the time between two of a host's saved scrapes that succeeded, if there should have been others.
type hole struct {
	after, before int64
	plain         bool // two or more are missing, and those before came on schedule
}

// plainlyHas reports whether a scrape was surely due by t, and is missing.
func (h hole) plainlyHas(t int64) bool {
	return h.plain && h.after+workload.Interval < t && t < h.before
}

func (h hole) overlaps(from, to int64) bool { return h.after < to && h.before > from }

// holes are known only once the dumps have been read. Pushers skip nothing.
func (p *history) holes() (all []hole) {
	if p.Pushes {
		return nil
	}
	var times []int64
	for _, w := range p.writes {
		if !w.sent.IsZero() {
			times = append(times, w.t)
		}
	}
	onSchedule := func(i int) bool {
		return i > 0 && max(times[i]-times[i-1]-workload.Interval, workload.Interval-times[i]+times[i-1]) < 100
	}
	for i := 1; i < len(times); i++ {
		if gap := times[i] - times[i-1]; gap > workload.Interval*3/2 {
			all = append(all, hole{times[i-1], times[i], gap > workload.Interval*5/2 && onSchedule(i-1) && onSchedule(i-2)})
		}
	}
	return all
}

// lacks reports whether a scrape is missing for good at some time from one to another.
func (p *history) lacks(from, to int64) bool {
	return slices.ContainsFunc(p.gaps, func(h hole) bool { return h.overlaps(from, to) })
}

// gaps requires that what a host has missed is named at the steps that it touches, for good, and that nothing else is.
func (c *checker) gaps(a *answer) {
	var window time.Duration
	parser.Inspect(a.expr, func(node parser.Node, _ []parser.Node) error {
		if m, ok := node.(*parser.MatrixSelector); ok {
			window = max(window, m.Range)
		}
		return nil
	})
	for _, p := range a.feeders {
		excused := c.happened(record.AtRisk, p.ID, c.begin, a.returned) // It may have reported more than it lost.
		excused = excused || c.twinHolds(p, a, a.grid.start-window.Milliseconds()-1, a.grid.end)
		excused = excused || c.recoveredAround(a.grid.start-window.Milliseconds()-1, a.grid.end)
		if a.hasGap(p.ID) && a.grid.start <= a.grid.end && !excused && !p.lacks(a.grid.start-window.Milliseconds()-1, a.grid.end) {
			c.broke(Named, a.Sent, "%s: %s has a gap, though no scrape that the answer reads is missing", a, p.ID)
		}
		if through, named := a.through[p.ID]; named {
			restarted := a.hasGap(p.ID) && slices.ContainsFunc(p.gaps, func(h hole) bool { // It may miss a scrape then, and at no other time.
				return h.overlaps(a.grid.start-window.Milliseconds()-1, a.grid.end) &&
					c.happened(record.Killed, p.ID, time.UnixMilli(h.after), time.UnixMilli(h.before))
			})
			if !restarted && c.Header.Demands.NobodyAbsent {
				c.broke(Blameless, a.Sent, "%s: %s is absent after %d", a, p.ID, through)
			}
			continue
		}
		for _, h := range p.gaps {
			for t := a.grid.start; t <= a.grid.end; t += max(a.grid.step, 1) {
				if h.plainlyHas(t) && !(a.isAboutUp() && c.failed(p, h)) {
					c.broke(Named, a.Sent, "%s: %s is counted complete at %d, but has no scrape from %d to %d", a, p.ID, t, h.after, h.before)
				}
			}
		}
	}
}

// twinHolds reports whether a host had two collectors, and one of them may still have had in hand a scrape that was
// due from one time to another. The other's later scrapes can overtake it. Then the gap is real, though it is soon filled.
func (c *checker) twinHolds(p *history, a *answer, from, to int64) bool {
	return c.happened(record.Contested, p.ID, c.begin, a.returned) && slices.ContainsFunc(p.writes, func(held *write) bool {
		if held.sent.IsZero() || !c.stillInHand(held, a.asked) {
			return false
		}
		return slices.ContainsFunc(p.writes, func(w *write) bool {
			return w.collector != "" && w.collector != held.collector && w.t > held.t && w.sent.Before(a.returned) &&
				hole{after: held.t - workload.Interval*3/2, before: w.t}.overlaps(from, to)
		})
	})
}

// recoveredAround reports whether some time from one to another lies between the loss of a majority and its recovery.
func (c *checker) recoveredAround(from, to int64) bool {
	return c.happened(record.MajorityLost, "", c.begin, time.UnixMilli(to).Add(inHand+interval)) &&
		!c.happened(record.Forced, "", c.begin, time.UnixMilli(from).Add(-inHand))
}

// failed reports whether scrapes were tried in a hole, so that up has all of its samples.
func (c *checker) failed(p *history, h hole) bool {
	return slices.ContainsFunc(p.writes, func(w *write) bool { return h.after < w.t && w.t < h.before })
}
