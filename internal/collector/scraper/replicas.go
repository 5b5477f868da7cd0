package scraper

import (
	"maps"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/collector/stream"
)

// The servers of a pair that is federated have the same series, but for a replica label, which is not saved. A collector is one sender,
// so the cluster cannot tell the two apart as it does for pushes. The collector takes each series from one of them, for as long as
// that has it as well as the other.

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
	t       int64 // its newest sample
	f       float64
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
	for _, s := range offered {
		if former := t.series[s.scraped]; former != nil { // An earlier run has saved the label. Without a marker, both would count.
			former.stamped = 0
		}
		if l.leads(t, s) {
			found.of(s.producer).Samples = append(found.of(s.producer).Samples, s.Sample)
		}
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

func (l *leaders) leads(t *target, s replicated) bool {
	present, led := l.bySeries[s.Labels]
	until := t.last + t.interval*11/10
	if led && (present.target != t || present.replica != s.replica) {
		fakesReset := s.F < present.f && s.T < present.t+readsWithin && !isUp(s.Sample)
		if t.last <= present.until || s.T <= present.t || fakesReset {
			present.rival.hear(s.Sample, until)
			l.bySeries[s.Labels] = present
			return false
		}
		present.rival = rival{}
	} else if present.rival.outdoes(s.Sample, t.last) { // It is as if it lacked the series, so its lead runs out.
		return false
	}
	l.bySeries[s.Labels] = leader{t, s.replica, until, s.T, s.F, present.rival}
	return true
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
