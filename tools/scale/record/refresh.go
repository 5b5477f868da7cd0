package record

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"vouch/tools/scale/world"
)

// kept is how many of the slowest refreshes a record keeps for each tick, and so can name for any span.
const kept = 20

// A Refresh is one of a dashboard, told by its slowest panel.
type Refresh struct {
	Due     time.Time
	Seconds float64 // infinite if the panel failed
	Scope   world.Scope
	Expr    string
	Server  string // the last that was heard
	Failure string
}

// InStep names the histogram of the dashboards that were due in one second of a step.
func InStep(second int) string { return fmt.Sprintf("%s in second %d", Dashboard, second) }

// Second is that of its step in which the refresh was due.
func (f Refresh) Second() int { return int(f.Due.Sub(f.Due.Truncate(world.Refresh)) / time.Second) }

// Refreshed records a refresh.
func (r *Record) Refreshed(f Refresh) {
	r.Observe(Dashboard, f.Due, f.Seconds)
	r.Observe(InStep(f.Second()), f.Due, f.Seconds)
	tick := r.TickOf(f.Due)
	r.Slow[tick] = slowest(append(r.Slow[tick], f))
}

// Slowest returns the slowest few refreshes of some spans, in that order.
func (r *Record) Slowest(spans ...Span) (all []Refresh) {
	for _, s := range spans {
		for tick := s.From; tick < s.To; tick++ {
			all = append(all, r.Slow[tick]...)
		}
	}
	return slowest(all)
}

func slowest(all []Refresh) []Refresh {
	slices.SortStableFunc(all, func(a, b Refresh) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return all[:min(len(all), kept)]
}
