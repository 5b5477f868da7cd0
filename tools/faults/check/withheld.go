package check

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// withholds reports whether the certificate says that a series' group is withheld at t.
func (a *answer) withholds(series labels.Labels, t int64) bool {
	for _, w := range a.Withheld {
		agrees := record.Millis(w.From) <= t && t <= record.Millis(w.To)
		series.Range(func(l labels.Label) {
			v, has := w.Labels[l.Name]
			agrees = agrees && (!has || v == l.Value)
		})
		if agrees {
			return true
		}
	}
	return false
}

// withheld requires that groups under min_coverage are withheld, and no others. Within an interval of an
// absent producer's last sample, either is right.
func (c *checker) withheld(a *answer) {
	for _, p := range a.feeders {
		if through, absent := a.through[p.ID]; absent && !p.Pushes && !a.hasGap(p.ID) {
			p.named[through] = a.Sent
		}
	}
	for key, s := range a.got {
		for t := range s.Points {
			surelyLacks := func(p *history) bool {
				return a.through[p.ID] < t-workload.Interval || slices.ContainsFunc(p.gaps, func(h hole) bool { return h.plainlyHas(t) })
			}
			if a.underCovered(s.Labels, surelyLacks) || a.withholds(s.Labels, t) {
				c.broke(Withheld, a.Sent, "%s: %s is shown at %d, though %v are absent", a, key, t, a.through)
				return
			}
		}
	}
	for _, w := range a.Withheld {
		from, to := record.Millis(w.From), record.Millis(w.To)
		if from > to || !a.grid.has(from) || !a.grid.has(to) {
			c.broke(Withheld, a.Sent, "%s: %v is withheld from %d to %d, which is no stretch of the answer's steps", a, w.Labels, from, to)
			return
		}
		for t := from; t <= to; t += a.grid.step {
			if !a.underCovered(labels.FromMap(w.Labels), func(p *history) bool { return c.mayLack(a, p, t) }) {
				c.broke(Withheld, a.Sent, "%s: %v is withheld at %d, with only %v absent", a, w.Labels, t, a.through)
				return
			}
		}
	}
}

// mayLack reports whether an absent producer may be held incomplete at t. A collector that is resending its
// spool is complete only to where it stopped, and one that lost part of its spool not for that time.
func (c *checker) mayLack(a *answer, p *history, t int64) bool {
	complete := a.through[p.ID]
	resends := overdue
	if a.isAway(p.ID) {
		resends += longestCatchUp
	}
	for through, when := range p.named {
		if a.asked.Sub(when) < resends {
			complete = min(complete, through)
		}
	}
	if from, returned := p.returnedFrom(a); returned && a.isAway(p.ID) {
		complete = min(complete, from-workload.Interval)
	}
	_, soonAtRisk := c.since(record.AtRisk, record.Started, p.ID, time.UnixMilli(t).Add(inHand))
	_, atRisk := c.since(record.AtRisk, record.Started, p.ID, time.UnixMilli(t).Add(-interval))
	isAfterLast := complete < t+workload.Interval || c.isBeforeHandover(a, p, t)
	return isAfterLast || soonAtRisk || atRisk || p.lacks(t, t) || c.recoveredAround(t, t)
}

// longestCatchUp is how long a producer that was absent may count against coverage, once its backlog has been acknowledged.
const longestCatchUp = 30 * time.Second

// returnedFrom returns the time of a pusher's first write that was overdue, and was acknowledged within that time of an answer.
func (p *history) returnedFrom(a *answer) (t int64, returned bool) {
	for _, w := range p.writes {
		due := time.UnixMilli(w.t).Add(overdue)
		if p.Pushes && due.Before(a.returned) && !w.ackedBy(due) && !w.ackedBy(a.asked.Add(-longestCatchUp)) {
			return w.t, true
		}
	}
	return 0, false
}

// isBeforeHandover is for a host whose newest sample is a second collector's, and hides that the first still has scrapes in hand.
// The gap that the answer names for those may withhold a step, up to the second's first scrape.
func (c *checker) isBeforeHandover(a *answer, p *history, t int64) bool {
	second := slices.IndexFunc(p.writes, func(w *write) bool { return w.collector != "" && w.collector != p.ID })
	return a.hasGap(p.ID) && second >= 0 && t < p.writes[second].t && c.twinHolds(p, a, t, t)
}

// underCovered applies the rule of min_coverage to a group, given which of the absent are incomplete.
func (a *answer) underCovered(group labels.Labels, lacks func(*history) bool) bool {
	var all, lacking float64
	for _, p := range a.feeders {
		if id, depot := group.Get("instance"), group.Get("depot"); id != "" && id != p.ID || depot != "" && depot != p.Depot {
			continue
		}
		all++
		if _, absent := a.through[p.ID]; absent && lacks(p) {
			lacking++
		}
	}
	switch coverage := a.param("min_coverage", 0.9); {
	case lacking == 0 || coverage == 0 || a.isAboutUp():
		return false
	case lacking == all || coverage == 1:
		return true
	default:
		return lacking > 1 && (all-lacking)/all < coverage
	}
}

func (a *answer) isAboutUp() bool { return strings.Contains(a.expr.String(), "(up{") }

func (a *answer) isAway(id string) bool {
	states := []string{"absent", "down", record.CatchingUp}
	return slices.ContainsFunc(a.Producers.Absent, func(p record.Absent) bool { return p.ID == id && slices.Contains(states, p.State) })
}

func (a *answer) hasGap(id string) bool {
	return slices.ContainsFunc(a.Producers.Absent, func(p record.Absent) bool { return p.ID == id && (p.State == record.Gap || p.State == record.Failing) })
}
