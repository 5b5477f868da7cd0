package roster

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// A healthy target that moves takes its series along, since the new collector has samples of them. A failing one shows
// the new collector nothing but its up. Its other series stay with the old collector, which ends them as it lets the target go.
// So the shard takes them to be failing for as long as that up is 0, whoever scrapes it.

// takesOver reports whether a zero is of a target that another sender had until just now, and has removed or may be about to.
// A pusher beside a collector always may be, since the markers of its removals come late, in any order, and with no note.
func (in *Intake) takesOver(zero *Sample) bool {
	up := &in.Producer.series[zero.Series]
	if in.batch.Imported || zero.T > up.last+up.usual(0)+endAfter {
		return false
	} else if in.batch.Kind == batch.Push {
		returns := in.wasDown.Has(zero.Series) && !up.said(covered) // Its own replica had let the target go too.
		return up.has(stale) && in.isFromOther(up) && !returns
	}
	_, first := in.noteOn(zero, batch.Scraped)
	return in.meetsPush(up) || in.changesCollector(up) && (first || up.has(stale) || up.wasLeft())
}

// failingFrom returns when a failure begins that such a zero shows. The markers of a removal have turned out to end nothing.
func (in *Intake) failingFrom(zero *Sample) int64 {
	if up := &in.Producer.series[zero.Series]; up.has(stale) {
		return up.last
	} else if up.wasLeft() || in.meetsPush(up) { // Its own marker was dropped, or may be still to come.
		return up.last + 1
	}
	return zero.T
}

// failFrom does the same if the markers of the removal come second: it has the failure of an up begin by their time.
func (p *Producer) failFrom(up int32, removed int64) {
	name := p.name(up)
	for i := range p.failures {
		if f := p.failures[i]; f.open() && removed < f.from && labels.Equal(f.up, name) {
			p.failures[i].from = removed
			if !f.confined { // A pusher's own markers may have only the time of its first zero to be found by.
				p.failures = append(p.failures, failure{from: f.from, to: f.to, heard: f.heard})
			}
		}
	}
}

// cutShort returns the place of the failure that an up's newest sample, a marker of its removal, has ended, or else -1.
func (p *Producer) cutShort(up int32) int {
	s, name := &p.series[up], p.name(up)
	return slices.IndexFunc(p.failures, func(f failure) bool { return s.has(stale) && f.to >= s.last && labels.Equal(f.up, name) })
}

// reopenStamped is reopen for the series that have no marker, of a target that has moved and has been failing since a time.
func (r *Roster) reopenStamped(in *Intake, up int32, since int64) {
	p := in.Producer
	since = min(since, p.series[up].last)
	for i := range int32(len(p.series)) {
		s := &p.series[i]
		if s.stream != in.number && p.collectorOf(s) != nil && s.status == ended && s.has(stamped) &&
			since < s.heardAt()+s.interval()*3/2+rounding && slices.Contains(r.targetsOf(in).of(i), up) {
			p.setStatus(s, failing)
			s.stream, in.reopened, in.filled = in.number, true, true
		}
	}
	in.targets = nil // The batch may have further failures.
}

// successorOf returns the stream of a sender that may have the targets of a collector that signs off. That is one which has lately had
// a series by turns with it, or a collector that has no series, since it has yet to scrape or its samples have come second.
func (r *Roster) successorOf(p *Producer, from uint8) (successor uint8, found bool) {
	shared := p.isSharedAt(r.clock)
	for n := range p.streams {
		c, number := &p.streams[n], uint8(n+1)
		if number == from || c.exports {
			continue
		}
		if !r.silent(p, c) && (shared || !p.hasSeriesOf(number)) {
			return number, true
		}
	}
	return 0, p.isPushedAt(r.clock)
}

func (p *Producer) hasSeriesOf(stream uint8) bool {
	return slices.ContainsFunc(p.series, func(s series) bool { return s.stream == stream && s.status != ended })
}

// readSignOff drops the stale markers of a collector that signs off if it has a successor, whose samples they would hide until
// its next scrape. Otherwise they are those of a removal.
func (r *Roster) readSignOff(in *Intake) {
	p, left := in.Producer, func(n batch.Note) bool { return n.Kind == batch.Left }
	if !slices.ContainsFunc(in.notes, left) {
		return
	}
	if successor, found := r.successorOf(p, in.number); found {
		in.successor = successor
		for _, n := range in.notes {
			if left(n) {
				in.left.Add(int32(n.Series))
			}
		}
		in.Samples = slices.DeleteFunc(in.Samples, func(marker Sample) bool {
			_, drop := in.noteOn(&marker, batch.Left)
			if drop { // The collector's partials include it.
				p.foreign = max(p.foreign, marker.T)
			}
			return drop && marker.isMarker()
		})
		in.notes = slices.DeleteFunc(in.notes, left)
	}
	for i, n := range in.notes {
		if left(n) && p.series[n.Series].has(stamped) {
			in.notes[i].Kind = batch.Gone
		} else if left(n) {
			in.notes[i].Kind = batch.Removed
		}
	}
}

