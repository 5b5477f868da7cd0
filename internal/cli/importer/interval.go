package importer

import "slices"

const (
	// provingGaps is how many gaps alike it takes to show that an interval has grown, and not that scrapes were missed.
	provingGaps = 10
	// tellingGaps is how many show a first interval, or a shorter one. A mistake there names too much, and never too little.
	tellingGaps = 3
	// maxNotes bounds the changes of one series' interval in each shortestSlice, so that a batch has room for them.
	maxNotes = 16
)

// intervalAt returns a series' interval from one of its samples on, given the one up to there. Either is 0 if the series
// has none. gap gives the time between each two samples from there on, and 0 from where the series stops.
func intervalAt(before int64, gap func(int) int64) int64 {
	next := gap(0)
	steady := func(gaps int) bool {
		for k := 1; k < gaps; k++ {
			if !alike(next, gap(k)) {
				return false
			}
		}
		return next > 0 && next <= longestInterval
	}
	switch {
	case before != 0 && (next == 0 || alike(before, next)):
		return before
	case before != 0 && next > before && steady(provingGaps), (before == 0 || next < before) && steady(tellingGaps):
		return next
	case before != 0:
		return before
	}
	var gaps []int64
	for k := 0; k < provingGaps && gap(k) != 0; k++ {
		gaps = append(gaps, gap(k))
	}
	if len(gaps) < 2 {
		return 0
	}
	slices.Sort(gaps)
	median := gaps[(len(gaps)-1)/2]
	if usual := slices.DeleteFunc(slices.Clone(gaps), func(g int64) bool { return !alike(median, g) }); 2*len(usual) > len(gaps) && median <= longestInterval {
		return median
	}
	return 0
}

func alike(interval, gap int64) bool { return max(interval-gap, gap-interval) <= interval/10 }
