package publish

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// mostTerms bounds a target's terms, and mostDeleted its deletions.
const mostTerms, mostDeleted = 64, 8

// Renumber moves each column i to places[i], or forgets it if that is negative. old gives the labels by the former numbers, and
// newest the time of each one's last published sample.
func (s *Splice) Renumber(places []int32, old func(int) labels.Labels, newest func(int32) int64) {
	var columns []column
	for i, c := range s.columns {
		if places[i] >= 0 {
			columns = append(columns, c)
		} else if last := newest(int32(i)); last != batch.Never { // This lets the series leave the schedule once its samples have expired.
			s.schedule.assign(old(i), s.schedule.senderOf(s.schedule.usual), last+1, batch.Forever)
		}
	}
	s.columns = columns
	move := func(list []int32) []int32 {
		for n, i := range list {
			list[n] = places[i]
		}
		return slices.DeleteFunc(list, func(i int32) bool { return i < 0 })
	}
	for _, t := range s.targets {
		t.columns, t.ups, t.spellings = move(t.columns), move(t.ups), nil
		for n, c := range t.contenders {
			if c.witness >= 0 {
				t.contenders[n].witness = places[c.witness]
			}
		}
	}
	for _, list := range []*[]push{&s.pushes, &s.endings, &s.doubted} {
		for n := range *list {
			(*list)[n].column = places[(*list)[n].column]
		}
		*list = slices.DeleteFunc(*list, func(p push) bool { return p.column < 0 })
	}
	s.relist()
}

// Waits reports whether a column may have samples that are not decided. It must not be forgotten until they are.
func (s *Splice) Waits(i int32) bool {
	isOfColumn := func(p push) bool { return p.column == i }
	mayHave := func(w turn) bool { return w.t <= s.standingOf(w.lane, i).Last }
	t := s.targetOf(i)
	return (t != nil && slices.ContainsFunc(t.waiting, mayHave)) || slices.ContainsFunc(s.pushes, isOfColumn)
}

// Delete says that a column's samples in a span are gone, so that any lane can fill that time again.
func (s *Splice) Delete(i int32, span batch.Span) {
	t := s.targetOf(i)
	if t == nil || span.From >= t.lastTerm().last {
		return
	}
	last := t.lastTerm()
	s.columns[i].deleted = true
	t.deleted = t.deleted.With(batch.Span{From: span.From, To: min(span.To, last.last+t.intervalOf(last.lane)/2)}) // A rival's scrape of the last turn may be that much later.
	if len(t.deleted) > mostDeleted {
		t.deleted = t.deleted.With(batch.Span{From: t.deleted[0].To, To: t.deleted[1].From})
	}
}

// isVacated reports whether a deletion may have taken a column's sample of a time. Its target's other series keep their turns.
func (s *Splice) isVacated(i int32, at int64) bool {
	return s.columns[i].deleted && s.targetOf(i).deleted.Has(at)
}

func (t *target) hasDeletionAfter(at int64) bool {
	return len(t.deleted) > 0 && t.deleted[len(t.deleted)-1].To > at
}

// Surplus returns a time through which some target's terms must be settled, since they are too many or from before a time. It is batch.Never if none need be.
func (s *Splice) Surplus(before int64) (through int64) {
	through = batch.Never
	for _, t := range s.targets {
		place := max(t.placeOf(before), len(t.terms)-mostTerms)
		if place > 1 || (place == 1 && t.terms[0].lane != nobody) {
			through = max(through, t.terms[place].first-1)
		}
	}
	return through
}

// SettleTerms gives to nobody the terms that end by a time. The roster must first keep what the verdict says of them.
func (s *Splice) SettleTerms(through int64) {
	for _, t := range s.targets {
		if place := t.placeOf(through + 1); place > 0 {
			t.settle(t.terms[place].first - 1)
			s.changed = true
		}
	}
}

// Release forgets a lane, whose number may then be given to another. What it has sent can still be read.
// The roster must first keep what the verdict says of its terms.
func (s *Splice) Release(lane Lane) {
	for i := range s.columns {
		if s.columns[i].tail == lane {
			s.columns[i].tail = nobody
		}
	}
	for _, t := range s.targets {
		t.contenders = slices.DeleteFunc(t.contenders, func(c contender) bool { return c.lane == lane })
		isOfLane := func(w turn) bool { return w.lane == lane }
		t.waiting, t.shelved = slices.DeleteFunc(t.waiting, isOfLane), slices.DeleteFunc(t.shelved, isOfLane)
		for place, m := range t.terms {
			if m.lane == lane && place+1 < len(t.terms) {
				t.terms[place] = newTerm(nobody, m.first, t.spanOf(place).To)
			} else if m.lane == lane {
				t.terms[place] = newTerm(nobody, m.first, m.last)
			}
		}
	}
	isOwn := func(p push) bool { return p.lane == lane }
	s.pushes, s.endings = slices.DeleteFunc(s.pushes, isOwn), slices.DeleteFunc(s.endings, isOwn)
	s.doubted = slices.DeleteFunc(s.doubted, isOwn)
	s.scrapers.remove(lane)
	s.changed = true
}