// passToSuccessor has the series whose markers were dropped awaited from the successor, once the batch's samples have been taken.
// Should it not send them after all, they fall overdue and end.
func (in *Intake) passToSuccessor() {
	for i := range in.left.All {
		s := &in.Producer.series[i]
		if s.stream != in.number || s.status >= failing || s.has(stale) {
			continue
		}
		s.stream, s.flags = in.successor, s.flags|unsealed
		if in.successor != 0 && !s.has(stamped) {
			s.flags |= inherited
		}
	}
}

// awaitOther is for the marker of a removal that is to be saved. Another sender that has the series too may be slower, or may have
// been stopped, which leaves no markers. So the series ends, and is named for as long as that one's last value could have counted.
func (r *Roster) awaitOther(p *Producer, marker Sample) {
	s := &p.series[marker.Series]
	pushed, scraped := s.said(pusherHas) && p.isPushedAt(marker.T), s.said(collectorHas) && s.has(stamped)
	if marker.T > s.last && (pushed || scraped) {
		r.await(p, marker)
	}
}

// awaitFailed does the same if the other sender has only the target's up, and reports whether it has. The marker is then to be saved.
func (r *Roster) awaitFailed(p *Producer, other lastWords, marker Sample, targets func() *targetIndex) bool {
	if s := &p.series[marker.Series]; !marker.isMarker() || marker.T <= s.last || s.status >= failing || s.has(stale) {
		return false
	}
	_, tries := p.triedBy(other, marker.Series, marker.T, targets)
	if tries {
		r.await(p, marker)
	}
	return tries
}

func (r *Roster) await(p *Producer, marker Sample) {
	r.noted.Add(absence.Extent{Cause: Gap, Span: batch.Span{From: marker.T - 1, To: p.sharedUntil + maxInterval}}, marker.Series)
	p.series[marker.Series].say(awaited, true)
}

// triedBy returns a series' up if one of some senders has that and not the series, and the target has failed lately. A sender whose
// scrapes fail shows nothing else, and each 1 from a quicker one ends its failure. So only its next up can tell what became of the series.
func (p *Producer) triedBy(senders lastWords, i int32, at int64, targets func() *targetIndex) (up int32, tries bool) {
	if s := &p.series[i]; s.has(isUp|stamped) || s.said(senders) || !p.isPushedAt(at) {
		return 0, false
	}
	own := targets().of(i)
	if len(own) != 1 || !p.series[own[0]].said(senders) {
		return 0, false
	}
	lately := func(f failure) bool { return f.to > at-maxInterval }
	return own[0], p.series[own[0]].standbyDown != 0 || slices.ContainsFunc(targets().failuresOf[own[0]], lately)
}

// endWaits cuts that time short at the series' next value, and takes it back if the other has let the series go too.
func (r *Roster) endWaits(in *Intake) {
	p := in.Producer
	targets := sync.OnceValue(func() *targetIndex { return r.indexTargets(p) })
	waits := func(e absence.Extent) bool { return e.IsBlindGap() && !e.Merged && e.To > r.clock }
	r.revisit(in, waits, func(e absence.Extent, i int32) absence.Extent {
		s := &p.series[i]
		if !s.said(awaited) {
			return e
		}
		next, came := in.valueAfter(i, e.From+1)
		up, tries := p.triedBy(pusherHas|collectorHas, i, e.From+1, targets)
		if tries && !came {
			next, came = in.valueAfter(up, e.From+1)
		}
		if came {
			e.To, s.words = min(e.To, next-1), s.words&^awaited
		} else if !tries && !s.said(pusherHas|collectorHas) {
			e.To, s.words = e.From, s.words&^awaited
		}
		return e
	})
}

// valueAfter returns the time of a batch's first sample of a series after a time, unless that is a marker.
func (in *Intake) valueAfter(i int32, at int64) (_ int64, found bool) {
	n, _ := slices.BinarySearchFunc(in.Samples, Sample{Series: i, T: at + 1}, bySeriesThenTime)
	if n == len(in.Samples) || in.Samples[n].Series != i || in.Samples[n].isMarker() {
		return 0, false
	}
	return in.Samples[n].T, true
}

