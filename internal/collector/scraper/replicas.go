package scraper

import (
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/collector/stream"
)

// The servers of a pair that is federated have the same series, but for a replica label, which is not saved. A collector is one sender,
// so the cluster cannot tell the two apart as it does for pushes. The collector takes each series from one of them, for as long as
// that has it as well as the other. A target whose scrape has only the other, as behind a load balancer, takes that one's.

// readsWithin is how long after its timestamp a sample may have been read: the default timeout of a scrape.
const readsWithin = 10_000

// A replicated is a sample that has had a replica label.
type replicated struct {
	stream.Sample
	producer, replica string
	scraped           labels.Labels // with that label
}

// leaders says from which replica each such series is taken. The zero value is ready.
type leaders struct {
	mu       sync.Mutex // guards bySeries, and comes after a target's
	bySeries map[labels.Labels]leader
}

type leader struct {
	target  *target
	replica string
	until   int64 // it has missed a scrape by then
	given   int64 // the target's last scrape that has had a sample of the series
	slow    int64 // until then the servers are taken to scrape more seldom than the target is scraped
	t       int64 // its newest sample
	f       float64
	h       *histogram.FloatHistogram
	rival   rival
}

// A rival is the newest sample that another replica has offered.
type rival struct {
	t, step int64 // the latter is the time since the one before, or 0
	f       float64
	until   int64
}

func (r *rival) hear(s stream.Sample, until int64) {
	if s.T > r.t && r.t != 0 {
		r.step = s.T - r.t
	}
	if s.T >= r.t {
		r.t, r.f, r.until = s.T, s.F, until
	}
}

// outdoes reports whether the rival has a scrape that the leader's server has missed or failed. Such a server goes on answering,
// with its last samples or with an up of 0.
func (r rival) outdoes(s stream.Sample, now int64) bool {
	if r.step == 0 || now > r.until {
		return false
	}
	widestStep := r.step * 3 / 2
	differsOnZero := s.F == 0 && r.f != 0 && s.T <= r.t+widestStep
	return r.t > s.T+widestStep || (differsOnZero && isUp(s))
}

func isUp(s stream.Sample) bool { return s.Labels.Get(model.MetricNameLabel) == "up" }

// elect adds to a target's last scrape the samples that no other replica supplies, and has the target forget the others' series.
func (l *leaders) elect(t *target, offered []replicated, found scrapes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bySeries == nil {
		l.bySeries = map[labels.Labels]leader{}
	}
	give := func(s replicated) { found.of(s.producer).Samples = append(found.of(s.producer).Samples, s.Sample) }
	for _, s := range offered {
		if former := t.series[s.scraped]; former != nil { // An earlier run has saved the label. Without a marker, both would count.
			former.stamped = 0
		}
	}
	for _, takes := range []func(*target, *replicated) bool{l.goesOn, l.takesOver, l.repeats} {
		offered = slices.DeleteFunc(offered, func(s replicated) bool {
			taken := takes(t, &s)
			if taken {
				give(s)
			}
			return taken
		})
	}
	if len(l.bySeries) == 0 {
		return
	}
	for name := range t.series {
		if present, led := l.bySeries[name]; led && present.target != t && t.last <= present.until {
			delete(t.series, name)
			t.changed = true
		}
	}
}

// goesOn takes the leader's own sample, or the first of a series. If the leader is outdone its lead runs out.
func (l *leaders) goesOn(t *target, s *replicated) bool {
	present, led := l.bySeries[s.Labels]
	if led && (!present.is(t, s) || present.rival.outdoes(s.Sample, t.last)) {
		return false
	}
	present.noteRepeat(t, s.T == present.t)
	l.bySeries[s.Labels] = present.with(t, s)
	return true
}

// takesOver takes another replica's sample if the leader has none to give.
func (l *leaders) takesOver(t *target, s *replicated) (takes bool) {
	present := l.bySeries[s.Labels]
	if present.is(t, s) {
		return false
	}
	present.noteRepeat(t, s.T == present.rival.t)
	present.rival.hear(s.Sample, t.leadsUntil())
	if takes = present.yieldsTo(t, s); takes {
		present.rival = rival{t: present.t, step: present.rival.step, f: present.f, until: present.until}
		present = present.with(t, s)
	}
	l.bySeries[s.Labels] = present
	return takes
}

// repeats puts the newest sample in the place of one that the leader's own target has passed over. Otherwise the series would end.
func (l *leaders) repeats(t *target, s *replicated) bool {
	present := l.bySeries[s.Labels]
	if present.target != t || present.given == t.last {
		return false
	}
	present.given = t.last
	l.bySeries[s.Labels] = present
	s.Sample = stream.Sample{Labels: s.Labels, T: present.t, F: present.f, H: present.h}
	return true
}

func (t *target) leadsUntil() int64 { return t.last + t.interval*11/10 }

func (p leader) is(t *target, s *replicated) bool { return p.target == t && p.replica == s.replica }

func (p leader) with(t *target, s *replicated) leader {
	p.target, p.replica, p.until, p.given = t, s.replica, t.leadsUntil(), t.last
	p.t, p.f, p.h = s.T, s.F, s.H
	return p
}

func (p *leader) noteRepeat(t *target, isRepeat bool) {
	if isRepeat {
		p.slow = t.last + 2*max(p.rival.step, t.interval)
	}
}

// yieldsTo reports whether another replica's sample is the series' next.
func (p leader) yieldsTo(t *target, s *replicated) bool {
	fakesReset := s.F < p.f && s.T < p.t+readsWithin && !isUp(s.Sample)
	switch {
	case s.T <= p.t:
		return false
	case p.target != t:
		return t.last > p.until && !fakesReset
	case p.given == t.last, fakesReset && s.T <= p.given: // One that is dated after the last scrape was also read after it.
		return false
	case t.last <= p.slow && (p.rival.step == 0 || s.T <= p.t+p.rival.step/2): // It is of the turn that has been saved.
		return false
	}
	isDownAlone := s.F == 0 && p.f != 0 && s.T <= p.t+max(p.rival.step, 2*t.interval)*3/2
	return !isDownAlone || !isUp(s.Sample)
}

// passOn gives a target the lead that the one it replaces has had.
func (l *leaders) passOn(t, successor *target) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name := range t.series {
		if present := l.bySeries[name]; present.target == t {
			present.target = successor
			l.bySeries[name] = present
		}
	}
}

func (l *leaders) expire(now int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.bySeries, func(_ labels.Labels, present leader) bool { return now > present.until+lookback })
}
