package roster

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// This is how a shard reads stale markers until its log is in format.Mended. It goes when format 4 does.

// noteUpUnmended takes a sample that is about to become the newest of an up.
func (p *Producer) noteUpUnmended(s *Sample) {
	up, failed := p.name(s.Series), s.H == nil && s.F == 0
	open := slices.IndexFunc(p.failures, func(f failure) bool { return f.to == batch.Forever && labels.Equal(f.up, up) })
	switch {
	case open >= 0 && !failed:
		p.failures[open].to = s.T
	case open < 0 && failed:
		if len(p.failures) >= maxFailures {
			if over := slices.IndexFunc(p.failures, func(f failure) bool { return f.to != batch.Forever }); over >= 0 {
				p.failures = slices.Delete(p.failures, over, over+1)
			}
		}
		p.failures = append(p.failures, failure{up: up, from: s.T, to: batch.Forever})
	}
}

// markFinalUnmended finds the late stale markers whose batch shows that their scrapes succeeded. Any other may be of a failure.
func (p *Producer) markFinalUnmended(samples []Sample) {
	var succeeded map[int64][]int32 // the ups, by time
	for i := range samples {
		s := &samples[i]
		if !s.Doubtful || !s.isMarker() {
			continue
		} else if succeeded == nil {
			succeeded = map[int64][]int32{}
			for _, up := range samples {
				if p.series[up.Series].has(isUp) && up.F != 0 && len(succeeded[up.T]) < maxFailures {
					succeeded[up.T] = append(succeeded[up.T], up.Series)
				}
			}
		}
		s.final = slices.ContainsFunc(succeeded[s.T], func(up int32) bool { return scrapes(p.name(up), p.name(s.Series)) })
	}
}

// failedUntilUnmended reports whether a series' newest sample, a stale marker, is from a scrape that failed, and
// returns the time of the first that then succeeded, or batch.Forever.
func (p *Producer) failedUntilUnmended(i int32) (recovered int64, failed bool) {
	s := &p.series[i]
	for _, f := range p.failures {
		if f.from <= s.last && s.last < f.to && scrapes(f.up, p.name(i)) {
			return f.to, true
		}
	}
	if c := p.collectorOf(s); c != nil && c.fails(s.last) {
		return batch.Forever, true
	} else if c != nil && s.status == failing {
		return max(c.sealed, s.last+1), true
	}
	return s.last, s.status == failing
}

// stillFailsUnmended reports whether a series' target is failing. A scraper that starts during a failure has never
// seen the series, and so gives it no stale marker.
func (p *Producer) stillFailsUnmended(i int32) bool {
	return slices.ContainsFunc(p.failures, func(f failure) bool { return f.to == batch.Forever && scrapes(f.up, p.name(i)) })
}

// awaitsUpUnmended reports whether the up of the scrape that gave a series its stale marker is still to come.
func (p *Producer) awaitsUpUnmended(i int32, ups []int32) bool {
	return slices.ContainsFunc(ups, func(j int32) bool {
		up := &p.series[j]
		return up.gaps[0] != 0 && shortOf(up.last, up.interval()) <= p.series[i].last && scrapes(p.name(j), p.name(i))
	})
}

// expireFailuresUnmended drops those that no stale marker is likely to be on its way for.
func (p *Producer) expireFailuresUnmended(clock int64) {
	p.failures = slices.DeleteFunc(p.failures, func(f failure) bool {
		if f.to != batch.Forever {
			return f.to+CutLife.Milliseconds() < clock
		}
		_, known := p.Find(f.up)
		return !known
	})
}

func (v *review) scrapeOfUnmended(i int32) (_ scrapeOutcome, recovered int64) {
	s := &v.series[i]
	recovered, failed := v.failedUntilUnmended(i)
	switch c := v.collectorOf(s); {
	case failed:
		return scrapeFailed, recovered
	case v.awaitsUpUnmended(i, v.targets()) && !v.abandoned(s) && (c == nil || c.sealed < s.last):
		return scrapeAwaited, recovered
	}
	return scrapeSucceeded, recovered
}
