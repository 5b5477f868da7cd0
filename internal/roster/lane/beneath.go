package lane

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// noteBeneath takes a batch's samples, in order, before they extend their series. One that is older than its series'
// first shows that the series was already there, so the time between the two is a gap, less what the batch has for
// it. The rest of an import then shrinks that gap as any late samples do, and leaves its holes.
func (l *Lane) noteBeneath(samples []Sample) {
	for from := range samples {
		oldest := &samples[from]
		s := l.at(oldest.Series)
		if oldest.T >= s.first {
			continue
		}
		if s.first != batch.Forever {
			to := from + 1
			for to < len(samples) && samples[to].Series == oldest.Series && samples[to].T < s.first {
				to++
			}
			// History may have been scraped at another interval than the series is now.
			interval := cmp.Or(int64(oldest.stated), medianGap(samples[from:to]), s.usual(FirstInterval))
			if own := s.scrapeInterval(); oldest.stated == 0 && hasRoom(interval, own) && !isSlower(samples[from:to], interval, own) {
				interval = own
			}
			l.shrink(absence.Extent{Cause: absence.Gap, Span: batch.Span{From: oldest.T - 1, To: s.first - 1}, Interval: interval}, samples[from:to])
		}
		s.first = oldest.T
		l.Changed = true
	}
}

// isSlower reports whether some samples keep to their median gap, and never to their series' interval. Otherwise that gap may be a hole.
func isSlower(samples []Sample, median, interval int64) bool {
	alike := 0
	for i := 1; i < len(samples); i++ {
		gap := samples[i].T - samples[i-1].T
		if Similar(gap, interval) {
			return false
		}
		alike += int(bit(Similar(gap, median) && !samples[i-1].IsMarker()))
	}
	return alike >= 2
}

// medianGap is 0 if there are too few samples to tell an interval from a hole.
func medianGap(samples []Sample) int64 {
	if len(samples) < 3 {
		return 0
	}
	gaps := make([]int64, len(samples)-1)
	for i := range gaps {
		gaps[i] = samples[i+1].T - samples[i].T
	}
	slices.Sort(gaps)
	return gaps[(len(gaps)-1)/2]
}
