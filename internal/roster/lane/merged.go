package lane

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A Merged is a producer's series as checkpoints had them before there were lanes: one state each, whoever had sent them.
// Its methods read the parts of such a checkpoint in their order there, and Divide then gives each series to its last sender.
type Merged struct {
	all     *Lane // has every series, at the place of its column
	streams []*Lane
	senders []evidence.Sender // by column
	failing map[int32]int64   // the ups that are 0, and since when
}

// NewMerged takes the numbers that the checkpoint has for the whole producer.
func NewMerged(producer *Common, g Progress, earliest, due int64) *Merged {
	l := New(&Common{Log: producer.Log, Labels: producer.Labels, Through: producer.Through}, evidence.Sender{}, "", g.Interval)
	l.state = g.State
	l.complete = g.Complete
	l.due = due
	l.oldest = earliest
	l.heard = g.Heard
	l.arrivalStats = arrivalStats{delay: centisOf(g.Delay), lateDelay: centisOf(g.LateDelay), lateSeal: g.LateSeal, untimed: g.Untimed}
	return &Merged{all: l, failing: map[int32]int64{}}
}

// ReadStreams reads the collectors and OTLP resources.
func (m *Merged) ReadStreams(d *codec.Decoder) {
	for range d.UpTo(publish.MaxLanes) {
		sender := evidence.Sender{Kind: evidence.Collector, ID: d.Uvarint32()}
		c := stream{epoch: d.Uvarint64(), seq: d.Uvarint64(), nonce: d.Uvarint64()}
		if d.Uvarint() != 0 {
			sender.Kind = evidence.Export
		}
		packed := d.UpTo(MaxDelay<<1 | 1)
		c.held = int64(packed >> 1)
		c.splits = packed&1 != 0
		for range d.Count() {
			c.failing = append(c.failing, d.Varint64())
		}
		slices.Sort(c.failing)
		c.heard = d.Varint64()
		c.sealed = d.Varint64()
		m.streams = append(m.streams, &Lane{Sender: sender, stream: &c})
	}
}

// ReadSeries reads one for each of the producer's labels.
func (m *Merged) ReadSeries(d *codec.Decoder) (added []uint64) {
	const onlyImported = math.MaxUint8
	l := m.all
	for i := range int32(l.Labels.Len()) {
		s := series{column: i, first: l.oldest + d.Varint64(), last: l.Through - d.Varint64(), heard: uint32(l.heard/1000 - d.Varint64())}
		added = append(added, d.Uvarint64())
		s.added = uint32(added[i])
		s.gaps = [2]int32{int32(d.UpTo(MaxGap)), int32(d.UpTo(MaxGap))}
		s.delay = centis(d.Uvarint())
		s.lastDelay = centis(d.Uvarint())
		s.flags = seriesFlags(d.Byte())
		s.status = status(d.Byte() & 7)
		pushes := d.Byte()
		number := int(d.Byte())
		var sender evidence.Sender
		switch {
		case !d.Require(s.status <= ended && number <= len(m.streams)):
		case pushes == onlyImported:
			sender.Kind = evidence.Import
		case number > 0:
			sender = m.streams[number-1].Sender
		}
		l.add(s)
		m.senders = append(m.senders, sender)
	}
	return added
}

// ReadOldestSeries is ReadSeries for a backup from before there were streams. It leaves every series to be judged by its interval.
func (m *Merged) ReadOldestSeries(d *codec.Decoder) (added []uint64) {
	const wasStale, wasGone = 2, 8
	l := m.all
	for i := range int32(l.Labels.Len()) {
		s := series{column: i, first: l.oldest, last: l.Through - d.Varint64(), flags: flagsOf(l.name(i))}
		added = append(added, d.Uvarint64())
		s.gaps = [2]int32{int32(min(d.Varint64(), MaxGap)), int32(min(d.Varint64(), MaxGap))}
		d.Require(min(s.gaps[0], s.gaps[1]) >= 0)
		old := d.Byte()
		if old&(wasStale|wasGone) != 0 || l.state == Retired {
			s.status = ended
		}
		if old&wasStale != 0 {
			s.flags |= stale
		}
		s.hear(l.heard)
		l.add(s)
		m.senders = append(m.senders, evidence.Sender{})
	}
	for range d.Count() {
		gap := absence.Extent{Cause: absence.Gap, Span: batch.Span{From: d.Varint64(), To: d.Varint64()}}
		for i := range l.all {
			l.noted.Add(gap, i)
		}
		l.record()
	}
	return added
}

// ReadAbsences reads the closed ones.
func (m *Merged) ReadAbsences(d *codec.Decoder) { m.all.SetAbsences(m.all.decodeAbsences(d)) }

// ReadDoubts reads what format 5 added.
func (m *Merged) ReadDoubts(d *codec.Decoder) {
	l := m.all
	for _, c := range m.streams {
		d.Uvarint64() // the streams beside it
		c.stream.opened = d.Varint64()
	}
	for _, s := range l.all {
		packed := d.UpTo((MaxGap + 1) * newPaceAfter << 1)
		s.slow = packed&1 != 0
		s.former = int32(packed >> 1 / newPaceAfter)
		s.alike = uint8(packed >> 1 % newPaceAfter)
		if s.has(isUp) {
			d.Byte() // the standby that found it down
		}
	}
	l.omissions = slices.DeleteFunc(l.decodeAbsences(d), func(a *absence.Absence) bool { return a.Cause != absence.Delayed })
	l.decodeAway(d)
	l.decodeRhythms(d)
	l.decodeOldCounts(d)
}

