package world

import (
	"math"
	"time"
)

const (
	longestStall = 100 * time.Second
	// RolloutSpread is how long it takes until every host has been let at a new plan.
	RolloutSpread = 90 * time.Second
	// recovery is how long after its trouble a host may still be catching up.
	recovery = 20 * time.Second
)

// A Schedule is the measured part of a run. Its events are offsets from Start, and 0 means never.
type Schedule struct {
	Start    time.Time
	Duration time.Duration

	Rollout   time.Duration // some panels of every dashboard change
	Restart   time.Duration // one collector in 40 is killed, and started again
	Cutoff    time.Duration // a depot loses its link
	CutoffFor time.Duration
	Incident  time.Duration // a region goes dark, another limps, and everybody comes to look
}

// During reports whether t is within some time after an event.
func (s Schedule) During(event, lasts time.Duration, t time.Time) bool {
	since := t.Sub(s.Start) - event
	return event > 0 && since >= 0 && since < lasts
}

// End is when the last refresh is due.
func (s Schedule) End() time.Time { return s.Start.Add(s.Duration) }

// Dies reports whether the host is frozen from a run's start to its end.
func (h Host) Dies() bool { return h.Index%2500 == 3 }

// Restarts reports whether the host is among those of Schedule.Restart.
func (h Host) Restarts() bool { return h.Index%40 == 1 }

// CutDepot is the depot of Schedule.Cutoff. It is of about the mean size.
func (f *Fleet) CutDepot() string { return name("depot", len(f.depots)/3) }

// RolloutDelay is how long after a rollout begins the host may fetch the plan.
func (h Host) RolloutDelay() time.Duration {
	return time.Duration(unit(mix(h.key, saltRollout)) * float64(RolloutSpread))
}

// StalledUntil returns the end of the last stall of the host's link that began by t, if that was recent.
// One interval in 1,000 starts a stall, one in 5 on the one link in 500 that is bad, and 15% in a region that limps.
func (h Host) StalledUntil(s Schedule, t time.Time) (until time.Time) {
	badLink := mix(h.key, saltLink)%500 == 0
	for scrape := h.ScrapeAt(t.Add(-longestStall - recovery).UnixMilli()); h.TimeOf(scrape) <= t.UnixMilli(); scrape++ {
		draw, began := mix(mix(h.key, saltStall), uint64(scrape)), time.UnixMilli(h.TimeOf(scrape))
		u, seconds := unit(mix(draw, 0)), 0.0
		logNormal := func(median, sigma float64) float64 { return median * math.Exp(sigma*math.Sqrt2*math.Erfinv(2*u-1)) }
		switch {
		case draw%1000 == 0:
			seconds = min(logNormal(8, 1), longestStall.Seconds())
		case badLink && draw%5 == 1:
			seconds = 2 + 18*u
		case h.Region == limpingRegion && draw%100 < 15 && s.During(s.Incident, limpsFor, began):
			seconds = min(logNormal(6, 0.8), 45)
		default:
			continue
		}
		if end := began.Add(time.Duration(seconds * float64(time.Second))); end.After(until) {
			until = end
		}
	}
	return until
}

// Silenced reports whether the host's link carries nothing at t, or did so a while before. The end of a run mends every cut.
func (f *Fleet) Silenced(h Host, s Schedule, t time.Time, before time.Duration) bool {
	cut := func(event, lasts time.Duration) bool { return s.During(event, min(lasts, s.Duration-event)+before, t) }
	return cut(s.Cutoff, s.CutoffFor) && h.Depot == f.CutDepot() || cut(s.Incident, darkFor) && h.Region == darkRegion || t.Sub(h.StalledUntil(s, t)) < before
}

// Troubled reports whether the run itself keeps the host from being complete at t.
func (f *Fleet) Troubled(h Host, s Schedule, t time.Time) bool {
	return h.Dies() || h.Restarts() && s.During(s.Restart, 2*recovery, t) || f.Silenced(h, s, t, recovery)
}

// UnderCovered applies the default min_coverage to a group of which some producers are lacking.
func UnderCovered(lacking, all int) bool {
	return lacking > 0 && lacking == all || lacking > 1 && 10*lacking > all
}
