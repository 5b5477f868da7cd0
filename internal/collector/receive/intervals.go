package receive

import (
	"hash/maphash"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/wire/batch"
)

const (
	// A generation of jobIntervals lasts intervalsLife, and watches up to watchedTargets of each of watchedJobs.
	intervalsLife               = 10 * 60_000
	watchedJobs, watchedTargets = 4096, 8
)

// jobIntervals learns how often each job is scraped, from the ups that pass through. A shard cannot know that of a job's first
// target there, and would have to name each new pod until its second scrape.
type jobIntervals struct {
	mu          sync.Mutex // guards the rest
	since       int64
	now, before map[string]*watchedJob
}

type watchedJob struct {
	shortest int64
	last     map[uint64]int64 // by a hash of an up's labels, which include its replica
}

// An upSeries is one of a push's series whose name is up.
type upSeries struct {
	series
	replica batch.HAReplica
}

// watch takes a push's ups.
func (j *jobIntervals) watch(p *push, now int64) {
	for i := range p.ups {
		j.note(p, &p.ups[i], now)
	}
}

func (j *jobIntervals) note(p *push, up *upSeries, now int64) {
	labels := p.dialect.labelsOf(&up.series)
	name := labelOf(labels, model.JobLabel)
	target := maphash.Bytes(seed, labels) + uint64(up.replica)
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.now == nil || now > j.since+intervalsLife {
		j.since, j.before, j.now = now, j.now, map[string]*watchedJob{}
	}
	job := j.now[string(name)]
	if job == nil && len(j.now) < watchedJobs && len(name) <= maxJobBytes {
		job = &watchedJob{last: map[uint64]int64{}}
		j.now[string(name)] = job
	}
	for n := up.from; job != nil && n < up.to; n++ {
		t := p.samples.Times[n]
		last, watched := job.last[target]
		switch {
		case value.IsStaleNaN(p.samples.Floats[n]):
			delete(job.last, target)
		case watched && t > last:
			job.shortest = shorter(job.shortest, t-last)
			job.last[target] = t
		case !watched && len(job.last) < watchedTargets:
			job.last[target] = t
		}
	}
}

const maxJobBytes = 256

// of returns the shortest interval that a job has lately had, or 0.
func (j *jobIntervals) of(job string) (interval int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, known := range [...]*watchedJob{j.now[job], j.before[job]} {
		if known != nil {
			interval = shorter(interval, known.shortest)
		}
	}
	return interval
}

// shorter passes over an interval that is not known.
func shorter(known, other int64) int64 {
	if known == 0 || other != 0 && other < known {
		return other
	}
	return known
}