// SetReplica takes the replica that a series followed, or 0.
func (m *Merged) SetReplica(column int, replica uint32) {
	if replica != 0 && m.senders[column].Kind != evidence.Collector {
		m.senders[column] = evidence.Sender{Kind: evidence.Replica, ID: replica}
	}
}

// TakeForImported gives the pushed series to an import.
func (m *Merged) TakeForImported() {
	for i, sender := range m.senders {
		if sender.Kind == evidence.Anonymous {
			m.senders[i].Kind = evidence.Import
		}
	}
}

// Divide fills the lanes that laneOf makes or finds. It returns the absences that belong to none: refusals, and those of forgotten series.
func (m *Merged) Divide(laneOf func(evidence.Sender) *Lane) (rest []*absence.Absence) {
	var lanes []*Lane
	find := func(sender evidence.Sender) *Lane {
		l := laneOf(sender)
		if !slices.Contains(lanes, l) {
			lanes = append(lanes, l)
		}
		return l
	}
	for _, c := range m.streams {
		if l := find(c.Sender); l.Sender == c.Sender {
			l.stream = c.stream
		}
	}
	for i, s := range m.all.all {
		find(m.senders[i]).adopt(m.all, *s)
	}
	for _, l := range lanes {
		l.takeShare(m.all)
		l.recallScrapes(m.failing)
	}
	for _, a := range m.all.absences {
		if a.Cause == absence.Limited {
			rest = append(rest, a)
		} else if a.Unlisted != nil {
			rest = append(rest, &absence.Absence{Extent: a.Extent, Unlisted: a.Unlisted})
		}
	}
	return rest
}

func (l *Lane) adopt(from *Lane, s series) {
	if l.collector() == nil {
		s.flags = s.flags&^stamped | unsealed
	}
	l.add(s)
	l.oldest = min(l.oldest, s.first)
	l.newest = max(l.newest, s.last)
	if int(s.column) < len(from.rhythms) {
		l.rhythms = append(grown(l.rhythms, l.size-1), from.rhythms[s.column])
	}
	if c := from.storedCount(s.column); c != nil && l.at(s.column).remoteWritten() {
		l.counts = append(grown(l.counts, l.size-1), *c)
	}
}

// takeShare copies what concerns the series that the lane has adopted.
func (l *Lane) takeShare(from *Lane) {
	own := func(all []*absence.Absence) (some []*absence.Absence) {
		for _, a := range all {
			part := &absence.Absence{Extent: a.Extent}
			for i := range a.Series.All {
				if l.Has(i) {
					part.Series.Add(i)
				}
			}
			if len(part.Series) > 0 && a.Cause != absence.Limited {
				some = append(some, part)
			}
		}
		return some
	}
	l.SetAbsences(own(from.absences))
	l.omissions = own(from.omissions)
	l.away = kept(from.away, func(n int) bool { return l.Has(from.away[n].series) })
	l.complete = from.complete
	l.due = from.due
	l.heard = from.heard
	l.interval = from.interval
	switch {
	case l.open > 0 || from.state == Retired:
		l.state = from.state
		l.arrivalStats = from.arrivalStats
	case l.size > 0:
		l.state = Retired
		l.complete = l.newest
	}
}

// SetFailure takes a time in which a target's scrapes failed. Those that are over have left their absences.
func (m *Merged) SetFailure(up labels.Labels, from, to int64) {
	if column, known := m.all.Labels.Find(up); known && to == batch.Forever {
		m.failing[column] = from
	}
}

// recallScrapes gives package scrapes the facts that the series' states imply.
func (l *Lane) recallScrapes(failingSince map[int32]int64) {
	for i, s := range l.all {
		since, fails := failingSince[i]
		switch {
		case s.last == batch.Never:
		case s.has(isUp) && s.has(stale):
			l.scrapes.Scraped(i, s.last, scrapes.Removed)
		case s.has(isUp) && s.status == ended:
		case s.has(isUp) && fails:
			l.scrapes.Scraped(i, min(since, s.last), scrapes.Failed)
			l.scrapes.Scraped(i, s.last, scrapes.Failed)
		case s.has(isUp):
			l.scrapes.Scraped(i, s.last-s.interval(), scrapes.OK)
			l.scrapes.Scraped(i, s.last, scrapes.OK)
		case s.inBreak() && s.status != ended:
			l.scrapes.Stop(i, scrapes.Break{Follows: s.last - int64(s.gaps[0]), At: s.last, Next: batch.Forever})
		case s.remoteWritten() && l.metric(i) == scrapes.CountName:
			l.scrapes.Counted(i, s.first-1, 0) // No scrape has that time.
		}
	}
	if c := l.collector(); c != nil {
		l.scrapes.Sealed(c.sealed)
		l.tellFailures(nil)
	}
	var untold []int64
	j := l.judge()
	for i, s := range l.all {
		if s.status == failing && s.inBreak() && j.Verdict(i).State != scrapes.Failing { // Its up is another producer's, or another replica's.
			untold = append(untold, s.last)
		}
	}
	for _, at := range untold {
		l.scrapes.Told(at, batch.Forever)
		if c := l.collector(); c != nil && !c.fails(at) {
			c.failing = append(c.failing, at)
			slices.Sort(c.failing)
		}
	}
	l.restoreDerived()
}