// hearPusher notes which series a pusher has beside a collector. It comes before elect, since a standby's samples show that as well as any.
func (r *Roster) hearPusher(in *Intake) {
	p := in.Producer
	if in.batch.Kind != batch.Push || in.batch.Imported || !p.hasCollector() {
		return
	}
	for _, sample := range in.Samples {
		s := &p.series[sample.Series]
		s.say(pusherHas, !sample.isMarker())
		if in.batch.HAReplica != 0 && s.has(isUp) && p.collectorOf(s) != nil { // It may never be needed, and so never reach noteSharing.
			p.sharedUntil, p.pushedUntil = max(p.sharedUntil, sample.T), max(p.pushedUntil, sample.T)
		}
	}
}

func (p *Producer) hasCollector() bool {
	return slices.ContainsFunc(p.streams, func(c stream) bool { return !c.exports })
}

// changesCollector reports whether a series' newest sample is not from the collector of a batch, even if it has been left to that.
func (in *Intake) changesCollector(s *series) bool {
	return s.stream != in.number || s.wasLeft()
}

// wasLeft reports whether a series has been passed to a successor that has not had it since.
func (s *series) wasLeft() bool { return s.has(inherited) && s.has(unsealed) && s.replica == 0 }

// bequeath leaves the failing targets of a collector that signs off to whoever else scrapes them. If the newest sample of an up is
// that collector's own, any other that is there may do so too. Should it not, the up falls overdue and ends, and the failure with it.
func (r *Roster) bequeath(p *Producer, from uint8) {
	gone := &p.streams[from-1] // It counts as silent from now on, so that nothing is left to it in turn.
	gone.heard = min(gone.heard, r.clock-p.times.Overdue.Milliseconds()-1)
	p.eachOf(from, func(_ int32, s *series) { // If a pusher has had it last, only that one's marker can end it.
		if s.pushes > 0 && !s.imported() && s.status != ended && !s.has(stale) {
			s.stream, s.pushes, s.flags = 0, 0, s.flags|unsealed
		}
	})
	if !slices.ContainsFunc(p.failures, failure.open) {
		return
	}
	other := uint8(0)
	for n := range p.streams {
		if c := &p.streams[n]; uint8(n+1) != from && !c.exports && !r.silent(p, c) {
			other = uint8(n + 1)
		}
	}
	t := r.indexTargets(p)
	for up := range t.ups.All {
		if s := &p.series[up]; s.stream == from && other != 0 && t.isFailing(up) {
			s.stream, s.flags = other, s.flags|unsealed
		}
	}
	p.eachOf(from, func(i int32, s *series) {
		if s.status == ended || s.has(isUp) {
			return
		}
		if successor := t.failingBy(t.of(i), from); successor >= 0 {
			s.stream, s.flags = uint8(successor), s.flags|unsealed
		}
	})
}

// failingBy returns the stream by which one of some ups is failing, if that is another than the one given, and else -1.
func (t *targetIndex) failingBy(ups []int32, from uint8) int {
	for _, up := range ups {
		if stream := t.series[up].stream; stream != from && t.isFailing(up) {
			return int(stream)
		}
	}
	return -1
}

func (t *targetIndex) isFailing(up int32) bool {
	return t.recovery([]int32{up}, batch.Forever-1) == batch.Forever
}

// tellOfOthers adds to the verdict on a collector's batch that somebody else finds a target of its producer failing. With
// honor_labels, that target's series can be in any shard, and only the collector that is letting it go knows which they are.
func (r *Roster) tellOfOthers(p *Producer, b *batch.Batch, v *batch.Verdict) {
	if b.Kind != batch.Sequenced || len(p.failures) == 0 {
		return
	}
	number, _ := p.findStream(b)
	// The other may be slower, or be restarting. So where there is one, this collector's own last word is not that a failure is over.
	shared := p.isSharedAt(r.clock) && slices.ContainsFunc(p.streams, func(c stream) bool {
		return !c.exports && c.id != b.Stream && r.clock <= c.heard+endAfter
	})
	if slices.ContainsFunc(p.failures, func(f failure) bool {
		if f.up.IsEmpty() || !f.open() && (!shared || r.clock > f.heard+endAfter) {
			return false
		}
		i, known := p.Find(f.up)
		if !known {
			return false
		}
		up := &p.series[i]
		if f.open() {
			return up.goesOn() && (up.stream != number || shared)
		}
		return up.stream == number || up.wasLeft()
	}) {
		v.FailsElsewhere = true
	}
}

// silent reports whether a stream has sent nothing for as long as makes a series overdue.
func (r *Roster) silent(p *Producer, c *stream) bool {
	return r.clock > max(c.heard, r.listening)+p.times.Overdue.Milliseconds()
}
