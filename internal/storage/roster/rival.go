package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

// A rival is a sample from a time that its series has gone past, perhaps with another replica's samples. It is saved
// unless the series has a sample for its scrape. Only the saved samples can tell that for every hole, however many there are.

// asRival gives a sample its series' interval, or else the best guess at that.
func (p *Producer) asRival(s Sample, interval int64) Sample {
	s.rival = int32(min(cmp.Or(interval, p.guess(&p.series[s.Series])), maxGap))
	return s
}

func (p *Producer) guess(s *series) int64 {
	return cmp.Or(s.scrapeInterval(), p.interval, firstInterval)
}

// reach is how far on either side of a doubtful sample the saved ones matter.
func (s *Sample) reach() int64 {
	if s.rival == 0 {
		return 0
	}
	return max(int64(s.rival)*3/2, 3*firstInterval)
}

// markRivals is for an import into a producer that has replicas. The history is one replica's, and from the time
// at which they began to push, a series may have followed another. The samples are in order.
func (in *Intake) markRivals() {
	p, kept := in.Producer, in.Samples[:0]
	if p.leader == 0 {
		return
	}
	for some := range bySeries(in.Samples) {
		state, interval := &p.series[some[0].Series], medianGap(some)
		for _, s := range some {
			switch rival := p.asRival(s, cmp.Or(int64(s.stated), interval)); {
			case s.Doubtful && s.T > p.pairedFrom-int64(rival.rival):
				kept = append(kept, rival)
			case s.Doubtful || state.replica == 0 || state.has(stale) || s.T > state.last+int64(rival.rival)/2:
				kept = append(kept, s)
			}
		}
	}
	in.Samples = kept
}

// A scrapeTimes is the times of a series' saved samples: all, and those that are no stale markers.
type scrapeTimes struct{ all, values []int64 }

func timesOf(saved *promql.Series) *scrapeTimes {
	var times scrapeTimes
	add := func(s Sample) {
		times.all = append(times.all, s.T)
		if !s.isMarker() {
			times.values = append(times.values, s.T)
		}
	}
	for _, p := range saved.Floats {
		add(Sample{T: p.T, F: p.F})
	}
	for _, p := range saved.Histograms {
		add(Sample{T: p.T, H: p.H})
	}
	slices.Sort(times.all)
	slices.Sort(times.values)
	return &times
}

// hasScrape reports whether a rival's series has a sample for its scrape. A stale marker does not stand for a later
// value, as one replica may have reached a target that the other could not.
func (p *Producer) hasScrape(s *Sample, saved *scrapeTimes, d *doubts) bool {
	times, before, after := saved.values, d.takenValue, batch.Forever
	if s.isMarker() {
		times, before = saved.all, d.taken
	}
	if last := p.series[s.Series].last; s.T > last { // It was forgotten. All that it has had since is from this replica.
		since, _ := slices.BinarySearch(times, last+1)
		times, before = times[since:], batch.Never
	}
	i, _ := slices.BinarySearch(times, s.T)
	if i > 0 {
		before = max(before, times[i-1])
	}
	if next, _ := slices.BinarySearch(saved.all, s.T); next < len(saved.all) {
		after = saved.all[next]
	}
	// The two sides differ a little. Or a replica that is half an interval from the other could, by jitter, miss a hole on both.
	// Before the first sample there is only one side, and so there is for a sample that is far from the start of its hole.
	interval, slack := int64(s.rival), int64(s.rival)/50
	if s.T > before+2*interval {
		slack = 0
	}
	if s.T <= before+interval/2 || after <= s.T+interval/2-slack || after < before+interval*3/2 {
		return true
	}
	// A gap of two intervals or more that is as long as one beside it, and was never missed, is from a time when the series was scraped less often.
	alike := func(j int) bool {
		if j < 1 || j >= len(times) || i == 0 || i == len(times) {
			return false
		}
		gap, beside := times[i]-times[i-1], times[j]-times[j-1]
		return gap > int64(s.rival)*7/4 && max(gap-beside, beside-gap) <= beside/50
	}
	if !alike(i-1) && !alike(i+1) || p.lacksAt(s.Series, s.T) {
		return false
	}
	next, _ := slices.BinarySearch(saved.all, times[i-1]+1)
	return next == len(saved.all) || saved.all[next] >= times[i] // A marker in the gap shows that it was scraped then.
}

// lacksAt reports whether a series is known to lack a sample at about a time.
func (p *Producer) lacksAt(series int32, t int64) bool {
	return slices.ContainsFunc(p.absences, func(a *Absence) bool { return a.From-a.Interval/2 < t && t <= a.To && a.Series.Has(series) })
}
