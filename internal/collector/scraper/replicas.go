package scraper

import (
	"cmp"
	"maps"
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

// slowFor is for how many scrapes a repeated sample is remembered. Behind a balancer only some of them can show one.
const slowFor = 32

// A replicated is a sample that has had a replica label.
type replicated struct {
	stream.Sample
	replica string
	scraped labels.Labels // with that label
}

// leaders says from which replica each such series is taken.
type leaders struct {
	mu        sync.Mutex // guards the rest, and comes after a target's
	bySeries  map[labels.Labels]leader
	spellings map[labels.Labels]spelling // by the normalized series; see bounds.go
}

// An offer is the newest sample that one replica has had of a series.
type offer struct {
	target  *target
	replica string
	until   int64 // it has missed a scrape by then
	t       int64
	f       float64
	h       *histogram.FloatHistogram
}

func offerOf(t *target, s replicated) offer {
	return offer{t, s.replica, t.last + t.interval*11/10, s.T, s.F, s.H}
}

func (o offer) isFrom(other offer) bool {
	return o.target == other.target && o.replica == other.replica
}

type leader struct {
	offer
	giver *target // the last to have a sample of the series in its scrape. It answers for the series' end until another has had one
	rival offer   // the newest of the other replicas
	step  int64   // the time since the rival's one before, or 0
	given int64   // the last scrape that has had a sample of the series
	saved int64   // the first that has had its newest
	slow  int64   // until then the servers are taken to scrape more seldom than they are federated,
	pace  int64   // and this often
	spare int64   // the leader's newest sample if that is not saved, since it came too late or was of a saved turn; or 0
	down  *offer  // the newest up of 0 that has been passed over, or nil
}

func isUp(l labels.Labels) bool { return l.Get(model.MetricNameLabel) == "up" }

// elect adds to a target's last scrape the samples that no other replica supplies, and has the target forget the others' series.
func (l *leaders) elect(t *target, offered []replicated, found scrapes, producerLabel string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	give := func(s stream.Sample) {
		scrape := found.of(s.Labels.Get(producerLabel))
		scrape.Samples = append(scrape.Samples, s)
	}
	for _, s := range offered {
		if former := t.series[s.scraped]; former != nil { // An earlier run has saved the label. Without a marker, both would count.
			former.stamped = 0
		}
	}
	var others []replicated
	for _, s := range l.respell(t, offered) {
		if l.goesOn(t, s) {
			give(l.shown(s))
		} else {
			others = append(others, s)
		}
	}
	isPassedOver := map[labels.Labels]bool{}
	for _, s := range others {
		if takes, isOwn := l.takesOver(t, s); takes {
			give(l.shown(s))
		} else if isOwn {
			isPassedOver[s.Labels] = true
		}
	}
	if len(l.bySeries) == 0 {
		return
	}
	for name := range t.series {
		present, led := l.bySeries[name]
		isLacking := present.giver == t && present.given != t.last && !t.failed
		awaitsLeader := present.target != t && t.last <= present.until
		isElsewhere := isLacking && (present.hasRival(t.last) || awaitsLeader)
		switch {
		case !led:
		case present.giver != t && t.last <= present.until:
			delete(t.series, name)
			t.changed = true
		case isElsewhere, isLacking && isPassedOver[name]: // It has not ended.
			present.standIn(t, name)
			l.bySeries[name] = present
			give(present.repeat(name))
		}
	}
}

func (o offer) repeat(name labels.Labels) stream.Sample {
	return stream.Sample{Labels: name, T: o.t, F: o.f, H: o.h}
}

// shown returns a leader's sample, or the last that was saved if this one is not to be.
func (l *leaders) shown(s replicated) stream.Sample {
	if present := l.bySeries[s.Labels]; present.t != s.T {
		return present.repeat(s.Labels)
	}
	return s.Sample
}

// goesOn takes the leader's own sample unless it is outdone, or the first of a series.
func (l *leaders) goesOn(t *target, s replicated) bool {
	present, led := l.bySeries[s.Labels]
	o := offerOf(t, s)
	if led && (!o.isFrom(present.offer) || present.isOutdone(o, s.Labels)) {
		return false
	}
	present.learnPace(o, present.newest())
	if present.spare != 0 && o.t == present.spare {
		present.until = o.until
	} else {
		if o.t != present.t {
			present.saved = t.last
		}
		present.offer, present.spare = o, 0
	}
	present.giver, present.given = t, t.last
	l.bySeries[s.Labels] = present
	return true
}

// takesOver takes another replica's sample if the leader has none to give. isOwn says that the target answers for the series.
func (l *leaders) takesOver(t *target, s replicated) (takes, isOwn bool) {
	present, o := l.bySeries[s.Labels], offerOf(t, s)
	if o.isFrom(present.offer) {
		present.passOver(o, s.Labels)
		l.bySeries[s.Labels] = present
		return false, present.giver == t
	}
	present.learnPace(o, present.rival)
	if o.t > present.rival.t && present.rival.t != 0 {
		present.step = o.t - present.rival.t
	}
	if o.t >= present.rival.t {
		present.rival = o
	}
	if takes = present.yieldsTo(o, s.Labels); takes {
		present.handTo(o)
	} else {
		present.passOver(o, s.Labels)
	}
	l.bySeries[s.Labels] = present
	return takes, present.giver == t
}

// newest is the leader's last offer, as to its time.
func (p *leader) newest() offer {
	o := p.offer
	o.t = cmp.Or(p.spare, o.t)
	return o
}

// handTo makes another replica the leader. A slow series' sample may have waited on that one's page, and is then not saved.
func (p *leader) handTo(o offer) {
	t, spare := o.target, int64(0)
	isSpare := p.hasTurnOf(o) || p.isSealed(o)
	if t != p.target && t.last <= p.slow && isSpare {
		spare, o.t, o.f, o.h = o.t, p.t, p.f, p.h
	} else {
		p.saved = t.last
	}
	p.offer, p.rival, p.spare = o, p.offer, spare
	p.giver, p.given = t, t.last
}

// isSealed reports whether answers may have covered a sample's time.
// The first scrape that fails or lacks the series moves the seal too.
func (p *leader) isSealed(o offer) bool {
	scraped, interval := p.given, o.target.interval
	if o.target.last >= scraped+interval {
		scraped += interval
	}
	return o.t <= scraped-stream.LeastLag(interval)
}

// learnPace takes two offers of one replica. One that repeats its sample is slower than the target, and one that is only a scrape on is not.
func (p *leader) learnPace(o, before offer) {
	now, interval := o.target.last, o.target.interval
	switch gap := o.t - before.t; {
	case !o.isFrom(before) || gap < 0:
	case gap == 0:
		p.slow = now + max(slowFor*interval, 2*p.pace)
	case gap <= interval*11/10:
		p.slow, p.pace = 0, gap
	case now > p.slow || p.pace <= interval*11/10 || gap < p.pace:
		p.pace = gap
	}
}

// isOutdone reports whether the rival has a scrape that the leader's server has missed or failed. Such a server goes on answering,
// with its last samples or with an up of 0.
func (p *leader) isOutdone(o offer, name labels.Labels) bool {
	if p.step == 0 || o.target.last > p.rival.until {
		return false
	}
	widestStep := p.step * 3 / 2
	differsOnZero := o.f == 0 && p.rival.f != 0 && o.t <= p.rival.t+widestStep
	isDownAlone := differsOnZero && isUp(name) && !p.confirmsDown(o)
	wasDown := p.down != nil && p.down.isFrom(o) && o.t <= p.down.t+widestStep
	awaitsRival := wasDown && o.f != 0 && max(p.t, p.rival.t) < p.down.t // A 0 of that one's could not be saved after this.
	return p.rival.t > o.t+widestStep || isDownAlone || awaitsRival
}

func (p *leader) passOver(o offer, name labels.Labels) {
	if isNewest := p.down == nil || o.t > p.down.t; isNewest && o.f == 0 && isUp(name) {
		p.down = new(o)
	}
}

// confirmsDown reports whether a sample is an up of 0, and another replica has had one within a step of it.
func (p *leader) confirmsDown(o offer) bool {
	if p.down == nil || o.f != 0 {
		return false
	}
	return !o.isFrom(*p.down) && max(o.t-p.down.t, p.down.t-o.t) <= max(p.step, o.target.interval)*11/10
}

func (p *leader) mayFakeReset(o offer, name labels.Labels) bool {
	return o.f < p.f && o.t < p.t+readsWithin && !isUp(name)
}

// yieldsTo reports whether another replica's sample, which its target has just read, is the series' next.
func (p *leader) yieldsTo(o offer, name labels.Labels) bool {
	t := o.target
	isGiven := p.giver == t && p.given == t.last
	switch {
	case o.t <= p.t:
		return false
	case p.f != 0 && p.confirmsDown(o) && !isGiven:
		return true
	case t != p.target:
		return t.last > p.until && !p.mayFakeReset(o, name)
	case p.given == t.last, o.t <= p.saved && p.mayFakeReset(o, name): // One that is dated after that scrape was also read after it.
		return false
	case t.last <= p.slow && p.hasTurnOf(o):
		return false
	}
	isDownAlone := o.f == 0 && p.f != 0 && o.t <= p.t+max(p.step, 2*t.interval)*3/2
	return !isDownAlone || !isUp(name)
}

// hasTurnOf reports whether another replica's sample is of the turn that has been saved. If the two are half a turn apart, that holds one way only.
func (p *leader) hasTurnOf(o offer) bool {
	return p.pace == 0 || cmp.Or(cmp.Compare(o.t, p.t+p.pace/2), cmp.Compare(o.replica, p.replica)) < 0
}

// hasRival reports whether another replica still has the series, and keeps up.
func (p *leader) hasRival(now int64) bool { return now <= p.rival.until && p.rival.t > p.t-2*p.step }

// standIn is for a scrape of the leader's target that has no sample to save. If another target has read the next, that one
// leads from now on. Otherwise the last is repeated, and the lead runs out.
func (p *leader) standIn(t *target, name labels.Labels) {
	isNext := p.rival.t > p.t+p.step/2 && !p.mayFakeReset(p.rival, name)
	isInTime := t.last > p.slow || !p.isSealed(p.rival)
	if canTakeOver := p.rival.target != t && p.hasRival(t.last); canTakeOver && isNext && isInTime {
		p.offer, p.rival, p.saved, p.spare = p.rival, p.offer, t.last, 0
	}
	p.given = t.last
}

// passOn gives a target the lead that the one it replaces has had.
func (l *leaders) passOn(t, successor *target) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name := range t.series {
		if present := l.bySeries[name]; present.giver == t {
			if present.target == t {
				present.target = successor
			}
			present.giver = successor
			l.bySeries[name] = present
		}
	}
}

func (l *leaders) expire(now int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.bySeries, func(_ labels.Labels, present leader) bool { return now > present.until+lookback })
	maps.DeleteFunc(l.spellings, func(_ labels.Labels, own spelling) bool { return now > own.until+lookback })
}
