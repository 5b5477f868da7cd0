package feeds

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
)

// A matchTimer times an input's regular expressions. What they cost depends on the values, and so cannot be told from the text.
type matchTimer struct {
	stopwatch func() time.Duration

	leeway time.Duration // how many times the usual allowance it has; zero if the input is not timed
	tried  time.Duration // series
	took   time.Duration
	last   time.Duration
}

// tick comes before a series is tried, and reports whether it may be. A nil timer lets everything go on.
// Once it has said no it counts no more, or the series that were skipped would earn an allowance, and the overrun would not show.
func (m *matchTimer) tick() bool {
	// Anything beyond longest, between two looks at the clock, is taken for a pause of the process.
	const every, longest = 4, 4 * time.Millisecond
	if m == nil || m.leeway == 0 {
		return true
	} else if m.overrun() {
		return false
	}
	m.tried++
	if m.tried%every == 0 {
		now := m.stopwatch()
		m.took, m.last = m.took+min(now-m.last, longest), now
	}
	return !m.overrun()
}

// overrun allows for each series about what one step of a plain view may take.
func (m *matchTimer) overrun() bool {
	const base, perSeries = 50 * time.Millisecond, 20 * time.Microsecond
	return m.leeway > 0 && m.took > m.leeway*(base+perSeries*m.tried)
}

// ErrSlowMatch ends the search for an input's feeders, since every other input waits meanwhile.
var ErrSlowMatch = errors.New("its regular expressions take too long to try on every series; use fewer wildcards")

// matchesAll reports whether each selector may select some series. Every host has the other side of a join such as `x{region="a"} * on (instance) build_info`.
func (in *Input) matchesAll(list *seriesList) bool {
	return !slices.ContainsFunc(in.selectors, func(matchers []*labels.Matcher) bool {
		_, possible := list.names.Open(make([]*labels.Matcher, 0, 8), matchers)
		return !possible
	})
}

// match appends the positions of the series that any selector selects.
func (in *Input) match(series []int32, list *seriesList, timer *matchTimer) []int32 {
	for _, matchers := range in.selectors {
		if !timer.tick() {
			break
		}
		open, possible := list.names.Open(make([]*labels.Matcher, 0, 8), matchers)
		if !possible {
			continue
		}
		shapes := list.names.Shapes()
		for i := range list.names.Candidates(open) {
			if timer.tick() && engine.Matches(open, shapes[i]) {
				series = append(series, int32(i))
			}
		}
	}
	if len(in.selectors) > 1 {
		slices.Sort(series)
	}
	return slices.Compact(series)
}
