package lane

import (
	"slices"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Failure belongs to the target. A sender that cannot reach one has nothing of it but its up, and may never have had more: the target
// has just moved to it, or it has lost its folder. Its lane is then failing for the series that the target last had for anybody.

// recentOutage is for how long a failure that is over still takes in series that another lane turns out to have had.
const recentOutage = 15 * 60_000

// inheritAll follows a change in the outcome of some target's scrapes.
func (c *Common) inheritAll() {
	for _, l := range c.Lanes {
		var outages []scrapes.Outage
		if c.Shared || l.collector() != nil { // A lone pusher has a break for each series that it has had.
			outages = l.scrapes.Outages(c.Clock - recentOutage)
		}
		if len(outages) == 0 {
			continue
		}
		byJob := map[string][]scrapes.Outage{}
		for _, o := range outages {
			byJob[l.job(o.Up)] = append(byJob[l.job(o.Up)], o)
		}
		for _, from := range c.Lanes {
			l.inheritFrom(from, byJob)
			from.showSequels(l, byJob)
		}
		l.derive()
		l.record()
	}
}

func (l *Lane) inheritFrom(from *Lane, byJob map[string][]scrapes.Outage) {
	if !from.HasUp() || from.Sender.Kind == evidence.Export {
		return
	}
	for i, s := range from.all {
		if s.has(isUp) || s.last == batch.Never || !l.mayInherit(i) {
			continue
		}
		ups := from.upsOf(i)
		if ups == nil {
			ups = from.upsBeside(s)
		}
		for _, up := range ups {
			if o, found := l.outageOf(up, byJob[l.job(up)]); found {
				l.inherit(i, from, up, o)
			}
		}
	}
}

// mayInherit reports whether the lane has no word of its own on a series as of now.
func (l *Lane) mayInherit(i int32) bool {
	if b, stopped := l.scrapes.Stopped(i); stopped && !b.Inherited && !b.Proven || scrapes.IsReport(l.metric(i)) {
		return false
	}
	return !l.Has(i) || l.at(i).status == ended || l.at(i).first > l.oldest
}

// outageOf finds the one that is of another lane's up, under the same labels or, if that up has stopped by then, under others of its member.
func (l *Lane) outageOf(up int32, outages []scrapes.Outage) (_ scrapes.Outage, found bool) {
	const maxTried = 64
	for _, o := range outages {
		if o.Up == up {
			return o, true
		}
	}
	for _, o := range outages[:min(len(outages), maxTried)] {
		if !l.isBeside(up, o) && l.memberOf(o.Up) == l.memberOf(up) {
			return o, true
		}
	}
	return scrapes.Outage{}, false
}

// isBeside reports whether an up is of another target than an outage's. Its own next turn may be yet to come.
func (l *Lane) isBeside(up int32, o scrapes.Outage) bool {
	if l.scrapes.PartingOf(up, batch.Forever-1).Reached > o.From {
		return true
	} else if !l.GoesBy(format.NeighboursFailAlone) {
		return false
	}
	then := l.scrapes.PartingOf(up, o.From)
	wereBothScraped := then.Removed == 0 && l.Has(up) && l.at(up).first <= o.Reached
	return wereBothScraped || l.teamOf(up) != l.teamOf(o.Up)
}

func (l *Lane) memberOf(i int32) uint64 { return l.Members.Key(l.Labels.Shapes()[i]) }

func (l *Lane) inherit(i int32, from *Lane, up int32, o scrapes.Outage) {
	s := from.at(i)
	parting := from.scrapes.PartingOf(up, o.From)
	gone := s.status == ended && parting.Reached >= s.lastScrape()+s.slack()+int64(bit(!s.has(stale)))
	if gone || s.first >= o.Until || from != l && o.Reached >= s.first || o.Reached > s.lastScrape()+s.slack() {
		return // A scrape has succeeded without the series.
	}
	b := scrapes.Break{Follows: batch.Never, At: max(o.From, s.first), Next: batch.Forever, Inherited: true}
	if l.Has(i) && l.at(i).last >= b.At {
		if l.at(i).first <= b.At {
			return
		}
		b.Next = l.at(i).first
	}
	if parting.Removed != 0 {
		b.Released = !parting.Failed
	}
	if parting.Removed != 0 && o.From <= parting.Removed+3*max(s.usual(0), l.at(o.Up).usual(0)) { // It has only moved.
		b.At = parting.Removed
		b.Released = false
	}
	if theirs, stopped := from.scrapes.Stopped(i); stopped && s.status == failing { // It is one outage, and counts against coverage once.
		b.At = min(b.At, theirs.At)
	}
	l.scrapes.Stop(i, b)
}

// FailsElsewhere reports whether another sender finds one of the producer's targets failing. With honor_labels that target's
// series can be in any shard, and only the collector that is letting it go knows which they are.
func (l *Lane) FailsElsewhere() bool {
	for _, other := range l.Lanes {
		if other != l && other.scrapes.IsFailing() {
			return true
		}
	}
	return false
}

// IsSucceeded reports whether another sender has some series of the producer, or is a collector that is about to.
func (l *Lane) IsSucceeded() bool {
	for _, other := range l.Lanes {
		if other != l && (other.open > 0 || other.Claims()) {
			return true
		}
	}
	return false
}

// Claims reports whether it is a collector that has discovered a target of the producer, and has yet to scrape it.
func (l *Lane) Claims() bool {
	c := l.collector()
	return c != nil && c.since == 0 && l.open == 0 && (l.state != Retired || c.opened > l.complete) && !l.isSilent()
}

// IsClaimed reports whether the sender has let everything go, while another collector is about to scrape the producer.
func (l *Lane) IsClaimed() bool {
	if l.collector() == nil || !slices.ContainsFunc(l.Lanes, func(other *Lane) bool { return other != l && other.Claims() }) {
		return false
	}
	for up := range l.ups.All {
		if l.at(up).goesOn() {
			return l.leaving
		}
	}
	return l.HasUp()
}

// upsBeside returns the first few ups that were in a series' last scrape.
func (l *Lane) upsBeside(s *series) (ups []int32) {
	const maxTried = 64
	tried := 0
	for up := range l.ups.All {
		if l.wasBeside(s, up) {
			ups = append(ups, up)
		}
		tried++
		if tried == maxTried {
			break
		}
	}
	return ups
}
