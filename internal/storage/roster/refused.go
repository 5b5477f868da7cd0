package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// maxRefusedJobs bounds those that a producer remembers, and maxRefusedMetrics the part of them that metrics may take.
const maxRefusedJobs, maxRefusedMetrics = 64, 56

// A refusedJob is how often a job's series are refused, or those of one of its metrics, which may be slower than the
// rest. If all of them are refused, nothing else shows their interval.
type refusedJob struct {
	hash uint32 // of its name, and the metric's
	last int64
	gaps [2]int32 // as of a series
}

// noteLimited notes a sample that a limit has refused, unless it may be a replay of one that is saved.
// later has the times that follow it in its series in the batch.
func (r *Roster) noteLimited(in *Intake, s Sample, l labels.Labels, later []int64) {
	if s.T <= batch.Never || s.isMarker() || in.mayBeSaved(s) {
		return
	}
	interval, from := in.slowest(), s.T-1
	if s.Series < 0 {
		interval = max(interval, in.refusedEvery(metricHash(l.Get(model.JobLabel)), s.T, later))
		if slow := in.Producer.slowMetric(l, s.T, interval); slow > 0 { // Its last refusal may have been taken for a quicker series'.
			interval, from = slow, from-slow
		}
	} else {
		interval = max(interval, in.Producer.series[s.Series].usual(0))
	}
	// It lasts until after the next is due, so that no step passes for complete between two refusals.
	e := absenceSpan{Cause: Limited, Span: batch.Span{From: from, To: s.T + interval*3/2}}
	var a *Absence
	if n := len(r.noted); n > 0 && r.noted[n-1].overlaps(e.Span) {
		a = r.noted[n-1]
		a.absenceSpan = a.hull(e)
	} else {
		a = r.noted.find(e)
	}
	if s.Series >= 0 {
		a.series.add(s.Series)
	} else {
		a.unlisted = a.unlisted.include(l)
	}
}

// mayBeSaved reports whether a sample's series has gone past it, and nothing shows that it went past without it.
func (in *Intake) mayBeSaved(s Sample) bool {
	p := in.Producer
	if s.Series < 0 || s.T > p.series[s.Series].last || in.batch.Kind == batch.Sequenced && s.T > in.stream.sealed {
		return false
	}
	// Any other absence stays as it is, and goes on naming the sample.
	return !slices.ContainsFunc(p.absences, func(a *Absence) bool {
		return a.untimed && a.From < s.T && s.T <= a.To && a.series.has(s.Series)
	})
}

// slowest is the least interval that a refused series is taken to have: the longest of its producer's, since it
// may belong to any of its streams.
func (in *Intake) slowest() int64 {
	p := in.Producer
	if in.longest == 0 {
		in.longest = p.interval
		for i := range p.series {
			if s := &p.series[i]; s.status != ended {
				in.longest = max(in.longest, min(s.usual(0), firstInterval))
			}
		}
		in.longest = cmp.Or(in.longest, firstInterval)
	}
	return in.longest
}

// refusedEvery notes that a job's new series were refused at a time, and returns the interval that this suggests.
func (in *Intake) refusedEvery(job uint32, t int64, later []int64) int64 {
	j := in.Producer.noteRefusal(job, t, firstInterval, maxRefusedJobs)
	switch {
	case j == nil:
		return firstInterval
	case j.gaps[0] != 0 || in.mixed:
		return j.interval()
	case len(later) > 0 && later[0] >= t+oneRound: // The next one will be noted in its turn.
		return min(later[0]-t, firstInterval)
	}
	return firstInterval
}

// slowMetric notes that a metric's new series were refused at a time. It returns the interval at which that happens if
// it is longer than assumed, and else 0.
func (p *Producer) slowMetric(l labels.Labels, t, assumed int64) int64 {
	job, name := l.Get(model.JobLabel), l.Get(model.MetricNameLabel)
	m := p.noteRefusal(31*metricHash(job)+metricHash(name), t, maxInterval, maxRefusedMetrics)
	if m == nil || m.interval() <= assumed*3/2 {
		return 0
	}
	for i, other := range p.names.Shapes() {
		if usual := p.series[i].usual(0); usual != 0 && other.Get(model.MetricNameLabel) == name && p.name(int32(i)).Get(model.JobLabel) == job {
			m.gaps = [2]int32{int32(min(usual, maxInterval))} // A namesake that was taken shows its interval, so these were two incidents.
			break
		}
	}
	if m.interval() <= assumed*3/2 {
		return 0
	}
	return m.interval()
}

// noteRefusal learns intervals up to the longest. It returns nil if the hash is new and there is no room for it.
func (p *Producer) noteRefusal(hash uint32, t, longest int64, room int) *refusedJob {
	i := slices.IndexFunc(p.refusedJobs, func(j refusedJob) bool { return j.hash == hash })
	if i < 0 {
		i = len(p.refusedJobs)
		if i >= room {
			return nil
		}
		p.refusedJobs = append(p.refusedJobs, refusedJob{hash: hash, last: t})
	}
	j := &p.refusedJobs[i]
	if gap := t - j.last; gap > longest*3/2 { // It starts anew.
		j.last, j.gaps = t, [2]int32{}
	} else if gap >= oneRound {
		j.last, j.gaps = t, [2]int32{int32(min(gap, longest)), j.gaps[0]}
	}
	return j
}

func (j *refusedJob) interval() int64 { return (&series{gaps: j.gaps}).interval() }
