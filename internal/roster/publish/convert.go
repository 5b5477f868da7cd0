package publish

import (
	"slices"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/format"
)

// In formats 6 and 7 each metric had a leader of its own. So a Splice that takes over from one of theirs begins with each metric
// as a target that its leader owns. Rejoin ends that, once samples can be read.

// Merged returns the Splice of a producer from format 4 or 5, in which all that any lane has sent is published. Rejoin must follow.
func Merged(source Source, columns int, rivals *Rivals) *Splice {
	lanes := source.Lanes()
	s := newSplice(source, rivals, newSchedule(source.Sender(lanes[0]).Name), columns)
	for _, lane := range lanes {
		for i := range int32(columns) {
			if source.Standing(lane, i).Last != batch.Never {
				s.assign(lane, i, batch.Never, batch.Forever)
			}
		}
	}
	return s
}

// DecodeByMetric reads what it needs of a format7.Splice. ByMetric must follow, once source can be asked.
func DecodeByMetric(d *codec.Decoder, source Source, columns int, rivals *Rivals) *Splice {
	s := newSplice(source, rivals, DecodeSchedule(d), columns)
	skip := func(numbers int) {
		for range numbers {
			d.Uvarint64()
		}
	}
	skip(1)
	skip(int(d.UpTo(MaxLanes))) // the rivals of each lane
	for range d.Count() {       // the metrics, with who has published in them
		d.Be64()
		skip(5 * d.Count())
	}
	for i := range int32(d.UpTo(uint64(columns))) { // Format 6 left out the last ones if they were unsent.
		if d.Uvarint() == 0 {
			continue
		}
		owner := Lane(d.UpTo(uint64(nobody)))
		if d.Byte()&1 == 0 { // A stale marker may have been nobody's.
			s.columns[i].tail = owner
		}
		skip(1)
		last := d.Varint64()
		skip(3)
		skip(6 * d.Count()) // what each lane has sent
		skip(2 * d.Count()) // the breaks
		for range d.Count() {
			p := push{column: i, lane: readLane(d), ends: d.Byte()&1 != 0}
			skip(1)
			p.t, p.arrived = last+d.Varint64(), last+d.Varint64()
			skip(1)
			if p.ends {
				s.endings = append(s.endings, p)
			}
			p.ends = false // A marker that was sent is in its lane's hidden series.
			s.push(p)
		}
	}
	s.due = batch.Never
	return s
}

// ByMetric makes each metric a target. Answers may have been clean up to sealed.
func (s *Splice) ByMetric(sealed int64) {
	s.postponeEndings(sealed)
	s.restart(true, sealed)
}

// postponeEndings keeps the stale markers that were waiting out of the time for which answers have shown their series.
func (s *Splice) postponeEndings(sealed int64) {
	var endings []push
	for _, e := range s.endings {
		if e.t <= sealed {
			s.pushes = slices.DeleteFunc(s.pushes, func(p push) bool { return p.column == e.column && p.lane == e.lane && p.t == e.t })
			if s.source.Stored(e.column).To >= e.t { // The series has gone on.
				continue
			}
			e.t = sealed + 1
		}
		endings = append(endings, e)
	}
	s.endings = endings
}

// IsByMetric reports whether Rejoin has yet to follow.
func (s *Splice) IsByMetric() bool { return s.byMetric }

// MustRejoin reports whether series have been divided by their metrics for want of an up, which has since come.
func (s *Splice) MustRejoin() bool { return s.rejoins }

// Rejoin gives each target to the lane that has published its newest sample. The roster must first keep what the verdict says of the past.
func (s *Splice) Rejoin(sealed int64) { s.restart(false, sealed) }

// restart sorts the series into targets afresh, whose past is nobody's.
func (s *Splice) restart(byMetric bool, sealed int64) {
	waiting := make([][]turn, len(s.columns))
	for i := range s.columns {
		if t := s.targetOf(int32(i)); t != nil {
			waiting[i] = t.waiting
		}
		s.columns[i].target = 0
	}
	s.targets, s.byMetric, s.scrapers = nil, byMetric, laneSet{}
	s.dividers, s.rejoins = map[uint64][]string{}, false
	s.relist()
	for _, lane := range s.source.Lanes() {
		s.scrapes(lane)
	}
	for _, t := range s.targets {
		t.terms = nil
	}
	s.uniteAll()
	s.divideAll()
	for _, t := range s.targets {
		s.learnIntervals(t)
		t.seal, t.sealed = sealed, sealed
		s.resumeTerm(t)
		for _, i := range t.columns {
			for _, w := range waiting[i] {
				if standing := s.standingOf(w.lane, i); standing.First <= w.t && w.t <= standing.Last {
					s.push(push{t: w.t, arrived: w.arrived, column: i, lane: w.lane})
				}
			}
		}
	}
	s.due = batch.Never
}

// resumeTerm settles all that a target has published, and begins a term with its newest scrape.
func (s *Splice) resumeTerm(t *target) {
	stored, owner := batch.Span{From: batch.Forever, To: batch.Never}, nobody
	for _, i := range t.columns {
		own, tail := s.source.Stored(i), s.columns[i].tail
		if own.To > stored.To || (own.To == stored.To && owner == nobody) {
			owner = tail
		}
		stored = batch.Span{From: min(stored.From, own.From), To: max(stored.To, own.To)}
	}
	if stored.From >= stored.To {
		return
	} else if past := s.source.Forgotten(); past.From < past.To {
		stored.From = min(stored.From, past.From)
	}
	t.terms, t.solid = []term{newTerm(nobody, stored.From+1, stored.To)}, stored.To
	if t.contender(owner) == nil {
		return
	}
	m := newTerm(owner, stored.To, stored.To)
	m.unproven = slices.ContainsFunc(t.columns, func(i int32) bool { return s.columns[i].tail != owner && s.columns[i].tail != nobody })
	t.terms[0].last--
	if stored.From+1 == stored.To {
		t.terms = nil
	}
	t.terms = append(t.terms, m)
	if m.unproven && s.goesBy(format.WholeResumedScrapes) {
		s.nameTornMetrics(t)
	}
	for _, i := range t.columns { // Where another lane has led, the owner's scrape may be the next that is due.
		if tail := s.columns[i].tail; tail != owner && tail != nobody && stored.To > t.sealed {
			s.push(push{t: stored.To, arrived: s.now(), column: i, lane: owner, fills: true})
		}
	}
}
