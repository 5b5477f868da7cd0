package publish

import "vouch/internal/wire/batch"

// LeaveTo ends a Splice. Whatever is published from a time on is one lane's, of any series. It returns the schedule, which readers still need.
func (s *Splice) LeaveTo(lane Lane, from int64) *Schedule {
	s.schedule.assignAll(s.name(lane), from)
	return s.schedule
}

// Resume is New for a producer that has had a Splice before, and has had only one lane since LeaveTo.
func Resume(source Source, only Lane, columns int, shared *Rivals, schedule *Schedule) *Splice {
	s := New(source, only, columns, shared)
	s.schedule = schedule
	for i := range s.columns {
		s.columns[i].former = batch.Never
	}
	return s
}
