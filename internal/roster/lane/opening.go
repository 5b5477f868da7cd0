package lane

import (
	"slices"
)

// A Prometheus sends one scrape in several requests. Once a target is known, each of its series is waited for. But nobody knows the
// series of its first good scrape, so the rest of that is waited for as a whole.

// An opening is such a scrape.
type opening struct {
	at    int64 // its time, or 0 if none is waited for
	heard int64 // the log time of its first piece
}

// noteOpening takes a time at which a target may have begun.
func (in *Intake) noteOpening(at int64) {
	if in.isRemoteWrite() && in.opening.at == 0 && in.Clock-at <= in.Wait {
		in.opening = opening{at, in.Clock}
		in.eventful = true
	}
}

// noteNewcomer takes the value of a series that is new or had stopped. If its target had stopped too, its up is still to come.
func (in *Intake) noteNewcomer(sample *Sample) {
	if in.newcomer || sample.Doubtful || !in.isRemoteWrite() || in.reports == 0 {
		return
	}
	in.newcomer = true
	ups := in.upsOf(sample.Series)
	stopped := len(ups) > 0 && !slices.ContainsFunc(ups, func(up int32) bool { return !in.hadStopped(in.at(up), sample.T) })
	if stopped || !in.HasUp() && in.oldest == sample.T {
		in.noteOpening(sample.T)
	}
}

// hadStopped reports whether an up has its stale marker, or has missed a turn before a scrape that has only just been made.
func (l *Lane) hadStopped(up *series, scraped int64) bool {
	fresh := l.Clock-scraped <= up.delay.millis()+l.Times.Overdue.Milliseconds()/2
	return up.has(stale) || fresh && scraped > up.last+up.usual(FirstInterval)*3/2
}

// awaitOpening holds the seal before a first scrape that has not come whole.
func (v *review) awaitOpening() {
	o := v.opening
	if o.at == 0 {
		return
	}
	if v.mayReplace(o.at) { // The other target's timer ends the wait.
		v.complete = min(v.complete, o.at-1)
		return
	}
	if v.now > o.heard+v.overdue*3/4 || v.isWhole(o.at) {
		v.showShortOpening(o.at)
		v.opening = opening{}
		return
	}
	v.complete = min(v.complete, o.at-1)
	v.next = min(v.next, o.heard-v.overdue/4)
}

// mayReplace reports whether a first scrape may be that of a target under new labels, whose old ones are still waited for. Both would be counted.
func (v *review) mayReplace(at int64) bool {
	const longestInterval, mostTargets = 30_000, 64 // A longer wait would make answers stale.
	if v.state != Live || len(v.upList) > mostTargets {
		return false
	}
	began := v.scrapes.UpsAt(at)
	for up := range v.ups.All {
		s := v.at(up)
		_, due := v.expect(s)
		waited := s.status == expected && s.last < at && v.now <= due+v.overdue && 0 < s.interval() && s.interval() <= longestInterval
		if waited && slices.ContainsFunc(began, func(next int32) bool { return v.areSiblings(next, up) }) {
			return true
		}
	}
	return false
}

// isWhole goes by the scrape's count if its sender states one. Otherwise a target that is back takes its up and any one series,
// and a new producer is not held up, since many senders have nothing but one request to send.
func (v *review) isWhole(at int64) bool {
	ups := v.scrapes.UpsAt(at)
	switch {
	case v.reports > len(v.upList):
		return len(ups) > 0 && !slices.ContainsFunc(ups, func(up int32) bool { return v.judged.IsShort(up, at) })
	case v.oldest == at:
		return true
	}
	hasOthers := false
	hadOthers := false
	for _, s := range v.all {
		if !s.has(isUp) {
			hadOthers = true
			hasOthers = hasOthers || s.last >= at
		}
	}
	return len(ups) > 0 && (hasOthers || !hadOthers)
}
